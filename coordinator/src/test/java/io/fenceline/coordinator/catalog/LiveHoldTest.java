package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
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
  void releaseAfterARevertLeavesTheRevertedFrontier() {
    LiveHold hold = holdDataset();
    catalog.call(
        new CatalogCommand.RevertDataset(catalog.acquireLease(), name, null, 0, List.of(), "key"));

    releaseDataset(hold);

    assertThat(catalog.getDataset().frontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }
}
