package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Futures;
import io.fenceline.core.RetryAfterException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PlanningQueueTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final PlanningQueue queue = new PlanningQueue(1, nowNanos::get);
  private final List<String> plannedUsers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  @AfterEach
  void releasePlanners() {
    release.complete(true);
  }

  @Test
  void userWhoHasSubmittedLeastGoesFirst() {
    startHolder("alice");
    CompletableFuture<?> heavy = startWaiter("alice");
    var _ = startWaiter("bob");

    release.complete(true);
    heavy.join();

    assertThat(plannedUsers).containsExactly("alice", "bob", "alice");
  }

  @Test
  void blockedPlannerLosesItsPermit() {
    startHolder("alice");
    var _ = startWaiter("bob");

    nowNanos.addAndGet(PlanningQueue.PERMIT_TIMEOUT_NANOS + 1);

    waitUntil(() -> plannedUsers.contains("bob"));
    assertThat(queue.getWaiterCount()).isZero();
  }

  @Test
  void failedPlannerReleasesItsPermit() {
    assertThatThrownBy(() -> queue.callWithPermit("alice", () -> Integer.parseInt("")))
        .isInstanceOf(NumberFormatException.class);

    assertThat(queue.callWithPermit("bob", () -> "planned")).isEqualTo("planned");
  }

  @Test
  void submissionThatOthersKeepOvertakingIsRefusedWithADelay() {
    startHolder("alice");
    CompletableFuture<?> heavy = startWaiter("alice");
    var _ = startWaiter("bob");

    nowNanos.addAndGet(PlanningQueue.WAIT_TIMEOUT_NANOS + 1);

    assertThatThrownBy(() -> Futures.await(heavy)).isInstanceOf(RetryAfterException.class);
    assertThat(queue.getWaiterCount()).isZero();
  }

  private void startHolder(String user) {
    var _ = startPlanner(user);
    waitUntil(() -> !plannedUsers.isEmpty());
  }

  private CompletableFuture<?> startWaiter(String user) {
    int waiterCount = queue.getWaiterCount();
    CompletableFuture<?> result = startPlanner(user);
    waitUntil(() -> queue.getWaiterCount() > waiterCount);
    return result;
  }

  private CompletableFuture<?> startPlanner(String user) {
    return CompletableFuture.supplyAsync(
        () -> queue.callWithPermit(user, () -> plannedUsers.add(user) && release.join()),
        Thread::startVirtualThread);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Futures.sleep(Duration.ofMillis(1));
    }
  }
}
