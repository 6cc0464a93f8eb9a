package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dataset that a flow reads. A flow reads each dataset through one input.
 *
 * @param name the dataset's name in the catalog
 * @param keys the sorted, distinct keys to which the dataset is narrowed, or null for all keys
 */
public record Input(String name, ContentHash datasetId, @Nullable List<String> keys) {}
