package io.fenceline.worker.driver;

import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.bars.TaskEvaluator;
import io.fenceline.worker.task.CorePool;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;

/** Evaluates windows over shared bar blocks and columns. */
public record BatchDriver(BarLoader barLoader) implements Driver {
  @Override
  public void computeWindows(TaskContext task) {
    computeWindowsThrough(task, task.getOutput().getLastWindow());
  }

  void computeWindowsThrough(TaskContext task, long lastWindow) {
    TaskOutput output = task.getOutput();

    try (var evaluator = new TaskEvaluator(task)) {
      while (output.getNextWindow() <= lastWindow) {
        long firstWindow = output.getNextWindow();
        long startNanos = System.nanoTime();
        try (BarLoader.LoadedBars bars = barLoader.loadBars(task, evaluator, lastWindow);
            CorePool.Permit core = barLoader.openCorePermit(task)) {
          task.addInputTime(System.nanoTime() - startNanos);
          for (long window = firstWindow; window <= bars.lastWindow(); window++) {
            core.acquireCore();
            output.appendWindow(evaluator.evaluateWindow(window));
          }
        }
        if (output.getNextWindow() <= lastWindow) {
          output.commitWindows();
        }
      }
    }
  }
}
