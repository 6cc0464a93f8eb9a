package io.fenceline.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.transport.ClusterSecret;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LogPolicyTest {
  private final Replica<CatalogEntry, CatalogMachine> replica =
      new Replica<>(
          new InMemoryKeyValueStore(),
          store ->
              new CatalogMachine(store, new ReceiptPolicy(new ClusterSecret("s".repeat(32)), 2)),
          TimeSource.SYSTEM);

  @Test
  void appliesLoggedLeaseDurationInsteadOfCompiledOne() {
    LogPolicy policy = createPolicy(FeatureLevel.CURRENT, Times.MINUTE);
    acquireLease("first", 0, policy);

    assertThatThrownBy(() -> acquireLease("second", Times.MINUTE - 1, policy))
        .hasMessageContaining("is leased to first");
    assertThat(acquireLease("second", Times.MINUTE, policy).fenceToken()).isEqualTo(2);
  }

  @Test
  void refusesCommandOfLaterFeatureLevel() {
    LogPolicy policy = createPolicy(FeatureLevel.CURRENT + 1, Times.MINUTE);

    assertThatThrownBy(() -> acquireLease("first", 0, policy))
        .hasMessageContaining("feature_level=" + policy.featureLevel());
  }

  private Lease acquireLease(String holder, long elapsedNanos, LogPolicy policy) {
    var command = new CatalogEntry.Command(new AcquireCatalogLease("import", new NodeId(holder)));
    byte[] entry = new LoggedCommand<>(new LogTime(elapsedNanos, 0, policy), command).encode();
    return (Lease)
        replica.applyEntry(LoggedCommand.decode(ByteBuffer.wrap(entry), CatalogEntry.class));
  }

  private static LogPolicy createPolicy(int featureLevel, long leaseNanos) {
    LogPolicy base = LogPolicy.CURRENT;
    return new LogPolicy(
        featureLevel, leaseNanos, base.recovery(), base.rollUps(), base.gate(), base.catalog());
  }
}
