package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.catalog.Manifest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The heap of the live feed's structures. journal/feed-memory.md has the measurements. */
final class FeedSizes {
  /** The objects of a log's entry. */
  private static final int ENTRY_BYTE_COUNT = 400;

  /** A key's string, and its entries in a dictionary. */
  private static final int KEY_BYTE_COUNT = 120;

  /** A key's list of pages, and its indexes in the open segments of one dataset. */
  private static final int RECORD_KEY_BYTE_COUNT = 240;

  /** The buffers of one shard of a scan. */
  private static final int SCAN_BYTE_COUNT = 256 << 10;

  /** A cell in the lists that grow while its step is built. */
  private static final int BUILT_CELL_BYTE_COUNT = 24;

  private FeedSizes() {}

  /** Returns a lower bound of the datasets' keys. */
  static int countKeys(Collection<Manifest> manifests) {
    return manifests.stream()
        .flatMap(manifest -> manifest.segments().stream())
        .mapToInt(segment -> segment.statistics().keyCount())
        .max()
        .orElse(0);
  }

  /**
   * Returns the size of one partition's step without revisions, if each key has a cell.
   *
   * @param keys null for all of the partition's {@code slotCount} keys
   */
  static long computeStepBytes(@Nullable Set<String> keys, int slotCount) {
    int cellCount = keys == null ? slotCount : Math.min(slotCount, keys.size());
    return ENTRY_BYTE_COUNT + slotCount / 4 + (long) Double.BYTES * cellCount;
  }

  /** Returns the size of an aggregator. Its logs outlive it, and are counted as steps. */
  static long computeAggregatorBytes(
      Map<Series, Demand> demands, int datasetCount, int slotCount, int partitionCount) {
    long byteCount =
        slotCount
            * ((long) KEY_BYTE_COUNT * partitionCount
                + (long) RECORD_KEY_BYTE_COUNT * datasetCount);
    for (List<Series> scan : Series.groupByScan(demands)) {
      Set<String> keys = requireNonNull(demands.get(scan.getFirst())).keys();
      int shardCount = keys == null ? AggregatorContext.MAX_SHARD_COUNT : 1;
      // Each shard has a row for the new bar, and with a lookback one for revisions.
      long rowCount = requireNonNull(demands.get(scan.getFirst())).horizon() == 0 ? 1 : 2;
      long seriesByteCount =
          rowCount * shardCount * Double.BYTES * slotCount
              + BUILT_CELL_BYTE_COUNT / Double.BYTES * computeStepBytes(keys, slotCount);
      byteCount += (long) shardCount * SCAN_BYTE_COUNT + scan.size() * seriesByteCount;
    }
    return byteCount;
  }

  /** Returns the size of a mirror, with one step of each series on its way to the logs. */
  static long computeMirrorBytes(Collection<Demand> demands, int keyCount) {
    return (long) KEY_BYTE_COUNT * keyCount
        + demands.stream().mapToLong(demand -> computeStepBytes(demand.keys(), keyCount)).sum();
  }
}
