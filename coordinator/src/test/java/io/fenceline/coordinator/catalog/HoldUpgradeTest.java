package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.DATASET;
import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays holds under the policy of release 0.5.0, and then applies entries of this release. */
class HoldUpgradeTest {
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private CatalogMachine machine = createMachine();
  private LogPolicy policy =
      new LogPolicy(
          FeatureLevel.RELEASE_0_5,
          LogPolicy.CURRENT.leaseNanos(),
          LogPolicy.CURRENT.recovery(),
          LogPolicy.RELEASE_0_3.rollUps(),
          LogPolicy.CURRENT.gate(),
          LogPolicy.CURRENT.catalog());
  private long now = 1_000;

  @BeforeEach
  void importHistory() {
    call(CatalogFixture.createImport(acquireLease(), "history", 100, false));
  }

  @Test
  void onlyTheReleaseOfTheNewestHoldStopsTheFrontier() {
    LiveHold first = holdDataset();
    LiveHold second = holdDataset();

    releaseDataset(first);
    assertThat(getDataset().isLive()).isTrue();
    releaseDataset(second);

    assertThat(getDataset().isLive()).isFalse();
    assertThat(getDataset().frontier()).isGreaterThan(second.holdTime());
    assertThat(holdDataset().historyFrontier()).isEqualTo(100);
  }

  @Test
  void heldDatasetIsOpenAndSealedUpToItsHistory() {
    holdDataset();
    DatasetInfo before = getDataset();
    var statedRead = new ReadManifest(before.toStatedView().datasetId(), 0, 0, false, 0);
    assertRejected(
        ErrorCode.UNAVAILABLE, () -> new ManifestReplies().readManifest(machine, statedRead));

    upgradeCatalog();

    assertThat(getDataset().isLive()).isTrue();
    assertThat(getDataset().datasetId()).isEqualTo(before.datasetId());
    assertThat(getDataset().statistics().hasDeferredRows()).isTrue();
    assertThat(new ManifestReplies().readManifest(machine, statedRead).dataset().frontier())
        .isEqualTo(100);
    assertRejected(ErrorCode.BEHIND_FRONTIER, () -> importLateFile(100));
    importLateFile(101);
    assertRejected(ErrorCode.INVALID_ARGUMENT, this::holdDataset);
  }

  @Test
  void releasedDatasetIsClosedWithBothFrontiers() {
    releaseDataset(holdDataset());
    long frontier = getDataset().frontier();

    upgradeCatalog();

    assertClosedAt(frontier, 100);
  }

  @Test
  void datasetThatWasSealedBeyondItsHoldHasOneFrontier() {
    releaseDataset(holdDataset());
    long frontier = now;
    call(new CatalogCommand.SealSnapshot(List.of(DATASET), ++frontier));

    upgradeCatalog();

    assertClosedAt(frontier, frontier);
    assertThat(call(new CatalogQuery.GetSnapshot(null)).datasets()).containsExactly(getDataset());
  }

  @Test
  void datasetThatAProducerOpenedDuringAHoldStaysFed() {
    LiveHold hold = holdDataset();
    call(new CatalogCommand.OpenProducer(DATASET, CatalogFixture.SCHEMA, "feed", "session", false));
    releaseDataset(hold);

    upgradeCatalog();

    assertThat(getDataset().isLive()).isTrue();
    assertThat(getDataset().stampsImports()).isFalse();
    call(new CatalogCommand.OpenProducer(DATASET, CatalogFixture.SCHEMA, "feed", "session", true));
  }

  @Test
  void undoneRevertRestoresTheFrontiersOfAHeldSnapshot() {
    Snapshot before = sealDataset();
    LiveHold hold = holdDataset();
    Snapshot held = sealDataset();
    releaseDataset(hold);
    revertDataset(before);

    upgradeCatalog();
    assertClosedAt(100, 100);
    revertDataset(held);

    assertClosedAt(held.datasets().getFirst().frontier(), 100);
  }

  @Test
  void revertEndsAnOpeningThatFollowedAHeldSnapshot() {
    holdDataset();
    Snapshot held = sealDataset();
    call(new CatalogCommand.OpenDataset(DATASET));
    Snapshot opened = sealDataset();

    upgradeCatalog();
    revertDataset(held);

    assertClosedAt(held.datasets().getFirst().frontier(), 100);
    revertDataset(opened);
    assertThat(getDataset().isLive()).isTrue();
  }

  private void assertClosedAt(long frontier, long statedFrontier) {
    assertThat(getDataset().isLive()).isFalse();
    assertThat(getDataset().frontier()).isEqualTo(frontier);
    assertThat(getDataset().getStatedFrontier()).isEqualTo(statedFrontier);
  }

  private CatalogMachine createMachine() {
    return new CatalogMachine(store, new ReceiptPolicy(CatalogFixture.SECRET, 1));
  }

  private void upgradeCatalog() {
    policy = LogPolicy.CURRENT;
    applyEntry(new CatalogEntry.ClockTick());
  }

  private LiveHold holdDataset() {
    call(new CatalogCommand.HoldLive(DATASET));
    return call(new CatalogQuery.ListLiveHolds()).getFirst();
  }

  private void releaseDataset(LiveHold hold) {
    call(new CatalogCommand.ReleaseLive(DATASET, hold.holdTime()));
  }

  private void importLateFile(long knownTime) {
    call(CatalogFixture.createLateImport(acquireLease(), "late", knownTime));
  }

  private Snapshot sealDataset() {
    return call(new CatalogCommand.SealSnapshot(List.of(DATASET), null));
  }

  private void revertDataset(Snapshot target) {
    call(
        new CatalogCommand.RevertDataset(
            acquireLease(), DATASET, target.snapshotId(), 0, List.of(), "revert " + now));
  }

  private DatasetInfo getDataset() {
    return call(new CatalogQuery.GetDataset(DATASET));
  }

  private Lease acquireLease() {
    return call(new CatalogCommand.AcquireCatalogLease("import/" + now, new NodeId("gateway")));
  }

  @SuppressWarnings("unchecked") // The machine answers each request with its declared type.
  private <R> R call(CatalogRequest<R> request) {
    return (R)
        (request instanceof CatalogQuery query
            ? machine.executeQuery(query)
            : applyEntry(new CatalogEntry.Command((CatalogCommand) request)));
  }

  /** Each entry is followed by a restart. */
  private Object applyEntry(CatalogEntry entry) {
    Object result = machine.applyCommand(entry, new LogTime(0, ++now, policy));
    machine.flushState();
    machine = createMachine();
    return result;
  }
}
