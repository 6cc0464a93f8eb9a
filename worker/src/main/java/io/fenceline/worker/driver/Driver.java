package io.fenceline.worker.driver;

import io.fenceline.worker.task.TaskContext;

/** Supplies the evaluator with bars in one mode. Thread-safe. */
public interface Driver {
  /**
   * Appends the task's remaining windows to its output. It keeps no state between calls, so it can
   * be called again after a failure.
   */
  void computeWindows(TaskContext task);
}
