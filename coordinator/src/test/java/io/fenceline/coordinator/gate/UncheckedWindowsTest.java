package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.FLOW_ID;
import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery.GetFlowState;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import org.junit.jupiter.api.Test;

class UncheckedWindowsTest {
  private final GateFixture gate = new GateFixture();

  @Test
  void verifiesWindowsOfAnEarlierReleaseUntilARunSucceeds() {
    publishWindows(gate.submitRun(RunMode.BATCH, 0, 10), 0, 10);
    assertThat(hasUncheckedWindows(0, 10)).isTrue();

    RunSpec spec = createCheckedSpec(RunMode.BATCH, 0, 10);
    assertThat(gate.call(new SubmitRun(spec)).state()).isEqualTo(RunState.RUNNING);
    assertThat(gate.call(new SubmitRun(spec)).state()).isEqualTo(RunState.RUNNING);
    gate.call(new CancelRun(spec.runId()));

    RunStatus second = submitCheckedRun(RunMode.BATCH, 0, 10);
    assertThat(second.state()).isEqualTo(RunState.RUNNING);
    publishWindows(second.runId(), 0, 10);

    assertThat(hasUncheckedWindows(0, 10)).isFalse();
    assertThat(submitCheckedRun(RunMode.BATCH, 0, 10).state()).isEqualTo(RunState.SUCCEEDED);
  }

  @Test
  void streamStartsAtTheUncheckedWindows() {
    publishWindows(gate.submitRun(RunMode.BATCH, 0, 10), 0, 10);

    assertThat(submitCheckedRun(RunMode.LIVE, 5, WindowRange.UNBOUNDED_END).cursor()).isEqualTo(5);
  }

  @Test
  void reusesWindowsOfCheckedRuns() {
    publishWindows(gate.submitRun(RunMode.BATCH, 0, 10), 0, 10);
    publishWindows(submitCheckedRun(RunMode.BATCH, 10, 20).runId(), 10, 20);

    assertThat(hasUncheckedWindows(10, 20)).isFalse();
    assertThat(submitCheckedRun(RunMode.BATCH, 10, 20).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(submitCheckedRun(RunMode.BATCH, 9, 20).state()).isEqualTo(RunState.RUNNING);
  }

  private void publishWindows(RunId runId, long start, long end) {
    gate.commitWindows(gate.grantRange(runId, start, end, WORKER_A), start, end);
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
  }

  private boolean hasUncheckedWindows(long start, long end) {
    return gate.call(new GetFlowState(GROUP_ID, FLOW_ID, new WindowRange(start, end)))
        .hasUncheckedWindows();
  }

  private RunStatus submitCheckedRun(RunMode mode, long start, long end) {
    return gate.call(new SubmitRun(createCheckedSpec(mode, start, end)));
  }

  private RunSpec createCheckedSpec(RunMode mode, long start, long end) {
    RunSpec spec = gate.createSpec("bob", mode, new WindowRange(start, end));
    return spec.withFlow(
        new FlowDescriptor(FLOW_ID, new byte[0], 1, FLOW_ID, spec.flow().cost(), null, true));
  }
}
