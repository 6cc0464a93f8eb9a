package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.FLOW_ID;
import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a shard with a model of runs, streams, pins and expiries over random ranges. */
class RetentionModelTest {
  private static final int WINDOW_COUNT = 60;
  private static final long UNPUBLISHED = Long.MIN_VALUE;

  private final GateFixture gate = new GateFixture();

  /** The time until which each window must be stored. */
  private final long[] keepTimes = new long[WINDOW_COUNT];

  private final Set<BlobId> resultBlobIds = new HashSet<>();

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesExactlyTheWindowsThatARunOrPinKeeps(long seed) {
    var random = new SplittableRandom(seed);
    boolean hasPins = seed % 2 == 1;
    Arrays.fill(keepTimes, UNPUBLISHED);
    for (int step = 0; step < 30; step++) {
      int start = random.nextInt(WINDOW_COUNT - 1);
      var windows =
          new WindowRange(start, random.nextInt(start, Math.min(WINDOW_COUNT, start + 25)) + 1);
      switch (random.nextInt(hasPins ? 13 : 10)) {
        case 0, 1, 2, 3 -> evictAfter(Duration.ofMinutes(random.nextInt(200)));
        case 4 -> gate.group.restartReplica();
        case 10 -> runStream(start, random);
        case 11 ->
            pinRun(publishRun(new WindowRange(start, start + 1), Duration.ofHours(1), random));
        case 12 -> publishRun(new WindowRange(start, start + 1), null, random);
        default -> publishRun(windows, Duration.ofMinutes(random.nextInt(1, 200)), random);
      }
      assertKeptWindowsAreStored();
    }

    evictAfter(Duration.ofDays(1));

    assertKeptWindowsAreStored();
    List<Publication> stored =
        gate.listPublications().stream().filter(each -> !each.isEvicted()).toList();
    assertThat(stored)
        .allMatch(each ->
            LongStream.range(each.windows().start(), each.windows().end())
                .anyMatch(window -> keepTimes[(int) window] == Long.MAX_VALUE));
    stored.forEach(each -> resultBlobIds.remove(each.blob().blobId()));
    assertThat(resultBlobIds).allMatch(blobId -> gate.getVerdict(blobId) == Verdict.DEAD);
    if (stored.isEmpty()) {
      assertThat(gate.getStatistics().resultBytesByOwner().values()).allMatch(count -> count == 0);
    }
  }

  private void assertKeptWindowsAreStored() {
    long[] visibleCounts = new long[WINDOW_COUNT];
    for (Publication publication : gate.listPublications()) {
      assertThat(gate.getVerdict(publication.blob().blobId())).isEqualTo(Verdict.COMMITTED);
      for (long window = publication.windows().start();
          window < publication.windows().end();
          window++) {
        visibleCounts[(int) window]++;
        assertThat(publication.isEvicted() && keepTimes[(int) window] > gate.getWallNanos())
            .isFalse();
      }
    }
    assertThat(visibleCounts)
        .isEqualTo(Arrays.stream(keepTimes).map(time -> time == UNPUBLISHED ? 0 : 1).toArray());
  }

  /** Its parts ignore the bounds of publications, as those of a task over a stale range do. */
  private RunStatus publishRun(WindowRange windows, Duration retention, SplittableRandom random) {
    RunSpec spec =
        gate.createSpec(random.nextBoolean() ? "alice" : "bob", RunMode.BATCH, windows)
            .withRecompute()
            .withRetention(retention == null ? null : retention.toNanos());
    RunId runId = gate.call(new GateCommand.SubmitRun(spec)).runId();
    Lease lease = gate.grantRange(runId, windows.start(), windows.end(), WORKER_A);
    for (long start = windows.start(); start < windows.end(); ) {
      long end = random.nextLong(start, windows.end()) + 1;
      commitPart(lease, start, end);
      start = end;
    }
    RunStatus run = gate.getRun(runId);
    assertThat(run.state()).isEqualTo(RunState.SUCCEEDED);
    keepWindows(windows, retention == null ? Long.MAX_VALUE : run.expireTime());
    return run;
  }

  private void runStream(int start, SplittableRandom random) {
    RunId runId = gate.submitRun(RunMode.LIVE, start, WindowRange.UNBOUNDED_END);
    long cursor = gate.getRun(runId).cursor();
    if (cursor < WINDOW_COUNT && random.nextBoolean()) {
      commitPart(gate.grantWaitingTask(WORKER_A), cursor, cursor + 1);
    }
    RunStatus run =
        random.nextBoolean()
            ? gate.call(new GateCommand.StopStream(runId, "alice"))
            : gate.call(new GateCommand.CancelRun(runId));
    keepWindows(new WindowRange(start, run.cursor()), Long.MAX_VALUE);
  }

  private void commitPart(Lease lease, long start, long end) {
    var parts = GateFixture.createCommit(lease, start, end, "rows " + start + " " + end).parts();
    resultBlobIds.add(parts.getFirst().blob().blobId());
    if (!gate.call(new GateCommand.CommitOutput(lease, parts, null, null, true))
        .overlaps()
        .isEmpty()) {
      gate.call(new GateCommand.ConfirmWindows(lease, new WindowRange(start, end), null));
    }
  }

  private void pinRun(RunStatus run) {
    gate.call(new GateCommand.PinWindows(GROUP_ID, FLOW_ID, run.windows(), run.runId()));
    keepWindows(run.windows(), Long.MAX_VALUE);
  }

  private void keepWindows(WindowRange windows, long time) {
    for (int window = (int) windows.start(); window < windows.end(); window++) {
      keepTimes[window] = Math.max(keepTimes[window], time);
    }
  }

  /** Takes the steps of a gateway. */
  private void evictAfter(Duration duration) {
    gate.advanceTime(duration);
    long time = gate.getWallNanos();
    for (RunStatus run : gate.call(new GateQuery.ListExpiredRuns(GROUP_ID, time, 100))) {
      var query = new GateQuery.ListEvictable(GROUP_ID, FLOW_ID, run.windows(), time);
      gate.call(query).publications().forEach(each -> evictPublication(run.runId(), each));
      gate.call(new GateCommand.CompleteExpiry(run.runId(), run.expireTime()));
    }
  }

  private void evictPublication(RunId runId, Publication publication) {
    if (publication.eviction() != null) {
      gate.call(new GateCommand.EvictRestoredWindows(GROUP_ID, FLOW_ID, publication.windows()));
      return;
    }
    Lease lease = gate.call(new GateCommand.AcquireEvictionLease(runId, new NodeId("gateway")));
    gate.call(
        new GateCommand.EvictWindows(
            lease,
            FLOW_ID,
            publication.windows(),
            GateFixture.stageBlob(lease.getBlobId(0), "hashes")));
  }
}
