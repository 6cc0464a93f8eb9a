package io.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.gateway.http.MemoryBudget.Priority;
import java.io.ByteArrayInputStream;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryBudgetTest {
  private static final int MEGABYTE = 1_000_000;

  private final MemoryBudget budget = new MemoryBudget(100 * MEGABYTE);

  @Test
  void leavesMemoryToEachHigherPriority() {
    assertThat(budget.tryAcquireBytes(50 * MEGABYTE, Priority.DOWNLOAD)).isTrue();
    assertThat(budget.tryAcquireBytes(1, Priority.DOWNLOAD)).isFalse();
    assertThat(budget.tryAcquireBytes(30 * MEGABYTE, Priority.REQUEST)).isTrue();
    assertThat(budget.tryAcquireBytes(1, Priority.REQUEST)).isFalse();
    assertThat(budget.tryAcquireBytes(20 * MEGABYTE, Priority.LIVE)).isTrue();
    assertThat(budget.tryAcquireBytes(1, Priority.LIVE)).isFalse();
  }

  @Test
  void makesOnlyTheUserWaitWhoseDownloadsHoldTheirShare() {
    var first = new RequestMemory(budget, "alice");
    first.reserveBytes(20 * MEGABYTE, Priority.DOWNLOAD);
    var second =
        new FutureTask<>(
            () -> new RequestMemory(budget, "alice").reserveBytes(20 * MEGABYTE, Priority.DOWNLOAD),
            true);
    Thread thread = Thread.ofPlatform().start(second);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    new RequestMemory(budget, "bob").reserveBytes(20 * MEGABYTE, Priority.DOWNLOAD);
    assertThat(second.isDone()).isFalse();
    first.close();

    assertThat(Futures.await(second)).isTrue();
  }

  @Test
  void leavesMemoryToSmallDownloadsBesideLargeWindows() {
    for (int index = 0; index < 10; index++) {
      new RequestMemory(budget, "user" + index).tryReserveAtLeast(15 * MEGABYTE);
    }

    var small = new RequestMemory(budget, "alice");
    small.reserveBytes(5 * MEGABYTE, Priority.DOWNLOAD);

    assertThat(small.tryReserveAtLeast(MEGABYTE)).isTrue();
    assertThat(budget.getUsedByteCount()).isEqualTo(36 * MEGABYTE);
    assertThat(small.tryReserveAtLeast(10 * MEGABYTE)).isTrue();
  }

  @Test
  void letsOnlyASoleLargeWindowExceedTheShareOfLargeWindows() {
    var second = new RequestMemory(budget, "bob");
    try (var first = new RequestMemory(budget, "alice")) {
      assertThat(first.tryReserveAtLeast(MEGABYTE)).isTrue();
      assertThat(first.tryReserveAtLeast(30 * MEGABYTE)).isTrue();
      assertThat(first.tryReserveAtLeast(70 * MEGABYTE)).isTrue();
      assertThat(second.tryReserveAtLeast(2 * MEGABYTE)).isFalse();
    }

    second.reserveWithHeadroom(70 * MEGABYTE, 5 * MEGABYTE);

    assertThat(budget.getUsedByteCount()).isEqualTo(70 * MEGABYTE);
    second.close();
    assertThat(budget.getUsedByteCount()).isZero();
  }

  @Test
  void leavesMemoryToOtherUsersLargeSubscriptions() {
    for (int count = 0; count < 100; count++) {
      budget.getSubscriptionShare("alice").tryAcquireBytes(MEGABYTE, Priority.LIVE);
    }

    assertThat(budget.getSubscriptionShare("bob").tryAcquireBytes(10 * MEGABYTE, Priority.REQUEST))
        .isTrue();
  }

  @Test
  void stopsReadingABodyThatExceedsTheBudget() {
    var body = new ByteArrayInputStream(new byte[30 * MEGABYTE]);

    try (var memory = new RequestMemory(budget, "alice")) {
      assertThatThrownBy(() -> memory.readBody(body, Integer.MAX_VALUE, Priority.LIVE))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    }

    assertThat(body.available()).isGreaterThan(4 * MEGABYTE);
    assertThat(budget.getUsedByteCount()).isZero();
  }
}
