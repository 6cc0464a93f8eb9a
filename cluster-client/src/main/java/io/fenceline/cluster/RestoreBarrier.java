package io.fenceline.cluster;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.transport.Address;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells whether a restore has yet to write its blobs. A restore begins before any node runs, so the
 * barrier never closes again. Not thread-safe.
 */
public final class RestoreBarrier {
  /** Is 1 on a coordinator whose data directory an unfinished restore has created. */
  public static final String METRIC = "is_restoring";

  private final NodeContext context;
  private final Set<Address> restoringAddresses = new HashSet<>();
  private boolean isOpen;

  public RestoreBarrier(NodeContext context) {
    this.context = context;
  }

  /**
   * Asks the coordinators until it has returned true once. One that is down keeps its last answer.
   */
  public boolean isOpen() {
    if (!isOpen) {
      // A restored group answers only once its seeded coordinator has started a token epoch.
      GroupHistory history =
          context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history();
      if (!history.firstTokens().isEmpty()) {
        context.getGroupClient().listCoordinatorAddresses().forEach(this::askCoordinator);
      }
      isOpen = restoringAddresses.isEmpty();
    }
    return isOpen;
  }

  private void askCoordinator(Address address) {
    boolean wasRestoring = restoringAddresses.remove(address);
    if (context
        .getTransport()
        .send(address, new GetMetrics())
        .thenApply(metrics -> metrics.getOrDefault(METRIC, 0L) == 1)
        .exceptionally(_ -> wasRestoring)
        .join()) {
      restoringAddresses.add(address);
    }
  }
}
