package io.fenceline.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.RunRequest;
import io.fenceline.transport.NestedReplies;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a request that its client has abandoned from overriding a later request.
 *
 * <p>Invariant: the connection is checked after the token's times are read. So a request that
 * begins after the disconnection has a greater start time, and its targets refuse this token,
 * however long this node pauses. Confined to the request's thread.
 */
public final class RequestFence {
  private static final ScopedValue<RequestFence> CURRENT = ScopedValue.newInstance();
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final long MAX_EARLY_TOKEN_AGE_NANOS =
      RequestToken.CONCURRENCY_INTERVAL_NANOS * 3 / 4;

  private final GroupClient groups;
  private final Runnable connectionCheck;
  private final long arrivalNanos;
  private RequestToken token;
  private final boolean isConnectionConfirmed;

  private RequestFence(
      GroupClient groups,
      Runnable connectionCheck,
      long arrivalNanos,
      RequestToken token,
      boolean isConnectionConfirmed) {
    this.groups = groups;
    this.connectionCheck = connectionCheck;
    this.arrivalNanos = arrivalNanos;
    this.token = token;
    this.isConnectionConfirmed = isConnectionConfirmed;
  }

  /**
   * Opens the fence of a request whose audit entry has been logged.
   *
   * @param connectionCheck throws if the client has disconnected
   * @param arrivalNanos the {@link System#nanoTime} at which the request reached this node
   */
  public static RequestFence openRecorded(
      GroupClient groups, Runnable connectionCheck, long arrivalNanos) {
    long logTime = groups.call(new CatalogQuery.GetLogTime());
    return new RequestFence(
        groups, connectionCheck, arrivalNanos, createToken(logTime, logTime, arrivalNanos), false);
  }

  /**
   * Opens the fence of a request without an audit entry, by one read. It checks the connection now,
   * and a later disconnection ends the request only if it is overtaken.
   *
   * @param targets the request fails at once if a later request has changed one of these
   */
  public static RequestFence openUnrecorded(
      GroupClient groups, Runnable connectionCheck, long arrivalNanos, List<String> targets) {
    ReadRequestFence.Reply reply = groups.call(new ReadRequestFence(targets));
    RequestToken token = createToken(reply, arrivalNanos);
    connectionCheck.run();
    try {
      token.checkNotOvertaken(reply.stamp());
    } catch (FencelineException e) {
      throw createTimeoutError(e);
    }
    return new RequestFence(groups, connectionCheck, arrivalNanos, token, true);
  }

  /**
   * As {@link #openUnrecorded(GroupClient, Runnable, long, List)}, but without a read if there are
   * no targets, or the request is too young to have been overtaken.
   *
   * @param earlyToken the result of {@link #createToken(ReadRequestFence.Reply, long)}
   */
  public static RequestFence openUnrecorded(
      GroupClient groups,
      Runnable connectionCheck,
      long arrivalNanos,
      List<String> targets,
      RequestToken earlyToken) {
    connectionCheck.run();
    return targets.isEmpty() || System.nanoTime() - arrivalNanos < MAX_EARLY_TOKEN_AGE_NANOS
        ? new RequestFence(groups, connectionCheck, arrivalNanos, earlyToken, true)
        : openUnrecorded(groups, connectionCheck, arrivalNanos, targets);
  }

  /** {@code reply} has just arrived, and was requested after {@code arrivalNanos}. */
  public static RequestToken createToken(ReadRequestFence.Reply reply, long arrivalNanos) {
    return createToken(reply.clockTime(), reply.logTime(), arrivalNanos);
  }

  /**
   * Moves the token's check time to {@code logTime}, which this node has read from the catalog, if
   * the client is still connected. The requests that began before it then cause no race.
   */
  public void advanceCheckTime(long logTime) {
    if (logTime > token.checkTime()) {
      try {
        connectionCheck.run();
        token = new RequestToken(token.startTime(), logTime, token.arrivalTime());
      } catch (FencelineException _) {
        // The earlier check time stays valid.
      }
    }
  }

  /** Returns a fence of the same request, for another thread. */
  public RequestFence createCopy() {
    return new RequestFence(groups, connectionCheck, arrivalNanos, token, isConnectionConfirmed);
  }

  /** Fences the commands that {@code action} sends on this thread through {@link #callGroup}. */
  public <R, X extends Throwable> R runAction(ScopedValue.CallableOp<R, X> action) throws X {
    return ScopedValue.where(CURRENT, this).call(action);
  }

  /**
   * Calls {@code action} outside this thread's fence, for writes that no request's order affects.
   */
  public static <R> R callUnfenced(Supplier<R> action) {
    return CURRENT.isBound()
        ? Futures.await(CompletableFuture.supplyAsync(action, Thread::startVirtualThread))
        : action.get();
  }

  /**
   * Returns the result of {@code query} if it precedes all that can overtake this thread's request.
   */
  public static <R> Optional<R> readBeforeLaterRequests(Supplier<Optional<R>> query) {
    if (!CURRENT.isBound()) {
      return Optional.empty();
    }
    Optional<R> result = query.get();
    long ageNanos = System.nanoTime() - CURRENT.get().arrivalNanos;
    return ageNanos < RequestToken.CONCURRENCY_INTERVAL_NANOS ? result : Optional.empty();
  }

  /** Calls a group, with the token of this thread's request if {@code request} needs one. */
  @SuppressWarnings("unchecked") // A FencedRunCommand has the reply type of each command it wraps.
  public static <R> R callGroup(GroupClient groups, GroupRequest<R> request) {
    if (!CURRENT.isBound()) {
      return groups.call(request);
    }
    RequestFence fence = CURRENT.get();
    return switch (request) {
      case CatalogCommand command when !FenceTargets.of(command).changed().isEmpty() ->
          NestedReplies.decodeReply(
              request, fence.sendCommand(token -> new FencedCatalogCommand(command, token)));
      case GateCommand.SubmitRun _,
          GateCommand.CancelRun _,
          GateCommand.StopStream _,
          GateCommand.RetryRun _ ->
          (R)
              fence.sendCommand(token ->
                  new GateCommand.FencedRunCommand(
                      ((RunRequest<?>) request).runId(), (GateCommand) request, token));
      default -> groups.call(request);
    };
  }

  /** Sends a command that carries the token, and renews the token after a race. */
  public <R> R sendCommand(Function<RequestToken, GroupRequest<R>> createCommand) {
    for (int attemptCount = 1; ; attemptCount++) {
      if (!isConnectionConfirmed || attemptCount > 1) {
        connectionCheck.run();
      }
      try {
        return groups.call(createCommand.apply(token));
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.OUT_OF_ORDER && e.getErrorCode() != ErrorCode.CANCELLED) {
          throw e;
        }
        if (e.getErrorCode() == ErrorCode.CANCELLED || attemptCount == MAX_ATTEMPT_COUNT) {
          // The outcome is unknown: the refused command can be a repeat of one whose reply was
          // lost.
          throw createTimeoutError(e);
        }
      }
      if (attemptCount > 1) {
        // The log time of an idle catalog can be before the start time of an unrecorded request.
        groups.call(new CatalogCommand.StampTargets(List.of()));
      }
      token = readRenewedToken();
    }
  }

  private RequestToken readRenewedToken() {
    return new RequestToken(
        token.startTime(), groups.call(new CatalogQuery.GetLogTime()), token.arrivalTime());
  }

  private static RequestToken createToken(long startTime, long checkTime, long arrivalNanos) {
    return new RequestToken(startTime, checkTime, startTime - (System.nanoTime() - arrivalNanos));
  }

  /** Tells whether {@code failure} refused a command because a later request had overtaken it. */
  public static boolean isOvertaken(FencelineException failure) {
    return failure.getErrorCode() == ErrorCode.TIMEOUT
        && failure.getCause() instanceof FencelineException refusal
        && refusal.getErrorCode() == ErrorCode.CANCELLED;
  }

  /** The clients repeat a request after this error. */
  private static FencelineException createTimeoutError(FencelineException refusal) {
    return new FencelineException(ErrorCode.TIMEOUT, refusal.getMessage(), refusal);
  }
}
