package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.rpc.catalog.DatasetInfo;

/**
 * Estimates a dataset's key count as the greatest of any segment, and reads the manifest again only
 * when the dataset has doubled. Thread-safe.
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
    return keyCounts.get(key);
  }

  private static int readKeyCount(ClusterClients cluster, ContentHash datasetId) {
    return cluster.catalog().getManifest(datasetId).segments().stream()
        .mapToInt(segment -> segment.statistics().keyCount())
        .max()
        .orElse(1);
  }
}
