package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import org.junit.jupiter.api.Test;

class RunFenceTest {
  @Test
  void refusesACancellationAfterALaterRetry() {
    var gate = new GateFixture();
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    gate.call(createCommand(runId, new GateCommand.CancelRun(runId), 20));
    gate.call(createCommand(runId, new GateCommand.RetryRun(runId), 30));

    gate.assertRejected(
        createCommand(runId, new GateCommand.CancelRun(runId), 10), ErrorCode.CANCELLED);
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
  }

  private static GateCommand.FencedRunCommand createCommand(
      RunId runId, GateCommand command, long startSecond) {
    long startTime = startSecond * Times.SECOND;
    return new GateCommand.FencedRunCommand(
        runId, command, new RequestToken(startTime, startTime, startTime));
  }
}
