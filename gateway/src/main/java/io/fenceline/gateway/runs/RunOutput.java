package io.fenceline.gateway.runs;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The windows that a run publishes, and the estimated size of each. */
record RunOutput(
    ContentHash flowId, WindowRange windows, long windowByteCount, boolean hasUpstreams) {
  static RunOutput of(RunSpec spec) {
    return new RunOutput(
        spec.flow().flowId(),
        spec.windows(),
        RunMetadata.decode(spec.metadata()).estimatedWindowBytes(),
        !RunLinks.decode(spec.metadata()).upstreams().isEmpty());
  }

  static RunOutput of(RunStatus run) {
    return new RunOutput(
        run.flowId(),
        run.windows(),
        RunMetadata.decode(run.metadata()).estimatedWindowBytes(),
        !RunLinks.decode(run.metadata()).upstreams().isEmpty());
  }

  /** Merges the overlapping ranges of each flow, because a window is stored once. */
  static List<RunOutput> mergeOverlaps(Stream<RunOutput> outputs) {
    List<RunOutput> merged = new ArrayList<>();
    Map<ContentHash, RunOutput> lastByFlowId = new HashMap<>();
    for (RunOutput output :
        outputs.sorted(Comparator.comparingLong(each -> each.windows.start())).toList()) {
      RunOutput last = lastByFlowId.put(output.flowId, output);
      if (last != null && last.windows.end() >= output.windows.start()) {
        lastByFlowId.put(
            output.flowId,
            new RunOutput(
                output.flowId,
                last.windows.span(output.windows),
                Math.max(last.windowByteCount, output.windowByteCount),
                output.hasUpstreams));
      } else if (last != null) {
        merged.add(last);
      }
    }
    merged.addAll(lastByFlowId.values());
    return merged;
  }

  RunOutput withWindows(WindowRange newWindows) {
    return new RunOutput(flowId, newWindows, windowByteCount, hasUpstreams);
  }

  /** False for a stream, which has no end, and for a submitted preview, which has no windows. */
  boolean isBounded() {
    return !windows.isEmpty() && windows.end() != WindowRange.UNBOUNDED_END;
  }

  double estimateByteCount() {
    return (double) windows.getWindowCount() * windowByteCount;
  }
}
