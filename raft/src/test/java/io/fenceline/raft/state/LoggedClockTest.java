package io.fenceline.raft.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import org.junit.jupiter.api.Test;

class LoggedClockTest {
  private final ManualClock clock = new ManualClock();
  private final InMemoryGroup<String, ListMachine> group =
      new InMemoryGroup<>(GroupId.CATALOG, String.class, ListMachine::new, clock);

  @Test
  void keepsWallTimeIncreasingAfterBackwardJumpAndRestart() {
    LogTime before = logEntry();

    clock.shiftWallClock(-Times.DAY);
    group.restartReplica();

    assertThat(logEntry().wallNanos()).isEqualTo(before.wallNanos() + 1);
  }

  @Test
  void measuresElapsedTimeWithoutWallClock() {
    LogTime before = logEntry();

    clock.shiftWallClock(Times.DAY);
    clock.advanceTime(Times.SECOND);

    assertThat(logEntry().elapsedNanos()).isEqualTo(before.elapsedNanos() + Times.SECOND);
  }

  private LogTime logEntry() {
    return (LogTime) Futures.await(group.propose("a"));
  }
}
