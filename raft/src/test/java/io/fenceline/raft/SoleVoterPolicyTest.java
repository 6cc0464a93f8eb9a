package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.raft.storage.LogDatabase;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterIdentity;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators are numbered by their ports. Coordinator 1 is the sole voter. */
class SoleVoterPolicyTest {
  private static final ClusterIdentity INITIAL = ClusterIdentity.INITIAL;
  private static final ClusterIdentity RENEWED = INITIAL.createSuccessor();

  private LogDatabase database;

  @BeforeEach
  void openDatabase(@TempDir Path directory) {
    database = new LogDatabase(new RaftDirectory(directory).getLogDirectory(), false);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void awaitsEveryConfiguredCoordinator() {
    SoleVoterPolicy policy = startCoordinator(INITIAL, 1, 2, 3);

    assertThat(policy.listAwaitedPeers(createReplicas(1, 2))).isEqualTo(listAddresses(3));
    assertThat(policy.listAwaitedPeers(createReplicas(1, 2, 3))).isEmpty();
  }

  @Test
  void growsOnlyUnderAnIdentityWithWhichItNeverStartedAlone() {
    startCoordinator(INITIAL, 1, 2, 3).resetWitnesses();
    startCoordinator(INITIAL, 1);

    assertGrowthIsRefused(startCoordinator(INITIAL, 1, 2, 3), 2, false);
    assertGrowthIsRefused(startCoordinator(INITIAL, 1, 2, 3), 2, true);
    startCoordinator(RENEWED, 1, 2, 3).checkGrowth(listAddresses(1, 2), false);
  }

  @Test
  void growsOnlyByACoordinatorThatEveryStartAwaited() {
    startCoordinator(RENEWED, 1, 2, 3);

    SoleVoterPolicy policy = startCoordinator(RENEWED, 1, 3, 4);

    assertGrowthIsRefused(policy, 2, false);
    assertGrowthIsRefused(policy, 4, false);
    policy.checkGrowth(listAddresses(1, 3), false);
    policy.checkGrowth(listAddresses(1, 4), true);
  }

  @Test
  void soleVoterOfAnEarlierReleaseHasNoWitnesses() {
    SoleVoterPolicy policy = startCoordinator(INITIAL, 1, 2, 3);
    assertGrowthIsRefused(policy, 2, false);

    policy.resetWitnesses();

    startCoordinator(INITIAL, 1, 2, 3).checkGrowth(listAddresses(1, 2), false);
  }

  @Test
  void refusesConfigurationFromBeforeARenewal() {
    startCoordinator(RENEWED, 1, 2, 3);

    assertThatThrownBy(() -> startCoordinator(INITIAL, 1)).hasMessageContaining("later identity");
  }

  private static void assertGrowthIsRefused(
      SoleVoterPolicy policy, int port, boolean areWitnessesLost) {
    assertThatThrownBy(() -> policy.checkGrowth(listAddresses(1, port), areWitnessesLost))
        .hasMessageContaining("renew-identity");
  }

  private SoleVoterPolicy startCoordinator(ClusterIdentity identity, int... configuredPorts) {
    List<ClusterConfig.Coordinator> coordinators =
        listAddresses(configuredPorts).stream()
            .map(
                address -> new ClusterConfig.Coordinator(new NodeId("c" + address.port()), address))
            .toList();
    var config =
        new ClusterConfig(ClusterConfig.FORMAT_VERSION, coordinators, 1, 1, identity.text());
    return new SoleVoterPolicy(database, config, listAddresses(1).getFirst());
  }

  private static List<ReplicaState> createReplicas(int... ports) {
    return listAddresses(ports).stream()
        .map(address ->
            new ReplicaState(
                address,
                VoteGate.Phase.CLOSED,
                1,
                new LogPosition(1, 10),
                listAddresses(1),
                false,
                false,
                0))
        .toList();
  }

  private static List<Address> listAddresses(int... ports) {
    return IntStream.of(ports).mapToObj(port -> new Address("host", port)).toList();
  }
}
