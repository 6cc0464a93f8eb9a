package io.fenceline.coordinator.catalog;

import io.fenceline.core.NodeId;
import io.fenceline.core.Polymorphic;
import io.fenceline.rpc.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.lease.RenewLeases;

/** The commands in the catalog's log. */
@Polymorphic
public sealed interface CatalogEntry {
  /** A gateway's request. */
  record Command(CatalogCommand command) implements CatalogEntry {}

  /** A renewal of import and compaction leases. */
  record Renewal(RenewLeases request) implements CatalogEntry {}

  /** The start of a store. */
  record StoreStart(RaiseStoreEpoch request) implements CatalogEntry {}

  /** Only carries time, which advances live frontiers and expires leases. */
  record ClockTick() implements CatalogEntry {}

  /** Records a node's new process. */
  record RegisterNode(NodeInfo node) implements CatalogEntry {}

  /** Starts or cancels the draining of a node. */
  record SetDraining(NodeId nodeId, boolean isDraining) implements CatalogEntry {}

  /** Forgets a node. */
  record UnregisterNode(NodeId nodeId) implements CatalogEntry {}
}
