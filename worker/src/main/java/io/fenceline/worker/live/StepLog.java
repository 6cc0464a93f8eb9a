package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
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

  private static final int MARGIN_STEP_COUNT = 16;
  private static final int MIN_STEP_COUNT = 4;
  private static final int MAX_UNREAD_STEP_COUNT = 1 << 16;

  /** Steps that were computed on request may exceed the limit for this long, to be fetched. */
  private static final long PIN_NANOS = 10 * Times.SECOND;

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
  private long pinEndNanos = System.nanoTime();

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

  synchronized void pinEntries() {
    pinEndNanos = System.nanoTime() + PIN_NANOS;
  }

  /**
   * Drops the steps that neither a joining stream nor one at {@code unreadStep} needs, and the
   * oldest above {@code maxByteCount}.
   */
  synchronized void trimEntries(int horizon, long unreadStep, long maxByteCount) {
    boolean isPinned = System.nanoTime() - pinEndNanos < 0;
    while (entries.size() > MIN_STEP_COUNT) {
      long oldestStep = entries.firstKey();
      long age = entries.lastKey() - oldestStep;
      boolean isNeeded =
          (oldestStep >= unreadStep
                  && age < MAX_UNREAD_STEP_COUNT
                  && byteCount <= 4 * MAX_BYTE_COUNT)
              || (age <= (long) horizon + MARGIN_STEP_COUNT && byteCount <= MAX_BYTE_COUNT);
      if ((isNeeded && byteCount <= maxByteCount)
          || (isPinned && byteCount <= 2 * MAX_BYTE_COUNT)) {
        return;
      }
      byteCount -= requireNonNull(entries.remove(oldestStep)).byteCount;
    }
  }

  synchronized long getByteCount() {
    return byteCount;
  }
}
