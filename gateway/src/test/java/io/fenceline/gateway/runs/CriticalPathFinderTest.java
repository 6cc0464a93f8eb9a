package io.fenceline.gateway.runs;

import static io.fenceline.core.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.runs.CriticalPath;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.RunTrace;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are milliseconds. The request arrives at 0, and the run is submitted at 10. */
class CriticalPathFinderTest {
  private static final RunId RUN_ID =
      RunId.derive(GroupId.ofGateShard(0), ContentHash.ZERO, "alice", "key");
  private static final WindowRange FIRST_HALF = new WindowRange(0, 5);
  private static final WindowRange SECOND_HALF = new WindowRange(5, 10);

  private final List<AttemptEvent> events = new ArrayList<>();
  private long readyMillis = 10;
  private boolean hasInputFlows;
  private boolean hasAllEvents = true;
  private PhaseTimes laterTimes = PhaseTimes.EMPTY;

  @Test
  void followsTheLastOfParallelTasks() {
    addAttempt(1, FIRST_HALF, 15, 50, AttemptEvent.Type.COMPLETED, createTrace(30, 49));
    addAttempt(2, SECOND_HALF, 20, 100, AttemptEvent.Type.COMPLETED, createTrace(70, 97));
    laterTimes =
        new PhaseTimes(Map.of(Phase.COMMIT, 2 * MILLISECOND, Phase.DOWNLOAD, 8 * MILLISECOND));

    assertThat(findPath(100L))
        .isEqualTo(
            new CriticalPath(
                110,
                Map.of(
                    "submission",
                    10.0,
                    "queue",
                    10.0,
                    "dispatch",
                    7.0,
                    "evaluation",
                    70.0,
                    "commit",
                    5.0,
                    "download",
                    8.0),
                List.of(2L)));
  }

  @Test
  void followsTasksThatRanOneAfterAnother() {
    addAttempt(1, FIRST_HALF, 10, 50, AttemptEvent.Type.RELEASED, createTrace(40, 50));
    addAttempt(2, SECOND_HALF, 60, 100, AttemptEvent.Type.COMPLETED, createTrace(40, 100));

    assertThat(findPath(100L))
        .isEqualTo(
            new CriticalPath(
                100,
                Map.of("submission", 10.0, "queue", 10.0, "evaluation", 80.0),
                List.of(1L, 2L)));
  }

  @Test
  void countsTheTimeFromAFailedAttemptsLastCommitUntilItsRetryAsLost() {
    addAttempt(
        1, FIRST_HALF.span(SECOND_HALF), 10, 60, AttemptEvent.Type.EXPIRED, createTrace(20, 30));
    addAttempt(2, SECOND_HALF, 70, 100, AttemptEvent.Type.COMPLETED, createTrace(30, 100));

    assertThat(findPath(100L).phaseMillis())
        .isEqualTo(Map.of("submission", 10.0, "lost", 40.0, "evaluation", 50.0));
  }

  @Test
  void countsTheTimeBeforeAWinningHedgeAsLost() {
    addAttempt(2, SECOND_HALF, 10, 30, AttemptEvent.Type.COMPLETED, createTrace(20, 30));
    addAttempt(3, FIRST_HALF, 70, 100, AttemptEvent.Type.COMPLETED, createTrace(30, 100));
    addAttempt(1, FIRST_HALF, 10, 100, AttemptEvent.Type.SUPERSEDED, null);

    assertThat(findPath(100L))
        .isEqualTo(
            new CriticalPath(
                100,
                Map.of("submission", 10.0, "lost", 60.0, "evaluation", 30.0),
                List.of(1L, 3L)));
  }

  @Test
  void ignoresALosingHedge() {
    addAttempt(1, FIRST_HALF, 10, 100, AttemptEvent.Type.COMPLETED, createTrace(90, 100));
    addAttempt(2, FIRST_HALF, 70, 100, AttemptEvent.Type.SUPERSEDED, null);

    assertThat(findPath(100L).phaseMillis())
        .isEqualTo(Map.of("submission", 10.0, "evaluation", 90.0));
  }

  @Test
  void countsTheWaitForAnInputFlowAsInputs() {
    hasInputFlows = true;
    readyMillis = 60;
    addAttempt(1, FIRST_HALF, 65, 100, AttemptEvent.Type.COMPLETED, createTrace(35, 100));

    assertThat(findPath(100L).phaseMillis())
        .isEqualTo(Map.of("submission", 10.0, "inputs", 50.0, "queue", 5.0, "evaluation", 35.0));
  }

  @ParameterizedTest
  @CsvSource({"50, -500", "50, 500", "500, 100"})
  void addsUpWhateverTheWorkersClocksSay(long tracedMillis, long endMillis) {
    addAttempt(
        1, FIRST_HALF, 20, 100, AttemptEvent.Type.COMPLETED, createTrace(tracedMillis, endMillis));

    assertThat(findPath(100L).totalMillis()).isEqualTo(100);
  }

  @Test
  void guessesNothingWithoutEventsOrTraces() {
    hasAllEvents = false;
    addAttempt(1, FIRST_HALF, 50, 100, AttemptEvent.Type.COMPLETED, null);

    assertThat(findPath(100L).phaseMillis()).isEqualTo(Map.of("submission", 10.0, "unknown", 90.0));
  }

  @Test
  void refusesARunningRun() {
    assertThatThrownBy(() -> findPath(null)).hasMessageContaining("until it has ended");
  }

  private static AttemptTrace createTrace(long cpuMillis, long endMillis) {
    return new AttemptTrace(
        new PhaseTimes(Map.of(Phase.EVALUATION, cpuMillis * MILLISECOND)), endMillis * MILLISECOND);
  }

  private void addAttempt(
      long token,
      WindowRange windows,
      long grantMillis,
      long endMillis,
      AttemptEvent.Type outcome,
      AttemptTrace trace) {
    for (AttemptEvent.Type type : List.of(AttemptEvent.Type.GRANTED, outcome)) {
      long time = (type == outcome ? endMillis : grantMillis) * MILLISECOND;
      events.add(
          new AttemptEvent(
              events.size(),
              time,
              type,
              RUN_ID,
              token,
              TaskKind.RANGE,
              windows,
              new NodeId("worker-1"),
              token,
              time - grantMillis * MILLISECOND,
              "",
              null,
              type == outcome ? trace : null));
    }
  }

  private CriticalPath findPath(Long finishMillis) {
    var status =
        new RunStatus(
            RUN_ID,
            "alice",
            ContentHash.ZERO,
            null,
            RunMode.BATCH,
            WindowRange.ALL,
            RunState.SUCCEEDED,
            0,
            0,
            0,
            10 * MILLISECOND,
            finishMillis == null ? null : finishMillis * MILLISECOND,
            null,
            null,
            null,
            new byte[0],
            null);
    return CriticalPathFinder.findPath(
        new RunTrace(
            status, false, hasInputFlows, 0, readyMillis * MILLISECOND, hasAllEvents, laterTimes),
        events);
  }
}
