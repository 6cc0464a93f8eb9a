package io.fenceline.worker.live;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows one dataset's chain by long poll, and passes each advance to an aggregator. A poll names
 * the aggregator's next as-of time, so that the catalog seals that time as soon as its clock passes
 * it.
 *
 * <p>Nothing is due before an as-of time, so polls are spaced at shrinking intervals toward it. A
 * few large advances cost far less than one for each batch, which starts with cold CPU caches.
 */
record ChainTail(
    CatalogClient catalog, BlobClient blobs, DatasetInfo start, RunningAggregator aggregator)
    implements Runnable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private static final double PAUSE_FRACTION = 0.6;
  private static final long MIN_PAUSE_NANOS = 20 * Times.MILLISECOND;
  private static final long MAX_PAUSE_NANOS = 600 * Times.MILLISECOND;

  /** The aggregator loads the rest of a longer advance, as after a stall, when it gets there. */
  private static final int MAX_DOWNLOAD_BYTE_COUNT = 16 << 20;

  /**
   * Refuses a generation that a backfill or restore has superseded, because its frontier never
   * moves again.
   */
  static void checkLive(DatasetInfo dataset) {
    if (!dataset.isLive()) {
      throw new FencelineException(
          ErrorCode.DATASET_NOT_LIVE,
          "A backfill or restore has replaced generation %d of dataset '%s': start the stream again"
              .formatted(dataset.generation(), dataset.name()));
    }
  }

  /** As {@link #checkLive(DatasetInfo)}, by a read of no segments. */
  static void checkLive(CatalogClient catalog, ContentHash datasetId) {
    checkLive(
        catalog
            .tailManifest(datasetId, Long.MAX_VALUE, DatasetInfo.NO_FRONTIER, false, Duration.ZERO)
            .dataset());
  }

  @Override
  public void run() {
    try {
      for (DatasetInfo dataset = start; !aggregator.isClosed(); ) {
        checkLive(dataset);
        Manifest manifest =
            catalog.tailManifest(
                dataset.datasetId(),
                dataset.statistics().rowCount(),
                aggregator.findNextAsOfTime(dataset.frontier()),
                true,
                POLL_TIMEOUT);
        aggregator.submitAdvance(manifest, downloadPrefix(manifest.segments()));
        dataset = manifest.dataset();
        pauseAfter(dataset.frontier());
      }
    } catch (RuntimeException e) {
      aggregator.submitFailure(FencelineException.from(e));
    }
  }

  /** Bypasses the segment cache: the aggregator keeps what it needs of each batch. */
  private List<Segment> downloadPrefix(List<SegmentRef> segments) {
    List<BlobRef> blobRefs = new ArrayList<>();
    long byteCount = 0;
    for (SegmentRef segment : segments) {
      byteCount += segment.blob().byteCount();
      if (byteCount > MAX_DOWNLOAD_BYTE_COUNT
          || !aggregator.tryReserveDownloads(segment.blob().byteCount())) {
        break;
      }
      blobRefs.add(segment.blob());
    }
    List<Segment> prefix = new ArrayList<>();
    for (byte[] content : blobs.readLiveBlobs(blobRefs)) {
      prefix.add(Segment.open(content, segments.get(prefix.size()).statistics()));
    }
    return prefix;
  }

  /** An idle catalog's frontier lags its clock, so the local clock can shorten the pause. */
  private void pauseAfter(long frontier) {
    long time = Math.max(frontier, TimeSource.SYSTEM.getWallNanos());
    long asOfTime = aggregator.findNextAsOfTime(frontier);
    double pauseNanos = PAUSE_FRACTION * ((double) asOfTime - time);
    // Without a subscriber, a pause could exceed many bars of the one that is about to join.
    if (asOfTime < Long.MAX_VALUE && pauseNanos >= MIN_PAUSE_NANOS) {
      Futures.sleep(Duration.ofNanos(Math.min((long) pauseNanos, MAX_PAUSE_NANOS)));
    }
  }
}
