package io.fenceline.raft;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.raft.storage.LogDatabase;
import io.fenceline.raft.storage.StoredWitnesses;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Keeps an image of a sole voter from serving the clients of a cluster that has grown since.
 *
 * <p>A sole voter leads only after it has heard every coordinator of {@code cluster.json}, and
 * grows only by a <em>witness</em>: a coordinator that each of its starts under the current {@link
 * ClusterIdentity} has awaited.
 *
 * <p>Invariant: an image either has an earlier identity than the grown cluster, or awaits a
 * coordinator whose log has the growth. Thread-safe.
 */
final class SoleVoterPolicy {
  private final LogDatabase database;
  private final String identity;
  private final List<Address> configuredPeers;
  private StoredWitnesses witnesses;

  /** Records this start, which must precede the first election. */
  SoleVoterPolicy(LogDatabase database, ClusterConfig config, Address ownAddress) {
    this.database = database;
    identity = config.getClusterIdentity().text();
    configuredPeers =
        config.coordinators().stream()
            .map(ClusterConfig.Coordinator::address)
            .filter(address -> !address.equals(ownAddress))
            .toList();
    witnesses = StoredWitnesses.read(database);
    if (config.getClusterIdentity().precedes(new ClusterIdentity(witnesses.identity()))) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "cluster.json has identity='%s', but this coordinator has run with the later identity='%s'. Copy the current file from another host"
              .formatted(identity, witnesses.identity()));
    }
    storeWitnesses(
        witnesses.identity().equals(identity)
            ? configuredPeers.stream().filter(witnesses.addresses()::contains).toList()
            : configuredPeers);
  }

  boolean hasConfiguredPeers() {
    return !configuredPeers.isEmpty();
  }

  /** Returns the configured coordinators that must report before a sole voter may lead. */
  List<Address> listAwaitedPeers(List<ReplicaState> replicas) {
    ReplicaState newest = ReplicaState.findNewest(replicas);
    if (newest.members().size() != 1 || newest.phase() == VoteGate.Phase.OPEN) {
      return List.of();
    }
    List<Address> silentPeers = new ArrayList<>(configuredPeers);
    replicas.forEach(replica -> silentPeers.remove(replica.address()));
    return silentPeers;
  }

  /** Call it while this coordinator is the sole voter of no group. */
  synchronized void resetWitnesses() {
    storeWitnesses(configuredPeers);
  }

  /**
   * Fails unless a sole voter may change its group's voters to {@code members}.
   *
   * @param areWitnessesLost whether a forced recovery has dropped the witnesses, so that an image
   *     awaits them without end
   */
  synchronized void checkGrowth(Collection<Address> members, boolean areWitnessesLost) {
    List<Address> addresses = witnesses.addresses();
    if (addresses.isEmpty() || (!areWitnessesLost && Collections.disjoint(addresses, members))) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "An old image of the sole voter could lead without the new coordinator. "
              + (addresses.isEmpty() ? "" : "Add one of %s first. Otherwise: ".formatted(addresses))
              + "Stop all nodes, list the coordinators in cluster.json, and run `cluster renew-identity`");
    }
  }

  private void storeWitnesses(List<Address> addresses) {
    var updated = new StoredWitnesses(identity, addresses);
    if (!updated.equals(witnesses)) {
      updated.write(database);
      witnesses = updated;
    }
  }
}
