package io.fenceline.protocol.admin;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator's requests to coordinators. A request with a {@code fenceCommand} fails if that
 * does.
 */
public final class AdminProtocol {
  private AdminProtocol() {}

  /** Starts or cancels the draining of a node. */
  public record DrainNode(
      NodeId nodeId, boolean isDraining, @Nullable FencedCatalogCommand fenceCommand)
      implements CatalogRequest<Ack> {}

  /** Deletes a node from the node list. Its next heartbeat would register it again. */
  public record ForgetNode(NodeId nodeId, FencedCatalogCommand fenceCommand)
      implements CatalogRequest<Ack> {}

  /**
   * Makes a group log at {@code featureLevel} from now on. Fails unless that is the level of every
   * registered node, and all are up.
   */
  public record RaiseFeatureLevel(GroupId groupId, int featureLevel) implements GroupRequest<Ack> {}

  /** Asks a group's leader for the addresses that vote. */
  public record ListVoters(GroupId groupId) implements GroupRequest<List<Address>> {}

  /**
   * Makes a coordinator a voter of one group once it has caught up, or removes it.
   *
   * @param isSurvivor whether the forced recovery that adds it has compared its log
   */
  public record ChangeMembership(
      GroupId groupId,
      Address address,
      boolean isMember,
      boolean isSurvivor,
      @Nullable FencedCatalogCommand fenceCommand)
      implements GroupRequest<Ack> {
    @Override
    public Duration getTimeout() {
      return Duration.ofMinutes(10);
    }
  }

  /**
   * Asks any coordinator which groups have no leader. If {@code isConfirmed}, it also rebuilds them
   * from the reachable replicas, which can lose acknowledged entries.
   */
  public record RecoverQuorum(boolean isConfirmed) implements Request<List<GroupRecovery>> {
    /** Longer than an election, so that a working group is never taken for a lost one. */
    public static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    @Override
    public Duration getTimeout() {
      return Duration.ofMinutes(30);
    }
  }

  /** How one group is rebuilt: from the log of {@code source}, which ends at {@code lastIndex}. */
  public record GroupRecovery(
      GroupId groupId,
      Address source,
      long lastIndex,
      List<Address> keptMembers,
      List<Address> lostMembers) {}

  /** Makes the receiver a group's only member, and starts a new token epoch. */
  public record ResetGroup(GroupId groupId) implements Request<Ack> {}

  /**
   * Makes the leader write a checkpoint with every acknowledged entry. It deletes the idle ones.
   *
   * @param holdsBlobs makes stores keep the blobs that are retired afterwards, while this
   *     coordinator leads
   */
  public record ExportState(GroupId groupId, boolean holdsBlobs)
      implements GroupRequest<StateExport> {}

  /** Extends an export's hold on retired blobs. */
  public record RenewBlobHold(GroupId groupId, long exportId) implements Request<Ack> {
    public static final Duration DURATION = Duration.ofSeconds(30);
  }

  /**
   * A checkpoint on the coordinator at {@code address}, with the commands before {@code logEnd}.
   */
  public record StateExport(
      GroupId groupId, Address address, long exportId, List<String> fileNames, LogOffset logEnd) {}

  /**
   * Reads committed log entries from {@code fromIndex} on. Fails with {@code NOT_FOUND} if a
   * snapshot has replaced that entry.
   *
   * @param heldIndex stores keep the blobs that later entries retire, as for the export {@code
   *     holdId}
   */
  public record ReadLog(GroupId groupId, long fromIndex, long holdId, long heldIndex)
      implements GroupRequest<LogPage> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /**
   * Consecutive log entries.
   *
   * @param entries the data of each, which is empty if it has no command
   * @param isComplete whether they include every entry that was acknowledged before the request
   */
  public record LogPage(List<byte[]> entries, boolean isComplete) {}

  /** Reads the next bytes of a checkpoint's file. The reply is empty at the end of the file. */
  public record ReadExport(GroupId groupId, long exportId, String fileName, long offset)
      implements Request<Payload> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Deletes a checkpoint, and ends its hold. */
  public record DeleteExport(GroupId groupId, long exportId) implements Request<Ack> {}
}
