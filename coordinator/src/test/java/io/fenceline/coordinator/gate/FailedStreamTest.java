package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailedStreamTest {
  private final GateFixture gate = new GateFixture();

  @Test
  void listsAFailedStreamWhateverElseHasFailed() {
    RunId streamId = gate.submitRun(RunMode.LIVE, 0, WindowRange.UNBOUNDED_END);
    IntStream.rangeClosed(0, GateQuery.MAX_PAGE_SIZE)
        .forEach(_ -> failRun(gate.submitRun(RunMode.BATCH, 0, 1)));
    long finishTime = failRun(streamId).finishTime();

    assertThat(listFailedIds(finishTime - 1)).containsExactly(streamId);
    assertThat(listFailedIds(finishTime)).isEmpty();
    gate.call(new GateCommand.RetryRun(streamId));
    assertThat(listFailedIds(0)).isEmpty();
  }

  private RunStatus failRun(RunId runId) {
    return gate.call(
        new GateCommand.FailRun(runId, 0, new RunFailure(ErrorCode.INVALID_STATE, "failed")));
  }

  private List<RunId> listFailedIds(long afterTime) {
    return gate.call(new GateQuery.ListFailedStreams(GateFixture.GROUP_ID, afterTime)).stream()
        .map(RunStatus::runId)
        .toList();
  }
}
