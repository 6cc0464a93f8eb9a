package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class LiveHoldTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final String name = catalog.importFile("history", 100).name();

  private LiveHold holdDataset() {
    catalog.call(new CatalogCommand.HoldLive(name));
    return catalog.call(new CatalogQuery.ListLiveHolds()).getFirst();
  }

  private void releaseDataset(LiveHold hold) {
    catalog.call(new CatalogCommand.ReleaseLive(name, hold.holdTime()));
  }

  @Test
  void onlyTheReleaseOfTheNewestHoldStopsTheFrontier() {
    LiveHold first = holdDataset();
    LiveHold second = holdDataset();

    releaseDataset(first);
    assertThat(catalog.getDataset().isLive()).isTrue();
    releaseDataset(second);

    assertThat(catalog.getDataset().isLive()).isFalse();
    assertThat(catalog.getDataset().frontier()).isGreaterThan(second.holdTime());
    assertThat(holdDataset().historyFrontier()).isEqualTo(100);
  }

  @Test
  void datasetThatAProducerOpensDuringAHoldStaysLive() {
    LiveHold hold = holdDataset();
    catalog.openProducer("session", false);

    releaseDataset(hold);
    catalog.call(new CatalogCommand.HoldLive(name));

    assertThat(catalog.getDataset().isLive()).isTrue();
    assertThat(catalog.call(new CatalogQuery.ListLiveHolds())).isEmpty();
  }

  @Test
  void undoneRevertRestoresTheHoldOfItsSnapshot() {
    Snapshot before = catalog.sealSnapshot();
    LiveHold hold = holdDataset();
    Snapshot held = catalog.sealSnapshot();
    releaseDataset(hold);

    catalog.revertDataset(before);
    catalog.revertDataset(held);

    assertHoldEndedAt(held);
  }

  @Test
  void revertEndsAnOpeningThatFollowedAHeldSnapshot() {
    holdDataset();
    Snapshot held = catalog.sealSnapshot();
    catalog.call(new CatalogCommand.OpenDataset(name));
    Snapshot opened = catalog.sealSnapshot();

    catalog.revertDataset(held);
    assertHoldEndedAt(held);

    catalog.revertDataset(opened);
    assertThat(catalog.getDataset().isLive()).isTrue();
    assertThat(catalog.call(new CatalogQuery.ListLiveHolds())).isEmpty();
  }

  @Test
  void revertToAHeldSnapshotRestoresItsFrontier() {
    LiveHold hold = holdDataset();
    Snapshot held = catalog.sealSnapshot();
    releaseDataset(hold);

    catalog.revertDataset(held);

    assertHoldEndedAt(held);
    assertThat(catalog.call(new CatalogQuery.GetSnapshot(null)).datasets())
        .containsExactly(catalog.getDataset());
  }

  @Test
  void streamOfTheReplacedGenerationDoesNotMoveTheRevertedFrontier() {
    LiveHold hold = holdDataset();
    Snapshot held = catalog.sealSnapshot();
    catalog.revertDataset(held);

    holdDataset();
    releaseDataset(hold);

    assertHoldEndedAt(held);
  }

  /** The remaining hold still defers the rows that streams had passed in {@code snapshot}. */
  private void assertHoldEndedAt(Snapshot snapshot) {
    long frontier = snapshot.datasets().getFirst().frontier();
    assertThat(catalog.getDataset().isLive()).isFalse();
    assertThat(catalog.getDataset().frontier()).isEqualTo(frontier);
    assertThat(catalog.call(new CatalogQuery.ListLiveHolds()))
        .containsExactly(new LiveHold(name, 100, null, frontier));
  }

  @Test
  void releaseAfterARevertLeavesTheRevertedFrontier() {
    LiveHold hold = holdDataset();
    catalog.call(
        new CatalogCommand.RevertDataset(catalog.acquireLease(), name, null, 0, List.of(), "key"));

    releaseDataset(hold);

    assertThat(catalog.getDataset().frontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }
}
