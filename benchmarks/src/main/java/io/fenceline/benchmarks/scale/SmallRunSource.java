package io.fenceline.benchmarks.scale;

import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;

/** Draws small runs, Zipf over flows, each on windows that no earlier one has. Not thread-safe. */
final class SmallRunSource {
  static final String DATASET = "commit_trades";
  static final int WINDOWS_PER_RUN = 4;

  private static final int RUNS_PER_FLOW = 1_400 / WINDOWS_PER_RUN;

  private final SplittableRandom random = new SplittableRandom();
  private final ContentHash snapshotId;
  private final String[] flowTexts;
  private final int[] runCounts;

  SmallRunSource(ContentHash snapshotId, int flowCount) {
    this.snapshotId = snapshotId;
    flowTexts = new String[flowCount];
    runCounts = new int[flowCount];
  }

  RunRequest drawRequest() {
    // A log-uniform rank has a probability proportional to about 1 / rank.
    int flowIndex = (int) Math.pow(flowTexts.length + 1, random.nextDouble()) - 1;
    int runIndex = runCounts[flowIndex]++ % RUNS_PER_FLOW;
    if (runIndex == 0) {
      flowTexts[flowIndex] = createFlow(flowIndex, random.nextLong(1, 1L << 50));
    }
    Instant from =
        Times.toInstant(TradeHistory.START_TIME + runIndex * Times.MINUTE * WINDOWS_PER_RUN);
    return RunRequest.builder(flowTexts[flowIndex])
        .setSnapshotId(snapshotId)
        .setFrom(from)
        .setTo(from.plus(Duration.ofMinutes(WINDOWS_PER_RUN)))
        .build();
  }

  /** A new {@code scale} gives a flow without published windows. */
  private static String createFlow(int flowIndex, long scale) {
    return """
    flow commit_rate_%d
    input commit_trades
    bar 1m
    let volume = ts_sum(sum(commit_trades.size), 10, min_count = 1)
    output scaled_volume = volume * %d
    output rank = cs_rank(volume)
    """
        .formatted(flowIndex, scale);
  }
}
