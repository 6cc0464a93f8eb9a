package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.fold.CellSummary;
import io.fenceline.engine.bars.fold.KeyAggregator;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of a scan's large cells, so that a revision of a busy key costs one record instead
 * of a bar. It is only a cache: a cell without a valid summary is folded again. Not thread-safe.
 */
final class SummaryCache {
  private static final int MIN_ROW_COUNT = 256;

  /** Bounds an entry's memory. A cell with more changes at once is folded again. */
  private static final int MAX_CHANGE_COUNT = 256;

  /** The records at {@code changedTimes} have been subtracted from {@code summary}. */
  private record Entry(CellSummary summary, LongSet changedTimes) {}

  private final KeyAggregator aggregator;
  private final Long2ObjectSortedMap<Int2ObjectMap<Entry>> entriesByBar =
      new Long2ObjectAVLTreeMap<>();

  SummaryCache(KeyAggregator aggregator) {
    this.aggregator = aggregator;
  }

  /** Summarizes the cell that the aggregator has just folded, which has no summary. */
  void recordFold(int slot, long bar) {
    CellSummary summary = aggregator.summarizeCell(MIN_ROW_COUNT);
    if (summary != null) {
      entriesByBar
          .computeIfAbsent(bar, _ -> new Int2ObjectOpenHashMap<>())
          .put(slot, new Entry(summary, new LongArraySet()));
    }
  }

  /** Subtracts the view's records at {@code eventTime}, before the view changes them. */
  void markChanged(int slot, long bar, long eventTime) {
    Entry entry = findEntry(slot, bar);
    if (entry == null) {
      return;
    }
    if (!entry.summary.covers(eventTime) || entry.changedTimes.size() == MAX_CHANGE_COUNT) {
      entriesByBar.get(bar).remove(slot);
    } else if (entry.changedTimes.add(eventTime)) {
      aggregator.updateSummary(entry.summary, slot, eventTime, false);
    }
  }

  /** Adds a cell's changed records again. Returns its summary if it is valid, or else drops it. */
  @Nullable CellSummary updateSummary(int slot, long bar) {
    Entry entry = findEntry(slot, bar);
    if (entry == null) {
      return null;
    }
    entry.changedTimes.forEach(time -> aggregator.updateSummary(entry.summary, slot, time, true));
    entry.changedTimes.clear();
    if (entry.summary.isValid()) {
      return entry.summary;
    }
    entriesByBar.get(bar).remove(slot);
    return null;
  }

  void discardBefore(long bar) {
    entriesByBar.headMap(bar).clear();
  }

  private @Nullable Entry findEntry(int slot, long bar) {
    Int2ObjectMap<Entry> entries = entriesByBar.get(bar);
    return entries == null ? null : entries.get(slot);
  }
}
