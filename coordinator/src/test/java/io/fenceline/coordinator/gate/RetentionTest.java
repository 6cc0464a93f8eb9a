package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.FLOW_ID;
import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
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
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final Duration RETENTION = Duration.ofHours(1);

  private final GateFixture gate = new GateFixture();

  @Test
  void evictsAfterTheExpiryAndKeepsTheWindowsVisible() {
    RunId runId = publishRun(0, 10, RETENTION);
    BlobRef original = gate.listPublications().getFirst().blob();
    gate.assertRejected(createEviction(runId, 0, 10), ErrorCode.INVALID_STATE);
    assertThat(listExpiredRuns()).isEmpty();

    passRetention();
    assertThat(listExpiredRuns()).containsExactly(runId);
    GateCommand.EvictWindows eviction = createEviction(runId, 0, 10);
    gate.call(eviction);
    gate.group.restartReplica();
    gate.call(eviction);
    gate.call(new GateCommand.CompleteExpiry(runId, gate.getRun(runId).expireTime()));

    assertThat(gate.getVerdict(original.blobId())).isEqualTo(Verdict.DEAD);
    assertThat(gate.getVerdict(eviction.hashBlob().blobId())).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.listPublications()).singleElement().matches(Publication::isEvicted);
    assertThat(gate.getRun(runId).cursor()).isEqualTo(10);
    GateQuery.FlowState state =
        gate.call(new GateQuery.GetFlowState(GROUP_ID, FLOW_ID, new WindowRange(0, 10)));
    assertThat(state.gaps()).isEmpty();
    assertThat(state.unstored()).containsExactly(new WindowRange(0, 10));
    assertThat(gate.getStatistics().resultBytesByOwner()).containsEntry("alice", 0L);
    assertThat(listExpiredRuns()).isEmpty();
  }

  @Test
  void keepsWhatAnyOtherRunOrAPinCovers() {
    publishRun(0, 10, null);
    RunId running = submitRun(50, 60, null);
    List<RunId> runIds =
        LongStream.rangeClosed(1, 6)
            .mapToObj(
                index -> publishRun(10 * index, 10 * index + (index == 5 ? 5 : 10), RETENTION))
            .toList();
    submitRun(0, 20, RETENTION);
    submitRun(29, 30, null);
    submitRun(30, 31, RETENTION.multipliedBy(2));
    gate.call(
        new GateCommand.PinWindows(GROUP_ID, FLOW_ID, new WindowRange(40, 50), runIds.get(3)));
    gate.call(new GateCommand.CancelRun(running));

    passRetention();
    assertThat(listEvictableStarts()).containsExactly(10L, 60L);
    assertThat(gate.getRun(runIds.get(3)).expireTime()).isNull();
    submitRun(69, 80, RETENTION);
    passRetention();
    assertThat(listEvictableStarts()).containsExactly(10L, 30L);
  }

  @Test
  void restoresPartOfAnEvictionOnlyAfterAComparison() {
    RunId first = publishRun(0, 10, RETENTION);
    passRetention();
    gate.call(createEviction(first, 0, 10));
    BlobRef hashBlob = gate.listPublications().getFirst().blob();

    RunId restoration = submitRun(3, 6, RETENTION);
    Lease lease = gate.grantRange(restoration, 3, 6, WORKER_A);
    GateCommand.CommitOutput commit = GateFixture.createCommit(lease, 3, 6, "restored");
    gate.assertRejected(commit, ErrorCode.SEQUENCE_CONFLICT);
    gate.call(new GateCommand.CommitOutput(lease, commit.parts(), null, null, true));

    assertThat(gate.getRun(restoration).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.listPublications())
        .allMatch(each -> hashBlob.equals(each.provenanceBlob()) && !each.isRollUp())
        .extracting(each -> each.windows().end() + " " + each.isEvicted())
        .containsExactly("3 true", "6 false", "10 true");
    assertThat(gate.getStatistics().publishedWindowCount()).isEqualTo(10);

    passRetention();
    gate.call(new GateCommand.EvictRestoredWindows(GROUP_ID, FLOW_ID, new WindowRange(0, 10)));
    assertThat(gate.listPublications()).allMatch(Publication::isEvicted);
    assertThat(gate.getVerdict(lease.getBlobId(3))).isEqualTo(Verdict.DEAD);
    assertThat(gate.getVerdict(hashBlob.blobId())).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.getStatistics().resultBytesByOwner()).containsEntry("alice", 0L);
  }

  @Test
  void retryKeepsTheCursorOverEvictedWindows() {
    RunId runId = submitRun(0, 20, RETENTION);
    gate.commitWindows(gate.grantRange(runId, 0, 10, WORKER_A), 0, 10);
    gate.call(new GateCommand.CancelRun(runId));
    passRetention();
    gate.call(createEviction(runId, 0, 10));

    RunStatus retried = gate.call(new GateCommand.RetryRun(runId));

    assertThat(retried.cursor()).isEqualTo(10);
    assertThat(retried.publishedWindowCount()).isEqualTo(10);
    assertThat(listExpiredRuns()).isEmpty();
  }

  @Test
  void rejectsTheEvictionOfAnExpiredLease() {
    RunId runId = publishRun(0, 10, RETENTION);
    passRetention();
    GateCommand.EvictWindows eviction = createEviction(runId, 0, 10);
    gate.advanceTime(Lease.DURATION.plusSeconds(1));

    gate.assertRejected(eviction, ErrorCode.STALE_FENCE_TOKEN);
    assertThat(gate.getVerdict(eviction.hashBlob().blobId())).isEqualTo(Verdict.DEAD);
    assertThat(gate.listPublications()).noneMatch(Publication::isEvicted);
  }

  private void passRetention() {
    gate.advanceTime(RETENTION.plusSeconds(1));
    gate.group.restartReplica();
  }

  private RunId submitRun(long start, long end, Duration retention) {
    RunSpec spec = gate.createSpec("alice", RunMode.BATCH, new WindowRange(start, end));
    return gate.call(
            new GateCommand.SubmitRun(
                spec.withRetention(retention == null ? null : retention.toNanos())))
        .runId();
  }

  private RunId publishRun(long start, long end, Duration retention) {
    RunId runId = submitRun(start, end, retention);
    gate.commitWindows(gate.grantRange(runId, start, end, WORKER_A), start, end);
    return runId;
  }

  private GateCommand.EvictWindows createEviction(RunId runId, long start, long end) {
    Lease lease = gate.call(new GateCommand.AcquireEvictionLease(runId, new NodeId("gateway")));
    return new GateCommand.EvictWindows(
        lease,
        FLOW_ID,
        new WindowRange(start, end),
        GateFixture.stageBlob(lease.getBlobId(0), "hashes"));
  }

  private List<RunId> listExpiredRuns() {
    return gate.call(new GateQuery.ListExpiredRuns(GROUP_ID, gate.getWallNanos(), 10)).stream()
        .map(RunStatus::runId)
        .toList();
  }

  private List<Long> listEvictableStarts() {
    return gate
        .call(new GateQuery.ListEvictable(GROUP_ID, FLOW_ID, WindowRange.ALL, gate.getWallNanos()))
        .publications()
        .stream()
        .map(each -> each.windows().start())
        .toList();
  }
}
