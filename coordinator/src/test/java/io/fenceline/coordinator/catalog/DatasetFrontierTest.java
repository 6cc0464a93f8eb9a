package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.DATASET;
import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The dataset starts with one file, which is known and sealed at the time 100. */
class DatasetFrontierTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @BeforeEach
  void sealHistory() {
    catalog.importFile("history", 100);
    catalog.sealSnapshot();
  }

  @Test
  void openDatasetStampsAnImportWithTheTimeOfItsCommit() {
    DatasetInfo opened = openDataset();

    DatasetInfo committed = catalog.importLateFile("late", 200);

    SegmentStatistics segment = getLastSegment();
    assertThat(segment.minKnownTime())
        .isEqualTo(committed.frontier())
        .isGreaterThan(opened.frontier());
    assertThat(segment.getStatedTimes()).isEqualTo(new LongRange(200, 200));
    assertThat(committed.datasetId()).isEqualTo(opened.datasetId());
    assertThat(committed.getStatedFrontier()).isEqualTo(100);
  }

  @Test
  void refusesARowBehindTheStatedFrontierAndOneThatAcceptsNoStamp() {
    openDataset();

    assertRejected(ErrorCode.BEHIND_FRONTIER, () -> catalog.importLateFile("sealed", 100));
    assertRejected(ErrorCode.BEHIND_FRONTIER, () -> catalog.importFile("unprepared", 200));
  }

  @Test
  void closedDatasetStampsAnImportJustAfterItsFrontier() {
    openDataset();
    DatasetInfo closed = closeDataset();

    DatasetInfo committed = catalog.importLateFile("late", 200);

    assertThat(committed.frontier()).isEqualTo(closed.frontier());
    assertThat(getLastSegment().minKnownTime()).isEqualTo(closed.frontier() + 1);
    DatasetInfo sealed = catalog.sealSnapshot().datasets().getFirst();
    assertThat(sealed.frontier()).isEqualTo(closed.frontier() + 1);
    assertThat(sealed.getStatedFrontier()).isEqualTo(200);
    assertThat(openDataset().getStatedFrontier()).isEqualTo(200);
  }

  @Test
  void backfillKeepsItsKnownTimesAndBothFrontiers() {
    DatasetInfo opened = openDataset();

    DatasetInfo next =
        catalog
            .call(CatalogFixture.createImport(catalog.acquireLease(), "old", 50, true))
            .dataset();

    assertThat(next.generation()).isEqualTo(opened.generation() + 1);
    assertThat(getLastSegment().minKnownTime()).isEqualTo(50);
    assertThat(next.isLive()).isTrue();
    assertThat(next.getStatedFrontier()).isEqualTo(100);
  }

  @Test
  void feedMovesBothFrontiersUntilItsDatasetIsClosed() {
    openDataset();
    ProducerInfo producer = catalog.openProducer("session", false);
    catalog.appendBatch(producer, 0, 3);
    openDataset();

    assertRejected(ErrorCode.BEHIND_FRONTIER, () -> catalog.importLateFile("late", 200));
    assertRejected(ErrorCode.INVALID_STATE, this::closeDataset);

    catalog.call(new CatalogCommand.CloseProducer(DATASET, "feed", producer.lease().fenceToken()));
    DatasetInfo closed = closeDataset();
    assertThat(closed.getStatedFrontier()).isEqualTo(closed.frontier());
    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.openProducer("session", true));
    catalog.revertDataset(catalog.sealSnapshot());
    assertThat(catalog.getDataset().statistics().rowCount()).isEqualTo(13);
  }

  @Test
  void revertRestoresBothFrontiersAndStartsClosed() {
    openDataset();
    Snapshot open = catalog.sealSnapshot();
    catalog.importLateFile("late", 200);
    DatasetInfo replaced = catalog.sealSnapshot().datasets().getFirst();

    catalog.revertDataset(open);

    DatasetInfo reverted = catalog.getDataset();
    assertThat(reverted.isLive()).isFalse();
    assertThat(reverted.frontier()).isEqualTo(open.datasets().getFirst().frontier());
    assertThat(reverted.getStatedFrontier()).isEqualTo(100);
    assertThat(catalog.call(new CatalogQuery.GetSnapshot(null)).datasets())
        .containsExactly(reverted);
    assertThat(catalog.call(new CatalogQuery.GetRevertedGenerations(0)).entries())
        .singleElement()
        .matches(entry -> entry.datasetId().equals(replaced.datasetId()))
        .matches(entry -> entry.toStatedView().retainedFrontier() == 100);
    catalog.revertDataset(null);
    assertThat(catalog.getDataset().getStatedFrontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }

  @Test
  void sealOfOnlyTheStatedFrontierIsAnotherSnapshot() {
    openDataset();
    closeDataset();

    assertThat(sealAt(150).snapshotId()).isNotEqualTo(sealAt(160).snapshotId());
    assertThat(sealAt(120).datasets().getFirst().getStatedFrontier()).isEqualTo(160);
  }

  @Test
  void onlyAWriterOpensAClosedInput() {
    var command =
        new CatalogCommand.OpenInputs(List.of(DATASET), new Author("reader", false, false));

    assertRejected(ErrorCode.PERMISSION_DENIED, () -> catalog.call(command));
    openDataset();
    catalog.call(command);
    closeDataset();
    assertRejected(ErrorCode.PERMISSION_DENIED, () -> catalog.call(command));
  }

  private DatasetInfo openDataset() {
    return catalog.call(new CatalogCommand.OpenDataset(DATASET));
  }

  private DatasetInfo closeDataset() {
    return catalog.call(new CatalogCommand.CloseDataset(DATASET));
  }

  private Snapshot sealAt(long frontier) {
    return catalog.call(new CatalogCommand.SealSnapshot(List.of(DATASET), frontier));
  }

  private SegmentStatistics getLastSegment() {
    return catalog.readManifest(catalog.getDataset()).segments().getLast().statistics();
  }
}
