package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;

/** The identity and the value columns of the dataset to which a name resolved. */
public record DatasetBinding(ContentHash datasetId, Schema schema) {}
