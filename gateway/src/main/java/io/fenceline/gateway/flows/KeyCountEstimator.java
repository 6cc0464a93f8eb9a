package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.Segment;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.rpc.catalog.DatasetInfo;
import java.util.Comparator;

/**
 * Estimates a dataset's key count from its largest segment, which it reads again only when the
 * dataset has doubled. Thread-safe.
 */
final class KeyCountEstimator {
  private record CacheKey(ContentHash datasetId, long rowCountMagnitude) {}

  private final LoadingCache<CacheKey, Integer> keyCounts;

  KeyCountEstimator(ClusterClients cluster) {
    keyCounts =
        Caffeine.newBuilder()
            .maximumSize(10_000)
            .build(key -> readKeyCount(cluster, key.datasetId()));
  }

  int estimateKeyCount(DatasetInfo dataset) {
    var key =
        new CacheKey(dataset.datasetId(), Long.highestOneBit(dataset.statistics().rowCount()));
    try {
      return keyCounts.get(key);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.BLOB_NOT_FOUND) {
        throw e;
      }
      // Compaction retired the segment after the manifest was read.
      return keyCounts.get(key);
    }
  }

  private static int readKeyCount(ClusterClients cluster, ContentHash datasetId) {
    return cluster.catalog().getManifest(datasetId).segments().stream()
        .max(Comparator.comparingInt(segment -> segment.statistics().rowCount()))
        .map(segment ->
            Segment.open(cluster.blobs().read(segment.blob()), segment.statistics())
                .getKeys()
                .size())
        .orElse(1);
  }
}
