package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.Polymorphic;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.transport.codec.TypeTag;

/** The commands in the catalog's log. */
@Polymorphic
public sealed interface CatalogEntry {
  /** A gateway's request. */
  @TypeTag(1)
  record Command(CatalogCommand command) implements CatalogEntry {}

  /** A gateway's request that must not override a later request of a user. */
  @TypeTag(20)
  record FencedCommand(CatalogCommand command, RequestToken token) implements CatalogEntry {}

  /** A renewal of import and compaction leases. */
  @TypeTag(2)
  record Renewal(RenewLeases request) implements CatalogEntry {}

  /** The start of a store. */
  @TypeTag(3)
  record StoreStart(RaiseStoreEpoch request) implements CatalogEntry {}

  /** An operator's consent to delete the blobs of lost tokens. */
  @TypeTag(111)
  record LostBlobDiscard() implements CatalogEntry {}

  /** Only carries time, which advances live frontiers and expires leases. */
  @TypeTag(4)
  record ClockTick() implements CatalogEntry {}

  /** Records a node's new process. */
  @TypeTag(5)
  record RegisterNode(NodeInfo node) implements CatalogEntry {}

  /** Starts or cancels the draining of a node. */
  @TypeTag(6)
  record SetDraining(NodeId nodeId, boolean isDraining) implements CatalogEntry {}

  /** Forgets a node. */
  @TypeTag(7)
  record UnregisterNode(NodeId nodeId) implements CatalogEntry {}

  /** A step of a move to the bucket. */
  @TypeTag(60)
  record Tier(TierCommand command) implements CatalogEntry {}

  /** Moves the first segments of a generation's tail into pages. No reader sees a change. */
  @TypeTag(110)
  record PackSegments(ContentHash datasetId, int pageCount, int pageSegmentCount)
      implements CatalogEntry {}
}
