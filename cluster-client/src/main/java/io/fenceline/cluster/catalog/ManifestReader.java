package io.fenceline.cluster.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Joins the catalog's replies to a manifest that is consistent as of the last reply. After a
 * compaction, it reads again only from the first ordinal that the compaction replaced.
 *
 * @param maxSegmentCount with more segments, a read stops and its manifest may be incomplete
 */
public record ManifestReader(
    Function<ReadManifest, Manifest> catalog,
    ContentHash datasetId,
    SegmentFilter filter,
    int maxSegmentCount) {

  public Manifest readManifest() {
    return pollManifest(DatasetInfo.NO_FRONTIER, false, Duration.ZERO);
  }

  /** Waits as {@link ReadManifest} describes. */
  public Manifest pollManifest(long minFrontier, boolean wakesOnAppend, Duration timeout) {
    Manifest first =
        catalog.apply(
            new ReadManifest(
                datasetId,
                filter.fromOrdinal(),
                minFrontier,
                wakesOnAppend,
                timeout.toMillis(),
                filter,
                null));
    return isLast(first) ? first : updateManifest(first);
  }

  /** Reads only what has changed since {@code previous}, which has the same filter. */
  public Manifest updateManifest(Manifest previous) {
    List<SegmentRef> segments = new ArrayList<>(previous.segments());
    Manifest manifest = previous;
    do {
      Manifest reply =
          catalog.apply(
              new ReadManifest(
                  datasetId,
                  manifest.endOrdinal(),
                  DatasetInfo.NO_FRONTIER,
                  false,
                  0,
                  filter,
                  manifest.compactionCount()));
      while (!segments.isEmpty()
          && segments.getLast().statistics().maxOrdinal() >= reply.startOrdinal()) {
        segments.removeLast();
      }
      segments.addAll(reply.segments());
      manifest = reply.withSegments(segments, previous.startOrdinal(), reply.endOrdinal());
    } while (!isLast(manifest));
    return manifest;
  }

  private boolean isLast(Manifest manifest) {
    return manifest.isComplete() || manifest.segments().size() > maxSegmentCount;
  }
}
