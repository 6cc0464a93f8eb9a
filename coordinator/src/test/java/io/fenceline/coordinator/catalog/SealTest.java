package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import org.junit.jupiter.api.Test;

class SealTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void defaultFrontierStopsAtThePresent() {
    catalog.importFile("future", catalog.clock.getWallNanos() + Times.DAY);

    Snapshot snapshot = catalog.sealSnapshot();

    assertThat(snapshot.datasets().getFirst().frontier()).isEqualTo(snapshot.sealTime());
  }

  @Test
  void listsTheNewestSealBesideTheCurrentState() {
    catalog.importFile("first", 100);
    assertThat(getSeal().sealed()).isNull();
    catalog.sealSnapshot();
    catalog.importFile("second", 200);
    Snapshot newest = catalog.sealSnapshot();
    catalog.importFile("third", 300);

    DatasetSeal seal = getSeal();

    assertThat(seal.snapshotId()).isEqualTo(newest.snapshotId());
    assertThat(seal.sealed().frontier()).isEqualTo(200);
    assertThat(seal.current().statistics().maxKnownTime()).isEqualTo(300);
  }

  private DatasetSeal getSeal() {
    return catalog.call(new CatalogQuery.ListSeals()).getFirst();
  }
}
