package io.fenceline.engine;

import java.util.function.IntConsumer;

/** Runs the independent jobs of one task on the cores that it may use. Thread-safe. */
public interface JobRunner {
  /** Runs all jobs on the calling thread. */
  JobRunner SERIAL = createSerial(() -> {});

  /** Returns a runner without other threads, whose {@link #yieldCore} calls {@code onYield}. */
  static JobRunner createSerial(Runnable onYield) {
    return new JobRunner() {
      @Override
      public int getThreadCount() {
        return 1;
      }

      @Override
      public void runJobs(int jobCount, IntConsumer job) {
        for (int index = 0; index < jobCount; index++) {
          job.accept(index);
        }
      }

      @Override
      public void yieldCore() {
        onYield.run();
      }
    };
  }

  /** Returns the most jobs that run at once, for which the task has reserved memory. */
  int getThreadCount();

  /**
   * Calls {@code job} with each index in [0, jobCount), and returns once no job is running. Jobs
   * start in order, and the calling thread takes the first. After a failure no further job starts,
   * and the failure with the lowest index is thrown. A job may call this method too.
   */
  void runJobs(int jobCount, IntConsumer job);

  /**
   * Reports progress, waits while more urgent work needs the calling thread's core, and throws if
   * the task has been cancelled. A job must call it every few milliseconds.
   */
  void yieldCore();
}
