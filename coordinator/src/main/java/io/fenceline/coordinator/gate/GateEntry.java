package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.core.Polymorphic;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.transport.codec.TypeTag;
import java.util.List;
import java.util.Objects;

/** One command in the log of a gate shard. */
@Polymorphic
public sealed interface GateEntry {
  /** A command from a gateway or a worker. */
  @TypeTag(1)
  record Command(GateCommand command) implements GateEntry {}

  /** A commit whose receipt signatures the leader has verified, and then removed. */
  @TypeTag(2)
  record VerifiedCommit(CommitOutput commit) implements GateEntry {}

  /** A worker's renewal of its leases. */
  @TypeTag(3)
  record Renewal(RenewLeases request) implements GateEntry {}

  /** A store's start. */
  @TypeTag(4)
  record StoreStart(RaiseStoreEpoch request) implements GateEntry {}

  /** An operator's consent to delete the blobs of lost tokens. */
  @TypeTag(111)
  record LostBlobDiscard() implements GateEntry {}

  /** The scheduler's decisions. */
  @TypeTag(5)
  record Dispatch(List<Grant> grants, List<Revocation> revocations, List<Long> releasedTokens)
      implements GateEntry {
    public Dispatch {
      releasedTokens = Objects.requireNonNullElse(releasedTokens, List.of());
    }
  }

  /** Adds to the history the tokens that failed a store's check, which is only a read. */
  @TypeTag(6)
  record StageRejections(List<Long> fenceTokens) implements GateEntry {}

  /** Only advances time, which expires leases and enforces recovery deadlines. */
  @TypeTag(7)
  record Tick() implements GateEntry {}

  /** A step of a move to the bucket. */
  @TypeTag(60)
  record Tier(TierCommand command) implements GateEntry {}
}
