package io.fenceline.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to the leaders of Raft groups, across elections and broken links. Thread-safe. */
public final class GroupClient {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 500;

  private static final long MAX_IDLE_BACKOFF_MILLIS = 1_000;

  private record Attempt<R>(Address leader, CompletableFuture<R> reply) {}

  private final LeaderLocator leaderLocator;
  private volatile BooleanSupplier isIdle = () -> false;

  public GroupClient(Transport transport, ClusterConfig config) {
    leaderLocator = new LeaderLocator(transport, config);
  }

  /** Calls with a retry timeout of 15 seconds. */
  public <R> R call(GroupRequest<R> request) {
    return call(request, DEFAULT_RETRY_TIMEOUT);
  }

  /**
   * Blocks until the leader answers. Retries stop {@code retryTimeout} after the first failure,
   * with {@code TIMEOUT} if an attempt's outcome is unknown and otherwise with {@code UNAVAILABLE}
   * or {@code OVERLOADED}.
   */
  public <R> R call(GroupRequest<R> request, Duration retryTimeout) {
    return repeatUntilAnswered(request, retryTimeout, null);
  }

  /**
   * As {@link #call(GroupRequest)}, without blocking. Only retries take a thread. The future can
   * complete on an I/O thread, so its callbacks must not block.
   */
  public <R> CompletableFuture<R> send(GroupRequest<R> request) {
    Address leader = leaderLocator.findLeader(request.groupId()).orElse(null);
    if (leader == null) {
      return CompletableFuture.supplyAsync(() -> call(request), Thread::startVirtualThread);
    }
    var attempt = new Attempt<>(leader, leaderLocator.sendToLeader(leader, request));
    return attempt
        .reply()
        .exceptionallyCompose(failure ->
            isTransient(FencelineException.from(failure).getErrorCode())
                ? CompletableFuture.supplyAsync(
                    () -> repeatUntilAnswered(request, DEFAULT_RETRY_TIMEOUT, attempt),
                    Thread::startVirtualThread)
                : attempt.reply());
  }

  private <R> R repeatUntilAnswered(
      GroupRequest<R> request, Duration retryTimeout, @Nullable Attempt<R> firstAttempt) {
    long firstFailureNanos = 0;
    long retryNanos = 0;
    boolean isOutcomeUnknown = false;
    for (int attemptIndex = 0; ; attemptIndex++) {
      // The backoff adds at most an eighth to the length of an outage.
      Duration backoff =
          Duration.ofMillis(
              Math.clamp(
                  retryNanos / Times.MILLISECOND / 8, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS));
      Address leader = null;
      try {
        if (attemptIndex == 0 && firstAttempt != null) {
          leader = firstAttempt.leader();
          return Futures.await(firstAttempt.reply());
        }
        leader = leaderLocator.awaitLeader(request.groupId(), backoff);
        return Futures.await(leaderLocator.sendToLeader(leader, request));
      } catch (FencelineException e) {
        if (!isTransient(e.getErrorCode())) {
          throw e;
        }
        if (leader != null && e.getErrorCode() != ErrorCode.OVERLOADED) {
          leaderLocator.invalidateLeader(request.groupId(), leader);
        }
        isOutcomeUnknown |= e.getErrorCode() == ErrorCode.TIMEOUT;
        firstFailureNanos = attemptIndex == 0 ? System.nanoTime() : firstFailureNanos;
        retryNanos = System.nanoTime() - firstFailureNanos;
        if (retryNanos >= retryTimeout.toNanos()) {
          throw describeFailure(request, e, isOutcomeUnknown);
        }
      }
      if (isIdle.getAsBoolean()) {
        Futures.sleep(
            Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_IDLE_BACKOFF_MILLIS)));
      } else if (leader != null && attemptIndex > 0) {
        Futures.sleep(backoff);
      }
    }
  }

  /** Returns the configured coordinators and those learned since, including removed ones. */
  public List<Address> listCoordinatorAddresses() {
    return leaderLocator.listCoordinatorAddresses();
  }

  /** Says which coordinators a group without a leader needs. */
  public String describeOutage() {
    return leaderLocator.describeOutage();
  }

  /**
   * While {@code check} holds, nothing waits for this node, so it leaves a new leader to the others
   * at first. The check must not block.
   */
  public void setIdleCheck(BooleanSupplier check) {
    isIdle = check;
  }

  void addCoordinatorAddresses(List<Address> addresses) {
    leaderLocator.addCoordinatorAddresses(addresses);
  }

  /** Has the coordinators tell this node of their new leaderships. */
  void watchCoordinators(List<Address> addresses) {
    addresses.forEach(
        address -> leaderLocator.watchCoordinator(address, () -> !isIdle.getAsBoolean()));
  }

  private static boolean isTransient(ErrorCode errorCode) {
    return switch (errorCode) {
      case NOT_LEADER, UNAVAILABLE, TIMEOUT, OVERLOADED -> true;
      default -> false;
    };
  }

  private static FencelineException describeFailure(
      GroupRequest<?> request, FencelineException lastFailure, boolean isOutcomeUnknown) {
    ErrorCode knownCode =
        lastFailure.getErrorCode() == ErrorCode.OVERLOADED
            ? ErrorCode.OVERLOADED
            : ErrorCode.UNAVAILABLE;
    return new FencelineException(
        isOutcomeUnknown ? ErrorCode.TIMEOUT : knownCode,
        "%s failed: %s".formatted(request.getClass().getSimpleName(), lastFailure.getMessage()),
        lastFailure);
  }
}
