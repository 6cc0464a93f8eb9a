package io.fenceline.coordinator.catalog;

import static io.fenceline.protocol.catalog.DatasetInfo.NO_FRONTIER;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogQuery.GetRevertedGenerations;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.catalog.RevertedGenerations.Entry;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RevertedGenerationsTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final Snapshot first = importAndSeal(100);
  private final Snapshot second = importAndSeal(200);
  private final ContentHash originalId = catalog.getDataset().datasetId();

  @Test
  void generationRetainsTheFrontierOfTheTarget() {
    assertThat(readFrontiers()).isEmpty();

    catalog.revertDataset(first);

    assertThat(readFrontiers()).isEqualTo(Map.of(originalId, 100L));
  }

  @Test
  void undoneRevertRestoresItsTargetAndDropsItsOwnGeneration() {
    catalog.revertDataset(first);
    ContentHash revertedId = catalog.getDataset().datasetId();

    catalog.revertDataset(second);

    assertThat(readFrontiers()).isEqualTo(Map.of(revertedId, NO_FRONTIER));
  }

  @Test
  void laterRevertKeepsTheLimitOfAnEarlierOne() {
    catalog.revertDataset(first);
    ContentHash revertedId = catalog.getDataset().datasetId();
    Snapshot third = importAndSeal(300);
    importAndSeal(400);

    catalog.revertDataset(third);

    assertThat(readFrontiers()).isEqualTo(Map.of(originalId, 100L, revertedId, 300L));
  }

  @Test
  void revertToEmptyRetainsNothing() {
    catalog.revertDataset(null);

    assertThat(readFrontiers()).isEqualTo(Map.of(originalId, NO_FRONTIER));
  }

  @Test
  void listsEntriesOnlyAfterTheKnownVersion() {
    catalog.revertDataset(first);
    long version = catalog.call(new GetRevertedGenerations(0)).version();
    assertThat(catalog.call(new GetRevertedGenerations(version)).entries()).isEmpty();

    catalog.revertDataset(null);

    RevertedGenerations generations = catalog.call(new GetRevertedGenerations(version));
    assertThat(generations.version()).isGreaterThan(version);
    assertThat(generations.entries()).hasSize(2);
  }

  @Test
  void findsTheTargetThatAnEarlierReleaseDidNotRecord() {
    revertAsLegacyRelease(first);

    assertThat(readFrontiers()).isEqualTo(Map.of(originalId, 100L));
  }

  @Test
  void countsLegacyRowsThatReturnWhenALegacyRevertIsUndone() {
    long legacyRowCount = catalog.getDataset().statistics().rowCount();
    revertAsLegacyRelease(first);
    Snapshot afterUpgrade = importAndSeal(300);
    assertThat(countRestoredLegacyRows()).isZero();

    catalog.revertDataset(second);
    Snapshot extended = importAndSeal(400);
    assertThat(countRestoredLegacyRows()).isEqualTo(legacyRowCount);

    catalog.revertDataset(afterUpgrade);
    assertThat(countRestoredLegacyRows()).isZero();

    catalog.revertDataset(extended);
    assertThat(countRestoredLegacyRows()).isEqualTo(legacyRowCount);

    catalog.revertDataset(null);
    importAndSeal(500);
    assertThat(countRestoredLegacyRows()).isZero();
  }

  @Test
  void countsNoLegacyRowsWhenALaterRevertIsUndone() {
    catalog.revertDataset(first);
    catalog.revertDataset(second);

    assertThat(countRestoredLegacyRows()).isZero();
  }

  private void revertAsLegacyRelease(Snapshot target) {
    var revert = new CatalogEntry.Command(catalog.createRevert(target));
    long now = catalog.call(new CatalogQuery.GetLogTime());
    catalog.group.readLocal((machine, _) ->
        machine.applyCommand(revert, new LogTime(0, now + 1, LogPolicy.RELEASE_0_3)));
  }

  private long countRestoredLegacyRows() {
    return catalog.call(new CatalogQuery.CountRestoredLegacyRows(catalog.getDataset().datasetId()));
  }

  private Snapshot importAndSeal(long knownTime) {
    catalog.importFile("file " + knownTime, knownTime);
    return catalog.sealSnapshot();
  }

  private Map<ContentHash, Long> readFrontiers() {
    return catalog.call(new GetRevertedGenerations(0)).entries().stream()
        .collect(Collectors.toMap(Entry::datasetId, Entry::retainedFrontier));
  }
}
