package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StandbyAttemptTest {
  private static final InputState INPUTS = new InputState(ContentHash.ZERO, List.of());

  private final StandbyAttempt standby = new StandbyAttempt(createAssignment(0));

  @Test
  void promotionPublishesRetainedPartsFromCursorAndThenContinues() {
    stageWindows(0, 2);
    stageWindows(2, 5);
    stageWindows(5, 6);
    standby.reportCaughtUp(7);
    var leased = new RecordingAttempt(3);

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
    var leased = new RecordingAttempt(3);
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

    assertThat(standby.promoteTo(new RecordingAttempt(0), Runnable::run)).isFalse();
    assertThat(standby.isRevoked()).isTrue();
  }

  @Test
  void refusesPromotionAfterFailure() {
    standby.reportFailure(new IllegalStateException("test"));

    assertThat(standby.promoteTo(new RecordingAttempt(0), Runnable::run)).isFalse();
  }

  @Test
  void promotedStandbyStopsWithItsLease() {
    var leased = new RecordingAttempt(0);
    standby.promoteTo(leased, Runnable::run);

    leased.revocation.complete(null);

    assertThat(standby.isRevoked()).isTrue();
  }

  private void stageWindows(int start, int end) {
    standby.stagePart(
        new WindowRange(start, end),
        ResultSliceTest.encodeWindows(start, new double[end - start]),
        INPUTS);
    standby.commitParts();
  }

  private static Assignment createAssignment(long start) {
    return new Assignment(null, TaskKind.STREAM, null, WindowRange.startingAt(start), false, 0);
  }

  private static final class RecordingAttempt implements TaskAttempt {
    private final List<String> calls = new ArrayList<>();
    private final CompletableFuture<Void> revocation = new CompletableFuture<>();
    private final long start;

    RecordingAttempt(long start) {
      this.start = start;
    }

    @Override
    public Assignment getAssignment() {
      return createAssignment(start);
    }

    @Override
    public void stagePart(WindowRange windows, byte[] resultBlob, InputState inputs) {
      calls.add(windows + " in " + ResultBlob.open(resultBlob).getWindowCount() + " windows");
    }

    @Override
    public void commitParts() {
      calls.add("commit");
    }

    @Override
    public void reportCaughtUp(long nextAsOfTime) {
      calls.add("caught up until " + nextAsOfTime);
    }

    @Override
    public void addProgress(long workUnitCount) {}

    @Override
    public boolean isRevoked() {
      return revocation.isDone();
    }

    @Override
    public void onRevoked(Runnable callback) {
      revocation.thenRun(callback);
    }

    @Override
    public void reportFailure(Throwable cause) {
      calls.add("failure");
    }
  }
}
