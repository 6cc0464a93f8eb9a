package io.fenceline.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.worker.memory.MemoryPool.Reservation;
import io.fenceline.worker.memory.MemoryPool.Use;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final HeapAccount account = new HeapAccount(1_000);
  private final MemoryPool pool = new MemoryPool(account);

  @Test
  void smallTaskDoesNotOvertakeWaitingLargeOne() {
    Reservation running = reserve(Use.TASK, 300);
    CompletableFuture<?> large = open(Use.TASK).requestGrowth(400);
    CompletableFuture<?> small = open(Use.TASK).requestGrowth(10);
    assertThat(large).isNotDone();
    assertThat(small).isNotDone();

    running.close();

    assertThat(large).isCompleted();
    assertThat(small).isCompleted();
    assertThat(pool.getByteCount(Use.TASK)).isEqualTo(410);
  }

  @Test
  void isBlockedOnlyWhileARequestWaitsForMemoryThatTasksCanHold() {
    Reservation column = reserve(Use.COLUMN, 300);
    Reservation overShare = open(Use.COLUMN);
    assertThat(overShare.requestGrowth(100)).isNotDone();
    assertThat(pool.isBlocked()).isFalse();
    overShare.close();
    column.close();

    Reservation task = reserve(Use.TASK, 450);
    assertThat(open(Use.SCAN).requestGrowth(100)).isNotDone();
    assertThat(pool.isBlocked()).isTrue();

    task.close();
    assertThat(pool.isBlocked()).isFalse();
  }

  @Test
  void taskPassesColumnsThatAreOverTheirShare() {
    Reservation running = reserve(Use.COLUMN, 300);
    CompletableFuture<?> column = open(Use.COLUMN).requestGrowth(100);

    assertThat(open(Use.TASK).requestGrowth(200)).isCompleted();
    assertThat(column).isNotDone();
    running.close();
    assertThat(column).isCompleted();
  }

  @Test
  void laterColumnDoesNotOvertakeWaitingTask() {
    Reservation running = reserve(Use.COLUMN, 200);
    CompletableFuture<?> task = open(Use.TASK).requestGrowth(450);
    CompletableFuture<?> column = open(Use.COLUMN).requestGrowth(100);

    running.close();

    assertThat(task).isCompleted();
    assertThat(column).isNotDone();
  }

  @Test
  void longRunsLeaveAPartAndDelayNoOtherRequest() {
    Reservation alone = reserve(Use.LONG_TASK, 300);
    CompletableFuture<?> second = open(Use.LONG_TASK).requestGrowth(200);
    CompletableFuture<?> third = open(Use.LONG_TASK).requestGrowth(200);

    assertThat(open(Use.TASK).requestGrowth(100)).isCompleted();
    assertThat(second).isNotDone();
    alone.close();
    assertThat(second).isCompleted();
    assertThat(third).isNotDone();
  }

  @Test
  void mediumRunsUseHalfOfTheShortPartAndGoBeforeLongOnes() {
    reserve(Use.LONG_TASK, 340);
    CompletableFuture<?> longTask = open(Use.LONG_TASK).requestGrowth(60);
    Reservation first = reserve(Use.MEDIUM_TASK, 40);

    assertThat(open(Use.MEDIUM_TASK).requestGrowth(40)).isCompleted();
    CompletableFuture<?> third = open(Use.MEDIUM_TASK).requestGrowth(40);
    assertThat(third).isNotDone();
    first.close();
    assertThat(third).isCompleted();
    assertThat(longTask).isNotDone();
    assertThat(open(Use.TASK).requestGrowth(150)).isCompleted();
  }

  @Test
  void affordableBytesAreGrantedAtOnce() {
    reserve(Use.LONG_TASK, 320);

    assertThat(pool.getAffordableByteCount(Use.TASK)).isEqualTo(90);
    assertThat(pool.getAffordableByteCount(Use.LONG_TASK)).isEqualTo(30);
    assertThat(open(Use.LONG_TASK).requestGrowth(30)).isCompleted();
  }

  @Test
  void shortRunAffordsThreadsWithinItsPartBesideALargeTask() {
    reserve(Use.LONG_TASK, 480);

    assertThat(pool.getAffordableByteCount(Use.TASK)).isEqualTo(75);
    assertThat(open(Use.TASK).tryReserveMore(76)).isEmpty();
    assertThat(open(Use.TASK).tryReserveMore(75)).isPresent();
  }

  @Test
  void shortRunsKeepTheirPartBesideALargeTask() {
    reserve(Use.LONG_TASK, 480);

    assertThat(open(Use.COLUMN).requestGrowth(150)).isCompleted();
    assertThat(open(Use.TASK).requestGrowth(1)).isNotDone();
  }

  @Test
  void aLongTaskDoesNotKeepAllBlocksWaiting() {
    reserve(Use.LONG_TASK, 380);
    Reservation first = open(Use.LONG_BLOCK);

    assertThat(first.requestGrowth(50)).isCompleted();
    CompletableFuture<?> second = open(Use.LONG_BLOCK).requestGrowth(50);
    assertThat(second).isNotDone();
    first.close();
    assertThat(second).isCompleted();
  }

  @Test
  void researchCannotTakeThePartOfLiveWork() {
    reserve(Use.TASK, 500);

    assertThat(open(Use.SCAN).requestGrowth(1)).isNotDone();
    assertThat(open(Use.LIVE).requestGrowth(100)).isCompleted();
  }

  @Test
  void streamGoesAheadOfWaitingResearch() {
    Reservation running = reserve(Use.TASK, 500);
    CompletableFuture<?> task = open(Use.TASK).requestGrowth(200);
    Reservation other = reserve(Use.LIVE, 1);
    CompletableFuture<?> stream = open(Use.LIVE).requestGrowth(450);

    running.close();

    assertThat(stream).isCompleted();
    assertThat(task).isCompletedExceptionally();
    other.close();
    assertThat(pool.getByteCount(Use.LIVE)).isEqualTo(450);
  }

  @Test
  void failsAtOnceWhatWouldWaitForStreamsOrCanNeverFit() {
    Reservation stream = reserve(Use.LIVE, 400);

    assertThatThrownBy(() -> reserve(Use.TASK, 201))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    assertThatThrownBy(() -> stream.growTo(501))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
    assertThat(pool.getByteCount(Use.LIVE)).isEqualTo(400);
  }

  @Test
  void closingWithdrawsRequestThatBlocksOthers() {
    reserve(Use.TASK, 300);
    Reservation revoked = open(Use.TASK);
    assertThat(revoked.requestGrowth(400)).isNotDone();
    CompletableFuture<?> next = open(Use.TASK).requestGrowth(100);

    revoked.close();

    assertThat(next).isCompleted();
  }

  @Test
  void onlyALastingUseOvertakesTheAccountsLargeBuffers() {
    HeapAccount.Budget buffers = account.openBudget(MemoryUse.FOLD_BUFFERS, Long.MAX_VALUE);
    buffers.acquireBytes(500);

    CompletableFuture<?> task = open(Use.TASK).requestGrowth(300);
    assertThat(task).isNotDone();
    assertThat(open(Use.LIVE).requestGrowth(250)).isCompleted();

    buffers.releaseBytes(500);
    assertThat(task).isCompleted();
  }

  private Reservation open(Use use) {
    return pool.openReservation(use, "The test");
  }

  private Reservation reserve(Use use, long byteCount) {
    Reservation reservation = open(use);
    reservation.growTo(byteCount);
    return reservation;
  }
}
