package io.fenceline.protocol.gate;

import java.util.Comparator;
import java.util.List;

/** Cuts listings of runs into pages that continue by submit time. */
public final class RunPages {
  private RunPages() {}

  /** Returns the newest {@code limit} runs, and all others with the submit time of the last. */
  public static List<RunStatus> selectNewest(List<RunStatus> runs, int limit) {
    List<RunStatus> sorted =
        runs.stream().sorted(Comparator.comparingLong(RunStatus::submitTime).reversed()).toList();
    if (sorted.size() <= limit) {
      return sorted;
    }
    long lastTime = sorted.get(limit - 1).submitTime();
    return sorted.stream().takeWhile(run -> run.submitTime() >= lastTime).toList();
  }
}
