package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.CellSummary;
import io.fenceline.engine.bars.fold.KeyFolder;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of a scan's large cells, so that a revision of a busy key costs one record instead
 * of a bar. It is only a cache: a cell without a valid summary is folded again. Not thread-safe.
 */
final class SummaryCache {
  private static final int MIN_ROW_COUNT = 256;

  private final Schedule schedule;
  private final KeyFolder folder;
  private final NavigableMap<Long, Int2ObjectMap<CellSummary>> summariesByBar = new TreeMap<>();

  SummaryCache(Schedule schedule, KeyFolder folder) {
    this.schedule = schedule;
    this.folder = folder;
  }

  /** Summarizes the cell that the folder has just folded, which has no summary. */
  void recordFold(int slot, long bar) {
    CellSummary summary = folder.summarizeCell(MIN_ROW_COUNT);
    if (summary != null) {
      summariesByBar.computeIfAbsent(bar, _ -> new Int2ObjectOpenHashMap<>()).put(slot, summary);
    }
  }

  /**
   * Adds or subtracts the view's records at one event time. Each changed time is subtracted once
   * before the view changes, and added once after all the step's changes.
   */
  void applyRecords(int slot, long eventTime, boolean isAdded) {
    Int2ObjectMap<CellSummary> summaries = summariesByBar.get(schedule.findBar(eventTime));
    if (summaries == null) {
      return;
    }
    CellSummary summary = summaries.get(slot);
    if (summary != null && summary.covers(eventTime)) {
      folder.updateSummary(summary, slot, eventTime, isAdded);
    } else {
      summaries.remove(slot);
    }
  }

  /** Returns a cell's summary if it is valid, and otherwise drops it. */
  @Nullable CellSummary findValidSummary(int slot, long bar) {
    Int2ObjectMap<CellSummary> summaries = summariesByBar.get(bar);
    return summaries == null
        ? null
        : summaries.computeIfPresent(slot, (_, summary) -> summary.isValid() ? summary : null);
  }

  void discardBefore(long bar) {
    summariesByBar.headMap(bar).clear();
  }
}
