package io.fenceline.worker.session;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.ByteReservation;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves a commit's bytes in its owner's quota, at the gateway that rendezvous hashing selects
 * for that user. A commit does not wait for a gateway that is down. Thread-safe.
 */
record ByteQuotaClient(NodeContext context) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ByteQuotaClient.class);

  /** Calls {@code commit}, unless the quota has no room for {@code byteCount}. */
  void commitIfWithinQuota(Assignment assignment, long byteCount, Runnable commit) {
    var isAdmitted = new AtomicBoolean();
    try {
      commitWithinQuota(
          assignment,
          () -> byteCount,
          () -> {
            isAdmitted.set(true);
            commit.run();
            return Ack.INSTANCE;
          });
    } catch (FencelineException e) {
      if (isAdmitted.get() || e.getErrorCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
    }
  }

  /** Calls {@code commit}, or fails with {@code LIMIT_EXCEEDED}. */
  <R> R commitWithinQuota(Assignment assignment, LongSupplier countBytes, Supplier<R> commit) {
    String owner = assignment.run().owner();
    Optional<NodeInfo> gateway =
        assignment.run().hasByteQuota() ? Rendezvous.findGateway(context, owner) : Optional.empty();
    if (gateway.isEmpty()) {
      return commit.get();
    }
    long byteCount = countBytes.getAsLong();
    Address address = gateway.get().address();
    try {
      context
          .getTransport()
          .call(address, new ByteReservation.ReserveBytes(owner, assignment.lease(), byteCount));
    } catch (FencelineException e) {
      if (!e.getErrorCode().isRetryable()) {
        throw e;
      }
      LOGGER.warn(
          "A commit of {} bytes is not checked against the quota of {}: {}",
          byteCount,
          owner,
          e.getMessage());
      return commit.get();
    }
    try {
      return commit.get();
    } finally {
      // The lease's next reservation must not precede this release.
      context
          .getTransport()
          .send(address, new ByteReservation.ReleaseBytes(owner, assignment.lease()))
          .exceptionally(_ -> Ack.INSTANCE)
          .join();
    }
  }
}
