package io.fenceline.worker.driver;

import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.bars.TaskEvaluator;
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

    try (TaskEvaluator evaluator = barLoader.openEvaluator(task)) {
      while (output.getNextWindow() <= lastWindow) {
        long startNanos = System.nanoTime();
        try (var _ = barLoader.loadBars(task, evaluator, lastWindow)) {
          task.addInputTime(System.nanoTime() - startNanos);
          evaluator.evaluateWindows();
        }
        if (output.getNextWindow() <= lastWindow) {
          output.commitWindows();
        }
      }
    }
  }
}
