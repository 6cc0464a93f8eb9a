package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dataset or another flow that a flow reads. A flow reads each through one input.
 *
 * @param name the dataset's name in the catalog, or the upstream flow's id
 * @param datasetId the dataset's identity, or the upstream flow's id
 * @param keys the sorted, distinct keys to which the input is narrowed, or null for all keys
 * @param upstream null for a dataset
 * @param isAsStated whether each version is visible at its known time. {@code datasetId} is then
 *     derived from the generation's id
 */
public record Input(
    String name,
    ContentHash datasetId,
    @Nullable List<String> keys,
    @Nullable Upstream upstream,
    boolean isAsStated) {

  public Input(String name, ContentHash datasetId, @Nullable List<String> keys) {
    this(name, datasetId, keys, null, false);
  }

  /** Returns the name by which users know it. */
  public String getLabel() {
    return upstream == null ? name : upstream.getBinding().reference();
  }
}
