package io.fenceline.testing.faults.load;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs flows over sealed snapshots in every mode, and reads their results. Not thread-safe. */
final class Analyst {
  private static final int READ_WINDOW_COUNT = 60;
  private static final int MAX_WINDOW_COUNT_BITS = 14;
  private static final int MAX_FOLLOWED_WINDOW_COUNT = 200;
  private static final int SWEEP_RUN_COUNT = 4;
  private static final int SWEEP_WINDOW_COUNT = 4_000;
  private static final double PACED_REPLAY_SECONDS = 3;

  private final SplittableRandom random;
  private final Queue<Runnable> finalReads;

  /** {@code finalReads} receives the reads to repeat after the last fault. */
  Analyst(SplittableRandom random, Queue<Runnable> finalReads) {
    this.random = random;
    this.finalReads = finalReads;
  }

  /** Half of the runs use one of {@code sharedFlows}, and so overlap other runs. */
  void runFlow(
      DatasetClient dataset, Seal snapshot, List<FlowSpec> sharedFlows, long firstEventTime) {
    FlowSpec flow =
        random.nextBoolean()
            ? sharedFlows.get(random.nextInt(sharedFlows.size()))
            : new FlowSpec(
                dataset.name(),
                100L * random.nextInt(1, 4),
                150L * random.nextInt(3),
                random.nextInt(1, 200),
                random.nextInt(1_000));
    runRandomRange(dataset, snapshot, flow, firstEventTime);
  }

  void runRandomRange(DatasetClient dataset, Seal snapshot, FlowSpec flow, long firstEventTime) {
    long barNanos = flow.getBarNanos();
    long to =
        flow.alignTime(snapshot.frontier() - flow.getDelayNanos())
            - (random.nextBoolean() ? 0 : random.nextInt(40) * barNanos);
    long windowCount =
        1
            + random.nextLong(
                Math.clamp(
                    (to - firstEventTime) / barNanos,
                    1,
                    1L << random.nextInt(4, MAX_WINDOW_COUNT_BITS + 1)));
    long from = to - windowCount * barNanos;
    var run = new RunClient(dataset, flow, from, to, drawOptions(snapshot, to - from));

    long readTo = random.nextBoolean() ? to : to - random.nextLong(windowCount) * barNanos;
    long readFrom = Math.max(from, readTo - READ_WINDOW_COUNT * barNanos);
    run.readHashes(readFrom, readTo);
    RunStatus status = run.pollStatus(0);
    if (random.nextInt(10) == 0) {
      run.sendAction("cancel");
      run.readHashes(readFrom, readTo);
    }
    run.awaitSuccess();
    run.readHashes(readFrom, readTo);
    run.readRows(readFrom, readTo);
    run.readProvenance(readTo);
    if (windowCount <= MAX_FOLLOWED_WINDOW_COUNT && random.nextInt(4) == 0) {
      new Subscriber(dataset, status).followRun();
    }
    finalReads.add(() -> {
      run.submitRun();
      run.readHashes(readFrom, readTo);
      run.readProvenance(readTo);
      run.readAttempts(to);
    });
  }

  /**
   * Runs the windows that end at the frontier, reads the last {@code readWindowCount}, and returns
   * whether the run shared a column.
   */
  boolean runLastWindows(
      DatasetClient dataset, Seal snapshot, FlowSpec flow, int windowCount, int readWindowCount) {
    long to = flow.alignTime(snapshot.frontier() - flow.getDelayNanos());
    long readFrom = to - readWindowCount * flow.getBarNanos();
    long from = to - windowCount * flow.getBarNanos();
    var run = new RunClient(dataset, flow, from, to, Map.of("snapshot_id", snapshot.snapshotId()));
    run.awaitSuccess();
    run.readHashes(readFrom, to);
    run.readRows(readFrom, to);
    finalReads.add(() -> {
      run.readHashes(readFrom, to);
      run.readAttempts(to);
    });
    if (random.nextInt(3) == 0) {
      // It compares every window, without shared columns and masks.
      new RunClient(
              dataset,
              flow,
              from,
              to,
              Map.of("snapshot_id", snapshot.snapshotId(), "recompute", true))
          .awaitSuccess();
    }
    return run.readSharedColumns();
  }

  /** Sweeps new flows that differ only in their offset, so that workers evaluate them together. */
  void runSweep(DatasetClient dataset, Seal snapshot) {
    var flow = new FlowSpec(dataset.name(), 200, 0, random.nextInt(1, 200), random.nextInt(1_000));
    List<Integer> offsets =
        IntStream.range(flow.offset(), flow.offset() + SWEEP_RUN_COUNT).boxed().toList();
    long to = flow.alignTime(snapshot.frontier());
    long from = to - SWEEP_WINDOW_COUNT * flow.getBarNanos();
    long readFrom =
        from + random.nextInt(SWEEP_WINDOW_COUNT - READ_WINDOW_COUNT) * flow.getBarNanos();
    long readTo = readFrom + READ_WINDOW_COUNT * flow.getBarNanos();
    for (RunClient run :
        RunClient.submitSweep(
            dataset, flow, offsets, from, to, Map.of("snapshot_id", snapshot.snapshotId()))) {
      run.awaitSuccess();
      run.readHashes(readFrom, readTo);
      run.readRows(readFrom, readTo);
      finalReads.add(() -> {
        run.readHashes(readFrom, readTo);
        run.readAttempts(to);
      });
    }
  }

  private Map<String, Object> drawOptions(Seal snapshot, long durationNanos) {
    Map<String, Object> options = new HashMap<>(Map.of("snapshot_id", snapshot.snapshotId()));
    switch (random.nextInt(8)) {
      case 0 ->
          options.putAll(
              Map.of(
                  "mode", "replay", "speed", durationNanos / PACED_REPLAY_SECONDS / Times.SECOND));
      case 1, 2 -> options.put("mode", "replay");
      case 3, 4 -> options.put("recompute", true);
      default -> options.put("mode", "batch");
    }
    return options;
  }
}
