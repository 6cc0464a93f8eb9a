package io.fenceline.gateway.runs;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.http.Arguments;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a run that depends on the score of a bar that ends before {@link
 * ModelDataset#EVENT_TIME}. Such a bar cannot read the model's record. Not thread-safe.
 */
final class ModelRangeChecker {
  private final BoundFlow root;
  private final long maxAsOfTime;
  private final Map<ContentHash, Long> checkedWindowsByFlow = new HashMap<>();

  private ModelRangeChecker(BoundFlow root, long maxAsOfTime) {
    this.root = root;
    this.maxAsOfTime = maxAsOfTime;
  }

  /** {@code windows} must contain a window of the flow's schedule. */
  static void checkWindows(BoundFlow flow, WindowRange windows) {
    if (flow.sources().stream().anyMatch(source -> source.schema().equals(ModelDataset.SCHEMA))) {
      Schedule schedule = flow.plan().getSchedule();
      long lastWindow = Math.min(windows.end() - 1, schedule.getLastWindow());
      new ModelRangeChecker(flow, schedule.getAsOfTime(lastWindow))
          .checkFlow(flow, windows.start());
    }
  }

  private void checkFlow(BoundFlow flow, long firstWindow) {
    Plan plan = flow.plan();
    if (firstWindow > plan.getSchedule().getLastWindow()
        || firstWindow >= checkedWindowsByFlow.getOrDefault(plan.getFlowId(), Long.MAX_VALUE)) {
      return;
    }
    checkedWindowsByFlow.put(plan.getFlowId(), firstWindow);
    var stateInputs = new BitSet();
    for (int id = plan.getNodes().size() - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (node instanceof Node.State || stateInputs.get(id)) {
        node.arguments().forEach(stateInputs::set);
      }
      if (node instanceof Node.Predict prediction
          && !plan.isOnlyChecked(id)
          && canScoreEarlyBars(flow, prediction)) {
        checkModel(flow, prediction.model(), stateInputs.get(id), firstWindow);
      }
    }
    for (Input input : plan.getInputs()) {
      Upstream upstream = input.upstream();
      for (BoundFlow each : root.upstreams()) {
        if (upstream != null && each.plan().getFlowId().equals(upstream.getFlowId())) {
          checkFlow(each, upstream.findFirstReadWindow(plan, input, firstWindow));
        }
      }
    }
  }

  /** With a key-bound feature, the score is null before the key's first record. */
  private static boolean canScoreEarlyBars(BoundFlow flow, Node.Predict prediction) {
    return prediction.features().stream().noneMatch(id -> flow.plan().getTyping(id).keyBound())
        || flow.sources().stream()
            .anyMatch(source -> source.statistics().minEventTime() < ModelDataset.EVENT_TIME);
  }

  private void checkModel(BoundFlow flow, int nodeId, boolean isStateInput, long firstWindow) {
    Plan plan = flow.plan();
    Schedule schedule = plan.getSchedule();
    long lastEarlyBar = schedule.findBar(ModelDataset.EVENT_TIME) - 1;
    if (lastEarlyBar < schedule.getFirstBar()) {
      return;
    }
    int aggregateId = plan.getNodes().get(nodeId).arguments().getFirst();
    Input model = ((Node.Aggregate) plan.getNodes().get(aggregateId)).input();
    // The windows that end up to this time read an early bar.
    long endTime =
        schedule.getBarEnd(Math.min(schedule.getLastBar(), lastEarlyBar + plan.getHistory(nodeId)));
    long lastWindow =
        Math.min(
            schedule.findWindowAtOrBefore(endTime), schedule.findLastSealedWindow(maxAsOfTime));
    String remedy =
        isStateInput
            ? "set its 'start' to"
            : plan.getFlowId().equals(root.plan().getFlowId())
                ? "pass --from"
                : "pass a later --from, so that the run reads only its windows after";
    Arguments.checkArgument(
        lastWindow < (isStateInput ? plan.getStartWindow() : firstWindow)
            || schedule.getAsOfTime(lastWindow)
                < flow.getDataset(model).statistics().minKnownTime(),
        "Model '%s' cannot score the bars that flow '%s' reads before 1970; %s %s"
            .formatted(
                model.name(),
                plan.getName(),
                remedy,
                Times.format(Math.max(endTime, ModelDataset.EVENT_TIME))));
  }
}
