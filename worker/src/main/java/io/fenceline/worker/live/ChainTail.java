package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.Manifest;
import java.time.Duration;

/**
 * Follows one dataset's chain by long poll, and passes each advance to a folder. A poll names the
 * folder's next as-of time, so that the catalog seals that time as soon as its clock passes it.
 */
record ChainTail(CatalogClient catalog, DatasetInfo start, SharedFolder folder)
    implements Runnable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

  /**
   * Refuses a generation that a backfill has superseded, because its frontier never moves again.
   */
  static void checkLive(DatasetInfo dataset) {
    if (!dataset.isLive()) {
      throw new FencelineException(
          ErrorCode.DATASET_NOT_LIVE,
          "A backfill has replaced generation %d of dataset '%s': start the stream again"
              .formatted(dataset.generation(), dataset.name()));
    }
  }

  @Override
  public void run() {
    try {
      for (DatasetInfo dataset = start; !folder.isClosed(); ) {
        checkLive(dataset);
        Manifest manifest =
            catalog.tailManifest(
                dataset.datasetId(),
                dataset.statistics().rowCount(),
                folder.findNextAsOfTime(dataset.frontier()),
                true,
                POLL_TIMEOUT);
        folder.submitAdvance(manifest);
        dataset = manifest.dataset();
      }
    } catch (RuntimeException e) {
      folder.submitFailure(FencelineException.from(e));
    }
  }
}
