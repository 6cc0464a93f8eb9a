package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery.HasRecordIds;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordIdTrackingTest {
  private CatalogMachine machine;
  private final Replica<CatalogEntry, CatalogMachine> replica =
      new Replica<>(
          new InMemoryKeyValueStore(),
          store -> {
            machine = new CatalogMachine(store, new ReceiptPolicy(CatalogFixture.SECRET, 1));
            return machine;
          },
          TimeSource.SYSTEM);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assumesRecordIdsOnlyInRowsOfEarlierReleases(boolean isUpgraded) {
    importFile("first", isUpgraded ? LogPolicy.RELEASE_0_3 : LogPolicy.CURRENT);
    importFile("second", LogPolicy.CURRENT);

    assertThat(machine.executeQuery(new HasRecordIds(CatalogFixture.DATASET)))
        .isEqualTo(isUpgraded);
  }

  private void importFile(String name, LogPolicy policy) {
    var lease =
        (Lease)
            applyCommand(
                new CatalogCommand.AcquireCatalogLease("import/" + name, new NodeId("gateway")),
                policy);
    applyCommand(CatalogFixture.createImport(lease, name, 1, false), policy);
  }

  private Object applyCommand(CatalogCommand command, LogPolicy policy) {
    byte[] entry =
        new LoggedCommand<>(new LogTime(0, 0, policy), new CatalogEntry.Command(command)).encode();
    return replica.applyEntry(LoggedCommand.decode(ByteBuffer.wrap(entry), CatalogEntry.class));
  }
}
