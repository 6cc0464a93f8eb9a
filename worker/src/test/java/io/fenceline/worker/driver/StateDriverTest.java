package io.fenceline.worker.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.TimeSource;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.RecordingAttempt;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskFlow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateDriverTest {
  private static final CompiledFlow FLOW =
      FlowCompiler.compile(
          FlowSource.of(
              "input trades\nbar 1s\nstart 1970-01-01\nstate s = sum(trades.size)\noutput x = s"),
          Map.of(),
          _ ->
              Optional.of(
                  new DatasetBinding(
                      ContentHash.ZERO, Schema.of(new Schema.Column("size", ColumnType.INT64)))));

  @ParameterizedTest
  @CsvSource({"4, 5", "9, 10", "10, 1"})
  void neverResumesAfterAWindowThatWasNotAppended(long evaluatedWindow, long expectedWindow) {
    var attempt = new RecordingAttempt(FLOW, 10, 20, true);
    var task =
        new TaskContext(
            attempt,
            new TaskFlow(
                attempt,
                new PlanCache(TreeScorers.WITHOUT_STORE),
                new CalendarClient(null),
                TimeSource.SYSTEM),
            new MemoryPool(new HeapAccount(2)).openReservation(MemoryPool.Use.TASK, "The task"));
    task.getStates().moveTo(new Checkpoint(evaluatedWindow, List.of(), List.of(List.of())));

    new StateDriver(null, null, _ -> {}).computeWindows(task);

    assertThat(task.getOutput().getNextNewWindow()).isEqualTo(10);
    assertThat(task.getOutput().getNextWindow()).isEqualTo(expectedWindow);
    assertThat(task.getStates().getCheckpoint(task.getPlan()).window())
        .isEqualTo(expectedWindow - 1);
  }
}
