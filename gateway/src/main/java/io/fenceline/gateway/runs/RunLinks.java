package io.fenceline.gateway.runs;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.Supervision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RunSupervisor} must know about a run.
 *
 * @param upstreams the flows that it reads
 * @param recomputesUpstreams whether their windows are computed again even if they are published
 * @param origin null for a run that a user submitted
 * @param previewWindows the range of a preview; null for a run that publishes
 */
public record RunLinks(
    List<UpstreamLink> upstreams,
    boolean recomputesUpstreams,
    @Nullable Origin origin,
    @Nullable WindowRange previewWindows) {
  static final RunLinks NONE = new RunLinks(List.of(), false, null, null);

  static RunLinks ofPreview(WindowRange windows) {
    return new RunLinks(List.of(), false, null, windows);
  }

  /**
   * The windows of a flow that a run reads, which for a live run have no end.
   *
   * @param sourceRunId a run that holds the flow's definition
   */
  public record UpstreamLink(
      String reference, String sourceRunId, ContentHash flowId, WindowRange windows) {
    StoredFlows.StoredFlow loadFlow(StoredFlows storedFlows) {
      return storedFlows.getFlow(reference, sourceRunId, flowId);
    }

    UpstreamLink span(UpstreamLink other) {
      return new UpstreamLink(reference, sourceRunId, flowId, windows.span(other.windows));
    }
  }

  /**
   * The user's run for which the cluster started this one.
   *
   * @param key differs between the retries of that run, so that each starts new runs
   */
  public record Origin(RunId runId, String key) {}

  /** Lists what the {@code windows} of {@code plan} read of other flows. */
  static List<UpstreamLink> listUpstreams(Plan plan, WindowRange windows, RunMode mode) {
    return listUpstreams(plan, windows, mode, true);
  }

  /** Lists what any worker of the cluster requires to compute the {@code windows}. */
  static List<UpstreamLink> listRequiredUpstreams(
      NodeContext node, Plan plan, WindowRange windows, RunMode mode) {
    return listUpstreams(plan, windows, mode, node.isAtLeast(FeatureLevel.RELEASE_0_7));
  }

  private static List<UpstreamLink> listUpstreams(
      Plan plan, WindowRange windows, RunMode mode, boolean isExact) {
    var links = new ArrayList<UpstreamLink>();
    for (Input input : plan.getInputs()) {
      Upstream upstream = input.upstream();
      if (upstream != null && !windows.isEmpty()) {
        long start =
            isExact
                ? upstream.findFirstReadWindow(plan, input, windows.start())
                : upstream.findFirstBufferedWindow(plan, input, windows.start());
        long lastWindow = mode == RunMode.LIVE ? windows.start() : windows.end() - 1;
        long end = Math.max(start, upstream.findLastReadWindow(plan.getSchedule(), lastWindow) + 1);
        if (end - start > WindowResolver.MAX_WINDOW_COUNT) {
          throw new FencelineException(
              ErrorCode.LIMIT_EXCEEDED,
              "The run reads %d windows of '%s'; the limit is %d. Narrow it, or shorten its lookback"
                  .formatted(end - start, input.getLabel(), WindowResolver.MAX_WINDOW_COUNT));
        }
        links.add(
            new UpstreamLink(
                input.getLabel(),
                upstream.getBinding().runId(),
                upstream.getFlowId(),
                mode == RunMode.LIVE
                    ? WindowRange.startingAt(start)
                    : new WindowRange(start, end)));
      }
    }
    return links;
  }

  static RunLinks of(RunStatus run) {
    return decode(run.metadata());
  }

  static RunLinks decode(byte[] metadata) {
    return Objects.requireNonNullElse(RunMetadata.decode(metadata).links(), NONE);
  }

  /** A live run waits for its upstream windows by itself, step by step. */
  @Nullable Supervision getSupervision(RunMode mode) {
    if (mode != RunMode.LIVE && !upstreams.isEmpty()) {
      return Supervision.HELD;
    }
    return upstreams.isEmpty() && origin == null ? null : Supervision.WATCHED;
  }
}
