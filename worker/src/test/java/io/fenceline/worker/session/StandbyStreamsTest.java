package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyStreamsTest {
  private static final RunId RUN_ID =
      RunId.derive(GroupId.ofGateShard(0), ContentHash.ZERO, "alice", "");

  private final CompletableFuture<Long> cursor = new CompletableFuture<>();
  private final List<TaskAttempt> attempts = new ArrayList<>();
  private long nowNanos;
  private final StandbyStreams standbys =
      new StandbyStreams(_ -> cursor, attempts::add, () -> nowNanos);

  @BeforeEach
  void startStandby() {
    standbys.startStandby(createAssignment(1));
  }

  private static Assignment createAssignment(long fenceToken) {
    WindowRange windows = WindowRange.startingAt(0);
    var run =
        new RunSpec(
            RUN_ID, "alice", null, null, RunMode.LIVE, windows, false, 0, new byte[0], null, null);
    var lease = new Lease(GroupId.ofGateShard(0), "stream", new NodeId("worker"), fenceToken);
    return new Assignment(lease, TaskKind.STREAM, run, windows, false, 0);
  }

  @Test
  void runningStandbyStartsAtCursorAndStaysListed() {
    cursor.complete(7L);

    assertThat(attempts.getFirst().getAssignment().windows()).isEqualTo(WindowRange.startingAt(7));
    assertThat(listRunIdsAt(StandbyStreams.MIN_RESTART_INTERVAL_NANOS)).containsExactly(RUN_ID);
  }

  @Test
  void failedStandbyIsListedOnlyUntilItMayRestart() {
    cursor.complete(7L);
    attempts.getFirst().reportFailure(new IllegalStateException("injected"));

    assertThat(listRunIdsAt(StandbyStreams.MIN_RESTART_INTERVAL_NANOS - 1)).containsExactly(RUN_ID);
    assertThat(listRunIdsAt(StandbyStreams.MIN_RESTART_INTERVAL_NANOS)).isEmpty();
  }

  @Test
  void standbyThatCannotReadCursorMayRestart() {
    cursor.completeExceptionally(new IllegalStateException("injected"));

    assertThat(listRunIdsAt(StandbyStreams.MIN_RESTART_INTERVAL_NANOS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyIsPromotedOnlyInItsOwnTokenEpoch(boolean isNewEpoch) {
    cursor.complete(0L);
    var leased = new StandbyAttempt(createAssignment(isNewEpoch ? 2 + Lease.MIN_EPOCH_STEP : 2));

    assertThat(standbys.promoteStandby(leased)).isEqualTo(!isNewEpoch);
    assertThat(attempts.getFirst().isRevoked()).isEqualTo(isNewEpoch);
  }

  private List<RunId> listRunIdsAt(long timeNanos) {
    nowNanos = timeNanos;
    standbys.removeFailedStandbys();
    return standbys.listRunIds();
  }
}
