package io.fenceline.cluster.lease;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a node's leases in the background, with one message for each group.
 *
 * <p>A lease is reported lost only when its group says so. Safety does not depend on the report:
 * the group checks the token of every write. Thread-safe.
 */
public final class LeaseKeeper implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseKeeper.class);
  private static final Duration RENEWAL_INTERVAL = Lease.DURATION.dividedBy(5);

  /** Stops the renewal of one lease, without releasing it in its group. */
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  private record BatchKey(GroupId groupId, NodeId holder) {}

  private final Function<RenewLeases, CompletableFuture<RenewLeases.Reply>> sender;
  private final Map<Lease, Runnable> lossCallbacks = new ConcurrentHashMap<>();
  private final PeriodicTask renewals;

  public LeaseKeeper(GroupClient groupClient) {
    this(groupClient::send);
  }

  public LeaseKeeper(Function<RenewLeases, CompletableFuture<RenewLeases.Reply>> sender) {
    this.sender = sender;
    renewals = PeriodicTask.start("lease-renewal", RENEWAL_INTERVAL, () -> renewLeases(_ -> true));
  }

  /** Starts renewing {@code lease}. {@code onLost} runs at most once, and must not block. */
  public Registration keepLease(Lease lease, Runnable onLost) {
    lossCallbacks.put(lease, onLost);
    return () -> lossCallbacks.remove(lease);
  }

  /** Renews the leases that match {@code filter} now, without waiting for the replies. */
  public void renewLeases(Predicate<Lease> filter) {
    lossCallbacks.keySet().stream()
        .filter(filter)
        .collect(Collectors.groupingBy(lease -> new BatchKey(lease.groupId(), lease.holder())))
        .forEach(this::sendRenewal);
  }

  @Override
  public void close() {
    renewals.close();
  }

  private void sendRenewal(BatchKey key, List<Lease> leases) {
    List<Long> fenceTokens = leases.stream().map(Lease::fenceToken).toList();
    sender
        .apply(new RenewLeases(key.groupId(), key.holder(), fenceTokens))
        .thenAccept(reply -> reportLosses(leases, Set.copyOf(reply.lostTokens())))
        .exceptionally(failure -> {
          String message = FencelineException.from(failure).getMessage();
          LOGGER.warn("Lease renewal in {} failed: {}", key.groupId(), message);
          return null;
        });
  }

  private void reportLosses(List<Lease> leases, Set<Long> lostTokens) {
    for (Lease lease : leases) {
      Runnable onLost =
          lostTokens.contains(lease.fenceToken()) ? lossCallbacks.remove(lease) : null;
      if (onLost != null) {
        onLost.run();
      }
    }
  }
}
