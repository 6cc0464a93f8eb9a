package io.fenceline.core.trace;

import static io.fenceline.core.trace.Phase.CORES;
import static io.fenceline.core.trace.Phase.EVALUATION;
import static io.fenceline.core.trace.Phase.FSYNC;
import static io.fenceline.core.trace.Phase.INPUTS;
import static io.fenceline.core.trace.Phase.MEMORY;
import static io.fenceline.core.trace.Phase.PAUSE;
import static io.fenceline.core.trace.Phase.STAGING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TraceTest {
  private static final class ManualClock extends ThreadClock {
    long elapsedNanos;
    long cpuNanos;
    long runQueueNanos;

    void advanceTime(long cpu, long runQueue, long blocked) {
      cpuNanos += cpu;
      runQueueNanos += runQueue;
      elapsedNanos += cpu + runQueue + blocked;
    }

    @Override
    long readElapsedNanos() {
      return elapsedNanos;
    }

    @Override
    long readCpuNanos() {
      return cpuNanos;
    }

    @Override
    long readRunQueueNanos() {
      return runQueueNanos;
    }
  }

  private final ManualClock clock = new ManualClock();

  @Test
  void assignsOnlyBlockedTimeToTheInnermostSpan() {
    try (var _ = new Trace(clock, PAUSE)) {
      clock.advanceTime(100, 10, 1);
      try (var _ = Trace.enterPhase(INPUTS)) {
        clock.advanceTime(200, 20, 2);
        try (var _ = Trace.enterPhase(MEMORY)) {
          clock.advanceTime(0, 40, 8);
        }
        clock.advanceTime(0, 0, 4);
      }

      assertThat(Trace.takeTimes().nanosByPhase())
          .isEqualTo(Map.of(EVALUATION, 300L, CORES, 70L, PAUSE, 1L, INPUTS, 6L, MEMORY, 8L));
      assertThat(Trace.readTimes()).isEqualTo(PhaseTimes.EMPTY);
    }
  }

  @Test
  void dividesAWaitLikeTheAwaitedWorkAndKeepsItsSum() {
    try (var _ = new Trace(clock, PAUSE)) {
      try (var span = Trace.enterPhase(STAGING)) {
        clock.advanceTime(5, 0, 100);
        span.divideBy(new PhaseTimes(Map.of(STAGING, 1_000L, FSYNC, 2_000L)));
      }

      assertThat(Trace.readTimes().nanosByPhase())
          .isEqualTo(Map.of(EVALUATION, 5L, STAGING, 33L, FSYNC, 67L));
    }
  }

  @Test
  void addsUpToTheElapsedTimeWhenTheCpuClockIsAhead() {
    try (var _ = new Trace(clock, PAUSE)) {
      clock.advanceTime(15, 5, -10);
      assertThat(Trace.readTimes().sumNanos()).isEqualTo(10);

      clock.advanceTime(0, 0, 20);
      assertThat(Trace.readTimes().nanosByPhase())
          .isEqualTo(Map.of(EVALUATION, 15L, CORES, 5L, PAUSE, 10L));
    }
  }

  @Test
  void restoresTheOuterTraceAfterAFailedCall() {
    try (var _ = new Trace(clock, PAUSE)) {
      assertThatIllegalStateException()
          .isThrownBy(() ->
              Trace.measureCall(
                  STAGING,
                  () -> {
                    clock.advanceTime(0, 0, 7);
                    throw new IllegalStateException();
                  }));

      assertThat(Trace.readTimes().nanosByPhase()).isEqualTo(Map.of(PAUSE, 7L));
    }
    assertThat(Trace.readTimes()).isEqualTo(PhaseTimes.EMPTY);
  }

  @Test
  void readsTheClocksOfAnInterruptedThreadAndKeepsItsStatus() {
    Thread.currentThread().interrupt();
    try (var _ = Trace.start()) {
      assertThat(Trace.readTimes().getNanos(EVALUATION)).isPositive();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }
}
