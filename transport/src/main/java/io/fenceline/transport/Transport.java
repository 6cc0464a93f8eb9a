package io.fenceline.transport;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Sends requests to other nodes. Thread-safe.
 *
 * <p>Requests that one thread sends to one address arrive in order, bulk and live requests aside. A
 * request is sent at most once. It fails with the server's {@link FencelineException}, with {@code
 * UNAVAILABLE} if it was never sent, or with {@code TIMEOUT} if its outcome is unknown.
 */
public interface Transport {
  /** Never blocks. The future completes on an I/O thread, so its callbacks must not block. */
  <R> CompletableFuture<R> send(Address address, Request<R> request);

  /**
   * Returns false if the node refused the last connection or is late with a ping. Never blocks. The
   * answer is a hint for choosing among replicas.
   */
  boolean isResponsive(Address address);

  /** Negates {@link #isResponsive}, but need not ping a node merely because it has been idle. */
  default boolean isSuspected(Address address) {
    return !isResponsive(address);
  }

  /** Fails the pending calls to {@code address} that match {@code filter} with {@code TIMEOUT}. */
  default void abandonCalls(Address address, Predicate<Request<?>> filter) {}

  default <R> R call(Address address, Request<R> request) {
    return Futures.await(send(address, request));
  }
}
