package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The first position in the manifest that each recent compaction changed, so that a reader can keep
 * the segments before it. It is only a cache. Confined to its state machine.
 */
final class CompactionHistory {
  private static final int MAX_DATASET_COUNT = 256;
  private static final int MAX_COMPACTION_COUNT = 1_024;

  /** By generation, the ordinals of its last compactions, newest first. */
  private final Cache<ContentHash, Deque<Long>> ordinalsById =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_DATASET_COUNT).build();

  void addCompaction(ContentHash datasetId, long ordinal) {
    Deque<Long> ordinals = ordinalsById.get(datasetId, _ -> new ArrayDeque<>());
    ordinals.addFirst(ordinal);
    if (ordinals.size() > MAX_COMPACTION_COUNT) {
      ordinals.removeLast();
    }
  }

  /** Returns an ordinal below which no segment has changed since {@code compactionCount}. */
  long findFirstChangedOrdinal(Dataset dataset, long compactionCount) {
    long laterCount = dataset.compactionCount() - compactionCount;
    if (laterCount == 0) {
      return Long.MAX_VALUE;
    }
    Deque<Long> ordinals = ordinalsById.getIfPresent(dataset.datasetId());
    // A forced recovery or a restore can lose compactions that the reader has seen.
    return laterCount < 0 || ordinals == null || laterCount > ordinals.size()
        ? 0
        : ordinals.stream().limit(laterCount).min(Long::compare).orElseThrow();
  }
}
