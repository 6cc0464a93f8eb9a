package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The windows that one flow has published, including evicted ones. The first query reads them from
 * the gate. Not thread-safe.
 */
final class PublishedWindows {
  private final FlowClient flows;
  private final ContentHash flowId;
  private @Nullable List<WindowRange> ranges;

  PublishedWindows(FlowClient flows, ContentHash flowId) {
    this.flows = flows;
    this.flowId = flowId;
  }

  boolean containsAny(WindowRange windows) {
    return listRanges().stream().anyMatch(range -> !range.intersect(windows).isEmpty());
  }

  /** Returns the last range of consecutive published windows. */
  Optional<WindowRange> findLastRange() {
    return listRanges().reversed().stream().findFirst();
  }

  private List<WindowRange> listRanges() {
    if (ranges == null) {
      var found = new ArrayList<WindowRange>();
      long start = WindowRange.ALL.start();
      // The last gap is unbounded, so each published range precedes a gap.
      for (WindowRange gap : flows.getFlowState(flowId, WindowRange.ALL).gaps()) {
        if (gap.start() > start) {
          found.add(new WindowRange(start, gap.start()));
        }
        start = gap.end();
      }
      ranges = found;
    }
    return ranges;
  }
}
