package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.task.RecordingAttempt;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyAttemptTest {
  private static final InputState INPUTS = new InputState(ContentHash.ZERO, List.of());

  private final StandbyAttempt standby = new StandbyAttempt(createAttempt(0).getAssignment());

  @Test
  void promotionPublishesRetainedPartsFromCursorAndThenContinues() {
    stageWindows(0, 2);
    stageWindows(2, 5);
    stageWindows(5, 6);
    standby.reportCaughtUp(7);
    var leased = createAttempt(3);

    assertThat(standby.promoteTo(leased, Runnable::run)).isTrue();
    stageWindows(6, 7);

    assertThat(leased.calls)
        .containsExactly(
            "[3, 5) in 2 windows",
            "[5, 6) in 1 windows",
            "commit",
            "caught up until 7",
            "[6, 7) in 1 windows",
            "commit");
  }

  @Test
  void laggingStandbySkipsWindowsBeforeCursor() {
    var leased = createAttempt(3);
    standby.promoteTo(leased, Runnable::run);

    stageWindows(0, 3);
    stageWindows(3, 4);

    assertThat(leased.calls)
        .filteredOn(call -> !call.equals("commit"))
        .containsExactly("[3, 4) in 1 windows");
  }

  @Test
  void refusesPromotionOnceCursorWindowIsDiscarded() {
    for (int index = 0; index <= StandbyAttempt.MAX_PART_COUNT; index++) {
      stageWindows(index, index + 1);
    }

    assertThat(standby.promoteTo(createAttempt(0), Runnable::run)).isFalse();
    assertThat(standby.isRevoked()).isTrue();
  }

  @Test
  void refusesPromotionAfterFailure() {
    standby.reportFailure(new IllegalStateException("test"));

    assertThat(standby.promoteTo(createAttempt(0), Runnable::run)).isFalse();
  }

  @Test
  void promotedStandbyStopsWithItsLease() {
    var leased = createAttempt(0);
    standby.promoteTo(leased, Runnable::run);

    leased.revocation.complete(null);

    assertThat(standby.isRevoked()).isTrue();
  }

  private void stageWindows(int start, int end) {
    standby.stagePart(
        new WindowRange(start, end),
        ResultSliceTest.encodeWindows(start, new double[end - start]),
        new DatasetReads(List.of(), end),
        INPUTS);
    standby.commitParts();
  }

  private static RecordingAttempt createAttempt(long start) {
    return new RecordingAttempt(WindowRange.startingAt(start));
  }
}
