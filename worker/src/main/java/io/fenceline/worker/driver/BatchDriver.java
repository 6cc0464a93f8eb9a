package io.fenceline.worker.driver;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.Evaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.util.List;
import java.util.Map;

/** Evaluates windows over shared bar blocks. */
public record BatchDriver(ManifestCache manifests, BarLoader barLoader) implements Driver {
  @Override
  public void computeWindows(TaskContext task) {
    computeWindowsThrough(task, task.getOutput().getLastWindow());
  }

  void computeWindowsThrough(TaskContext task, long lastWindow) {
    TaskOutput output = task.getOutput();
    Plan plan = task.getPlan();
    Map<String, List<SegmentRef>> segments =
        manifests.getSegments(plan, plan.getSchedule().getAsOfTime(lastWindow));
    while (output.getNextWindow() <= lastWindow) {
      long firstWindow = output.getNextWindow();
      BarLoader.LoadedBars bars = barLoader.loadBars(task, segments, firstWindow, lastWindow);
      try (var evaluator = new Evaluator(plan, bars.source())) {
        for (long window = firstWindow; window <= bars.lastWindow(); window++) {
          output.appendWindow(evaluator.evaluateWindow(window));
        }
      }
      if (bars.lastWindow() < lastWindow) {
        output.commitWindows();
      }
    }
  }
}
