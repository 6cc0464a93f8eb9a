package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.gate.GateFixture;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EarlyStartTest {
  private static final GroupId GROUP_ID = GroupId.ofGateShard(0);
  private static final ContentHash FLOW_ID = ContentHash.of("flow");
  private static final WindowRange WINDOWS = new WindowRange(0, 4);

  private final SchedulerFixture fixture = new SchedulerFixture();
  private final GateFixture shard = fixture.getShard(GROUP_ID);

  @BeforeEach
  void addWorker() {
    fixture.addWorkers(1, 4);
  }

  @Test
  void workerGetsTaskWithoutTokenBeforeSubmissionIsLogged() {
    DispatchWork dispatch =
        shard.group.readLocal((_, _) -> {
          // The group applies nothing until this query has returned.
          CompletableFuture<?> reply = shard.shard.handleRequest(new SubmitRun(createSpec("a")));
          fixture.watchShard(shard);
          List<DispatchWork> dispatches = fixture.scheduler.dispatchWork();
          fixture.pollWorkers();
          assertThat(reply).isNotDone();
          return dispatches.getFirst();
        });

    assertThat(fixture.listAssignments()).isEmpty();
    Assignment early = fixture.workers.getFirst().earlyTasks.getFirst();
    assertThat(early.lease().fenceToken()).isEqualTo(Lease.NO_TOKEN);
    assertThat(early.windows()).isEqualTo(WINDOWS);

    fixture.scheduler.completeDispatch(GROUP_ID, shard.call(dispatch));
    fixture.exchangeMessages();

    assertThat(fixture.listAssignments()).extracting(Assignment::windows).containsExactly(WINDOWS);
    assertThat(fixture.workers.getFirst().earlyTasks).hasSize(1);
  }

  @Test
  void assignmentHasLoggedSpecIfAnnouncedSubmissionWasLost() {
    announceOnFormerLeader(createSpec("lost"));
    DispatchWork dispatch = fixture.scheduler.dispatchWork().getFirst();

    shard.call(new SubmitRun(createSpec("logged")));
    WorkUpdate reply = shard.call(dispatch);
    fixture.watchShard(shard);
    fixture.scheduler.completeDispatch(GROUP_ID, reply);
    fixture.exchangeMessages();

    assertThat(fixture.listAssignments())
        .extracting(assignment -> assignment.run().snapshotId())
        .containsExactly(ContentHash.of("logged"));
  }

  @Test
  void lostSubmissionLeavesNoRun() {
    announceOnFormerLeader(createSpec("lost"));

    fixture.exchangeMessages();

    assertThat(fixture.scheduler.getLoad().activeRunCountByOwner()).isEmpty();
    assertThat(fixture.scheduler.getLoad().busySlotCount()).isZero();
  }

  private void announceOnFormerLeader(RunSpec spec) {
    var formerLeader = new GateFixture(GROUP_ID);
    formerLeader.advanceTime(Lease.DURATION);
    // This gives its journal another id.
    formerLeader.group.restartReplica();
    formerLeader.group.readLocal((_, _) -> {
      formerLeader.shard.handleRequest(new SubmitRun(spec));
      fixture.watchShard(formerLeader);
      return true;
    });
    assertThat(fixture.scheduler.getLoad().activeRunCountByOwner()).containsKey("alice");
  }

  private static RunSpec createSpec(String snapshotName) {
    return new RunSpec(
        RunId.derive(GROUP_ID, FLOW_ID, "alice", "key"),
        "alice",
        new FlowDescriptor(FLOW_ID, new byte[0], 1, FLOW_ID, new CostEstimate(0, 1, 0)),
        ContentHash.of(snapshotName),
        RunMode.BATCH,
        WINDOWS,
        false,
        0,
        new byte[0],
        null,
        null);
  }
}
