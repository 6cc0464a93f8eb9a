package io.fenceline.gateway.datasets;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.catalog.Snapshot;

/** A request names a dataset that its snapshot lacks. */
public final class UnsealedInputException extends FencelineException {
  private static final long serialVersionUID = 1;

  private final String datasetName;

  public UnsealedInputException(Snapshot snapshot, String datasetName) {
    super(
        ErrorCode.NOT_FOUND,
        "Dataset '%s' is not in snapshot %s; seal it with 'fenceline snapshot seal'"
            .formatted(datasetName, snapshot.snapshotId()));
    this.datasetName = datasetName;
  }

  public String getDatasetName() {
    return datasetName;
  }
}
