package io.fenceline.gateway.datasets;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Creates the command of a seal. Of a row that release 0.5.0 deferred, the catalog has only the
 * visible time, so the greatest known time of its dataset is read from the segments. Thread-safe.
 */
record SealPlanner(ClusterClients cluster) {
  SealSnapshot planSeal(List<String> names, @Nullable Long frontier) {
    if (frontier != null) {
      return new SealSnapshot(names, frontier);
    }
    List<DatasetInfo> datasets =
        cluster.catalog().call(new CatalogQuery.ListSeals(names)).stream()
            .map(DatasetSeal::current)
            .toList();
    Map<String, Long> maxStatedTimes = new TreeMap<>();
    for (DatasetInfo dataset : datasets) {
      long bound = dataset.statistics().getStatedTimes().max();
      if (dataset.statistics().hasDeferredRows() && dataset.getStatedFrontier() < bound) {
        long time = readMaxStatedTime(dataset);
        if (time < bound && dataset.stampsImports()) {
          maxStatedTimes.put(dataset.name(), time);
        }
      }
    }
    if (maxStatedTimes.isEmpty()) {
      return new SealSnapshot(names, null);
    }
    if (cluster.node().isAtLeast(FeatureLevel.RELEASE_0_7)) {
      return new SealSnapshot(names, null, maxStatedTimes);
    }
    DatasetInfo first = datasets.getFirst();
    if (Set.copyOf(names).size() == 1 && first.frontier() >= first.statistics().maxKnownTime()) {
      return new SealSnapshot(names, maxStatedTimes.get(first.name()));
    }
    throw new FencelineException(
        ErrorCode.INVALID_STATE,
        "The datasets %s have late rows of release 0.5.0. Run `cluster upgrade` before this seal, or pass --frontier"
            .formatted(maxStatedTimes.keySet()));
  }

  /** Returns at least the sealed frontier. */
  private long readMaxStatedTime(DatasetInfo dataset) {
    long maxTime = dataset.getStatedFrontier();
    SegmentFilter filter = SegmentFilter.ofKnownTimesAfter(maxTime);
    for (SegmentRef segment :
        cluster.catalog().getManifest(dataset.datasetId(), filter).segments().reversed()) {
      SegmentStatistics stated = segment.statistics().toStatedView(true);
      if (stated.maxKnownTime() > maxTime) {
        maxTime = Math.max(maxTime, readMaxStatedTime(segment, stated));
      }
    }
    return maxTime;
  }

  private long readMaxStatedTime(SegmentRef segment, SegmentStatistics stated) {
    return stated.minKnownTime() > Long.MIN_VALUE
        ? stated.maxKnownTime()
        : Arrays.stream(Segment.open(cluster.blobs().read(segment.blob()), stated).readKnownTimes())
            .max()
            .orElseThrow();
  }
}
