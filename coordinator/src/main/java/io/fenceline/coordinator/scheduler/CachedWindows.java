package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.WindowSet;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The windows whose inputs one worker has recently read. It is a bounded estimate that only guides
 * placement. Confined to the scheduler's thread.
 */
final class CachedWindows {
  private static final int MAX_INPUT_COUNT = 16;
  private static final int MAX_RANGE_COUNT = 64;

  private final SequencedMap<ContentHash, WindowSet> windowsByInput = new LinkedHashMap<>();

  void addWindows(ContentHash inputKey, WindowRange windows) {
    WindowSet cachedWindows = windowsByInput.remove(inputKey);
    if (cachedWindows == null || cachedWindows.listRanges().size() >= MAX_RANGE_COUNT) {
      cachedWindows = new WindowSet();
    }
    cachedWindows.add(windows);
    windowsByInput.put(inputKey, cachedWindows);
    if (windowsByInput.size() > MAX_INPUT_COUNT) {
      windowsByInput.pollFirstEntry();
    }
  }

  /** Returns the fraction of {@code windows} whose inputs the worker has read for other tasks. */
  double getCachedFraction(ContentHash inputKey, WindowRange windows) {
    WindowSet cachedWindows = windowsByInput.get(inputKey);
    return cachedWindows == null
        ? 0
        : (double) cachedWindows.countWindows(windows) / windows.getWindowCount();
  }

  void clear() {
    windowsByInput.clear();
  }
}
