package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.memory.MemoryPool;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Live work may have 8,000 bytes of the pool. Steps get 4,000, and the overdraft is 1,000. */
class FeedMemoryTest {
  private static final InputState INPUTS = new InputState(ContentHash.ZERO, List.of());

  private final MemoryPool pool = new MemoryPool(new HeapAccount(16_000));
  private long nowNanos;
  private final FeedMemory memory = new FeedMemory(pool, () -> nowNanos);
  private final StepLog<String> first = new StepLog<>();
  private final StepLog<String> second = new StepLog<>();

  @Test
  void readersShareAPinAndAllPinsShareOneLimit() {
    assertThat(memory.tryPinSteps(Map.of(first, 3_000L))).isTrue();
    assertThat(memory.tryPinSteps(Map.of(first, 3_000L))).isTrue();

    assertThat(memory.tryPinSteps(Map.of(first, 3_500L, second, 600L))).isFalse();

    assertThat(memory.getPinnableByteCount()).isEqualTo(1_000);
    assertThat(pool.getByteCount(MemoryPool.Use.LIVE)).isGreaterThanOrEqualTo(3_000);
  }

  @Test
  void aPinEvictsTheCacheAndKeepsItsStepsUntilItExpires() {
    addSteps(second, 400);
    memory.updateLogs(List.of(first, second));

    assertThat(memory.tryPinSteps(Map.of(first, 3_000L))).isTrue();
    assertThat(second.getByteCount()).isEqualTo(1_000);
    addSteps(first, 300);
    first.trimEntries(0, Long.MAX_VALUE, 0);
    assertThat(first.getByteCount()).isEqualTo(3_000);

    nowNanos += FeedMemory.PIN_NANOS;
    memory.updateLogs(List.of(first, second));
    assertThat(memory.getPinnableByteCount()).isEqualTo(4_000);
  }

  @Test
  void aStreamEvictsTheCache() {
    addSteps(first, 400);
    memory.updateLogs(List.of(first));
    assertThat(memory.getEvictableByteCount()).isGreaterThanOrEqualTo(4_000);

    assertThat(pool.openReservation(MemoryPool.Use.LIVE, "A stream").requestGrowth(7_000))
        .isCompleted();

    assertThat(first.getByteCount()).isEqualTo(1_000);
  }

  @Test
  void aStreamEvictsPinsOnlyIfItMust() {
    assertThat(memory.tryPinSteps(Map.of(first, 3_000L))).isTrue();
    MemoryPool.Reservation stream = pool.openReservation(MemoryPool.Use.LIVE, "A stream");

    assertThat(stream.requestGrowth(5_000)).isCompleted();
    assertThat(first.getPinnedByteCount()).isEqualTo(3_000);
    assertThat(stream.requestGrowth(6_000)).isCompleted();
    assertThat(first.getPinnedByteCount()).isZero();
  }

  @Test
  void newWorkLeavesMemoryForTheGrowthOfRunningWork() {
    pool.openReservation(MemoryPool.Use.LIVE, "A stream").growTo(7_000);
    FeedMemory.Holder running = memory.openLastingHolder();
    running.resize(1_500, /* isNewWork= */ true, "An aggregator");

    assertThatThrownBy(() -> memory.openLastingHolder().resize(1, true, "Another"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    assertThat(memory.tryPinSteps(Map.of(first, 1L))).isFalse();
    assertThat(running.tryAddBytes(500)).isTrue();
    assertThat(running.tryAddBytes(1)).isFalse();

    running.close();
    assertThat(memory.getPinnableByteCount()).isEqualTo(1_500);
  }

  @Test
  void aHolderYieldsOnlyToASuccessorThatFitsInItsPlace() {
    FeedMemory.Holder running = memory.openLastingHolder();
    running.resize(5_000, /* isNewWork= */ true, "An aggregator");

    assertThat(running.blocksSuccessor(3_000)).isFalse();
    assertThat(running.blocksSuccessor(6_000)).isTrue();
    assertThat(running.blocksSuccessor(9_000)).isFalse();
  }

  @Test
  void theRevisionsOfDueStepsMayTakeMoreThanOtherWork() {
    assertThat(memory.openWorkHolder().tryAddBytes(1_001)).isFalse();
    FeedMemory.Holder revisions = memory.openRevisionHolder();

    assertThat(revisions.tryAddBytes(2_000)).isTrue();
    assertThat(revisions.tryAddBytes(1)).isFalse();
  }

  @Test
  void failsWorkThatCanNeverFit() {
    assertThatThrownBy(() -> memory.openLastingHolder().resize(9_000, true, "An aggregator"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
  }

  private static void addSteps(StepLog<String> log, int stepCount) {
    for (long step = 0; step < stepCount; step++) {
      log.addEntry(new StepLog.Entry<>(step, step, null, INPUTS, 10, "step"));
    }
  }
}
