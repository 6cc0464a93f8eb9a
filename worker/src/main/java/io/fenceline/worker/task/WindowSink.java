package io.fenceline.worker.task;

import io.fenceline.core.result.WindowResult;
import java.util.List;

/** Receives the windows of the flows that are evaluated together. */
public interface WindowSink {
  /** Returns the first window that has not been appended. */
  long getNextWindow();

  /** Appends the next window's result of each flow. */
  void appendResults(List<WindowResult> results);

  /** Blocks until every appended window is published or verified. */
  void commitWindows();
}
