package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.engine.bars.live.Demand;
import io.fenceline.protocol.gate.InputState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recent steps of one series and partition. It can have gaps. Thread-safe. */
final class StepLog<T> {
  /** Holds 320 bars of 8,000 keys. A longer lookback does not come from a log. */
  static final long MAX_BYTE_COUNT = 48 << 20;

  /** A pin has room for the steps that are added while its older ones are read. */
  static final int PIN_MARGIN_STEP_COUNT = 8;

  private static final int MARGIN_STEP_COUNT = 16;

  /** The newest steps are kept under any limit. */
  static final int MIN_STEP_COUNT = 4;

  private static final int MAX_UNREAD_STEP_COUNT = 1 << 16;

  /**
   * @param minBar the oldest bar whose revisions it has
   * @param keys null for all keys
   */
  record Entry<T>(
      long step,
      long minBar,
      @Nullable Set<String> keys,
      InputState inputs,
      int byteCount,
      T content) {
    boolean covers(long requiredMinBar, @Nullable Set<String> requiredKeys) {
      return minBar <= requiredMinBar && Demand.includesKeys(keys, requiredKeys);
    }
  }

  private final NavigableMap<Long, Entry<T>> entries = new TreeMap<>();
  private long byteCount;
  private long pinnedByteCount;

  /** Adds an entry, unless one that covers it is present. */
  synchronized void addEntry(Entry<T> entry) {
    if (findEntry(entry.step, entry.minBar, entry.keys) == null) {
      Entry<T> old = entries.put(entry.step, entry);
      byteCount += entry.byteCount - (old == null ? 0 : old.byteCount);
    }
  }

  synchronized @Nullable Entry<T> findEntry(long step, long minBar, @Nullable Set<String> keys) {
    Entry<T> entry = entries.get(step);
    return entry != null && entry.covers(minBar, keys) ? entry : null;
  }

  /** Returns the newest few entries from {@code firstStep} on. */
  synchronized List<Entry<T>> listNewestEntries(long firstStep) {
    return entries.tailMap(firstStep, true).descendingMap().values().stream()
        .limit(MIN_STEP_COUNT)
        .toList();
  }

  /** Keeps the newest steps up to {@code newByteCount}. Only {@link FeedMemory} may call it. */
  synchronized void setPinnedByteCount(long newByteCount) {
    pinnedByteCount = newByteCount;
  }

  synchronized long getPinnedByteCount() {
    return pinnedByteCount;
  }

  synchronized long getUnpinnedByteCount() {
    return Math.max(0, byteCount - pinnedByteCount);
  }

  /** Returns the size of the steps from {@code firstStep} on. */
  synchronized long countBytesFrom(long firstStep) {
    return entries.tailMap(firstStep, true).values().stream().mapToLong(Entry::byteCount).sum();
  }

  /** Drops the oldest steps while those that are not pinned exceed {@code maxByteCount}. */
  synchronized void trimBytes(long maxByteCount) {
    while (entries.size() > MIN_STEP_COUNT && getUnpinnedByteCount() > maxByteCount) {
      byteCount -= entries.pollFirstEntry().getValue().byteCount;
    }
  }

  /**
   * Drops the steps that neither a joining stream nor one at {@code unreadStep} needs, and the
   * oldest above {@code maxByteCount}, unless they are pinned.
   */
  synchronized void trimEntries(int horizon, long unreadStep, long maxByteCount) {
    trimBytes(maxByteCount);
    while (entries.size() > MIN_STEP_COUNT && byteCount > pinnedByteCount) {
      long oldestStep = entries.firstKey();
      long age = entries.lastKey() - oldestStep;
      boolean isNeeded =
          (oldestStep >= unreadStep
                  && age < MAX_UNREAD_STEP_COUNT
                  && byteCount <= 4 * MAX_BYTE_COUNT)
              || (age <= (long) horizon + MARGIN_STEP_COUNT && byteCount <= MAX_BYTE_COUNT);
      if (isNeeded) {
        return;
      }
      byteCount -= requireNonNull(entries.remove(oldestStep)).byteCount;
    }
  }

  synchronized long getByteCount() {
    return byteCount;
  }
}
