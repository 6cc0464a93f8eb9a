package io.fenceline.testing.simulation;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.SchedulerRequest.GetClusterLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries requests and replies, and delays, reorders, loses and duplicates them. */
final class Network {
  private static final long TIMEOUT_NANOS = Times.SECOND;
  private static final Duration DEFAULT_REQUEST_TIMEOUT = new GetClusterLoad().getTimeout();

  private final EventLoop loop;
  private final Violations violations;
  private final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  private double faultProbability;

  Network(EventLoop loop, Violations violations) {
    this.loop = loop;
    this.violations = violations;
  }

  void addCoordinator(SimulatedCoordinator coordinator) {
    coordinators.add(coordinator);
  }

  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Draws whether one fault of a message, or of the node that builds it, happens now. */
  boolean drawFault() {
    return loop.drawBoolean(faultProbability);
  }

  /** Calls a group with a request that it has no reason to reject. */
  <R> void callGroup(SimulatedProcess client, GroupRequest<R> request, Consumer<R> onReply) {
    callGroup(
        client,
        request,
        onReply,
        failure -> violations.add(Invariant.NO_UNEXPECTED_ERROR, "%s: %s", request, failure));
  }

  /**
   * Repeats {@code request} until a leader answers or rejects it, as the production client does.
   */
  @SuppressWarnings("unchecked")
  <R> void callGroup(
      SimulatedProcess client,
      GroupRequest<R> request,
      Consumer<R> onReply,
      Consumer<FencelineException> onRejection) {
    List<SimulatedCoordinator> leaders =
        coordinators.stream().filter(node -> node.believesItLeads(request.groupId())).toList();
    SimulatedCoordinator server = loop.drawElement(leaders.isEmpty() ? coordinators : leaders);
    long waitNanos = Math.max(0, request.getTimeout().minus(DEFAULT_REQUEST_TIMEOUT).toNanos());
    callProcess(
        client,
        server.process,
        Math.min(waitNanos, 2 * Times.SECOND),
        () -> (CompletableFuture<R>) server.handleRequest(request, client),
        onReply,
        failure -> {
          if (failure.getErrorCode().isRetryable()) {
            client.schedule(
                loop.drawDuration(100, 1_000),
                () -> callGroup(client, request, onReply, onRejection));
          } else {
            onRejection.accept(failure);
          }
        });
  }

  /**
   * Makes one attempt, which runs {@code handler} on the server at most twice, and one callback
   * once.
   */
  <R> void callProcess(
      SimulatedProcess client,
      SimulatedProcess server,
      long waitNanos,
      Supplier<CompletableFuture<R>> handler,
      Consumer<R> onReply,
      Consumer<FencelineException> onFailure) {
    long clientIncarnation = client.getIncarnation();
    var isFinished = new AtomicBoolean();
    Consumer<Runnable> finishCall =
        callback -> {
          if (!isFinished.getAndSet(true)) {
            callback.run();
          }
        };
    sendMessage(
        client,
        server,
        server.getIncarnation(),
        () ->
            invokeHandler(handler)
                .whenComplete((reply, failure) -> {
                  Runnable callback =
                      failure == null
                          ? () -> onReply.accept(reply)
                          : bindFailure(onFailure, failure);
                  sendMessage(server, client, clientIncarnation, () -> finishCall.accept(callback));
                }));
    client.schedule(
        TIMEOUT_NANOS + waitNanos,
        () -> finishCall.accept(() -> onFailure.accept(SimulatedGroup.UNKNOWN_OUTCOME)));
  }

  private Runnable bindFailure(Consumer<FencelineException> onFailure, Throwable cause) {
    FencelineException failure = FencelineException.from(cause);
    violations.check(
        failure.getErrorCode() != ErrorCode.INTERNAL, Invariant.NO_UNEXPECTED_ERROR, "%s", failure);
    return () -> onFailure.accept(failure);
  }

  private static <R> CompletableFuture<R> invokeHandler(Supplier<CompletableFuture<R>> handler) {
    try {
      return handler.get();
    } catch (FencelineException rejection) {
      return CompletableFuture.failedFuture(rejection);
    }
  }

  private void sendMessage(
      SimulatedProcess sender,
      SimulatedProcess receiver,
      long receiverIncarnation,
      Runnable delivery) {
    if (sender.isIsolated() || receiver.isIsolated() || drawFault()) {
      return;
    }
    receiver.scheduleFor(
        receiverIncarnation, loop.drawDuration(0.1, drawFault() ? 15_000 : 5), delivery);
    if (drawFault()) {
      receiver.scheduleFor(receiverIncarnation, loop.drawDuration(1, 15_000), delivery);
    }
  }
}
