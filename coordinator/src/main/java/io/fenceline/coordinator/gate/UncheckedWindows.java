package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The windows that were published before a flow's first run with a check of large integers. They
 * can hold rounded values, so a run with that check computes them again instead of reusing them.
 */
final class UncheckedWindows {
  private record Stored(List<WindowRange> ranges) {}

  private final RecordStore records;
  private final Function<ContentHash, WindowSet> publishedWindows;

  UncheckedWindows(RecordStore records, Function<ContentHash, WindowSet> publishedWindows) {
    this.records = records;
    this.publishedWindows = publishedWindows;
  }

  boolean containsAny(ContentHash flowId, WindowRange windows) {
    return findWindows(flowId).orElseGet(() -> publishedWindows.apply(flowId)).countWindows(windows)
        > 0;
  }

  /** Returns the spec to run in place of {@code submitted}. */
  RunSpec admitRun(RunSpec submitted) {
    if (!submitted.flow().checksIntegers() || submitted.isPreview()) {
      return submitted;
    }
    ContentHash flowId = submitted.flow().flowId();
    if (findWindows(flowId).isEmpty()) {
      storeWindows(flowId, publishedWindows.apply(flowId));
    }
    return submitted.reusesPublications() && containsAny(flowId, submitted.windows())
        ? submitted.withRecompute()
        : submitted;
  }

  /** Call this when a run has succeeded over {@code windows}. */
  void removeVerified(RunSpec spec, WindowRange windows) {
    if (spec.flow().checksIntegers() && !spec.reusesPublications() && !spec.isPreview()) {
      ContentHash flowId = spec.flow().flowId();
      WindowSet unchecked = findWindows(flowId).orElseThrow();
      unchecked.remove(windows);
      storeWindows(flowId, unchecked);
    }
  }

  private Optional<WindowSet> findWindows(ContentHash flowId) {
    return records
        .find(createKey(flowId), Stored.class)
        .map(stored -> WindowSet.of(stored.ranges()));
  }

  private void storeWindows(ContentHash flowId, WindowSet windows) {
    records.put(createKey(flowId), new Stored(windows.listRanges()));
  }

  private static Key createKey(ContentHash flowId) {
    return GateKeys.UNCHECKED_WINDOWS.add(flowId);
  }
}
