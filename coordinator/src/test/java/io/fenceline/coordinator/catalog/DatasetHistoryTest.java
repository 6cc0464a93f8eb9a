package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static io.fenceline.coordinator.catalog.CatalogFixture.createImport;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.ChangeColumnTypes;
import io.fenceline.protocol.catalog.CatalogCommand.CommitCompaction;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogCommand.ImportResult;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.CatalogQuery.ListDatasets;
import io.fenceline.protocol.catalog.CatalogQuery.ListSnapshots;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatasetHistoryTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void recordsRetriedCommitAndRepeatedFileOnce() {
    CommitImport commit = createImport(catalog.acquireLease(), "a", 100, false);
    ImportResult first = catalog.call(commit);
    Snapshot snapshot = catalog.sealSnapshot();

    assertThat(catalog.call(commit)).isEqualTo(first);
    assertThat(catalog.call(createImport(catalog.acquireLease(), "a", 100, false)).isRepeat())
        .isTrue();
    assertThat(catalog.sealSnapshot().snapshotId()).isEqualTo(snapshot.snapshotId());
    assertThat(catalog.call(new ListSnapshots(10))).hasSize(1);
  }

  @Test
  void rejectsImportAfterLeaseExpiryWithoutCreatingDataset() {
    Lease lease = catalog.acquireLease();
    catalog.clock.advanceTime(Lease.DURATION.toNanos());

    assertRejected(
        ErrorCode.STALE_FENCE_TOKEN, () -> catalog.call(createImport(lease, "a", 100, false)));
    assertThat(catalog.call(new ListDatasets())).isEmpty();
  }

  @Test
  void acceptsOnlyVersionsKnownAfterFrontier() {
    catalog.importFile("a", 100);
    catalog.sealSnapshot();
    catalog.call(new SealSnapshot(List.of(), 50L));

    assertRejected(ErrorCode.BEHIND_FRONTIER, () -> catalog.importFile("b", 100));
    assertThat(catalog.readManifest(catalog.importFile("b", 101)).segments())
        .extracting(segment -> segment.statistics().minOrdinal())
        .containsExactly(0L, 10L);
  }

  @Test
  void refusesFrontierInFuture() {
    catalog.importFile("a", catalog.clock.getWallNanos() + Times.DAY);
    var seal = new CatalogCommand.SealSnapshot(List.of(), catalog.clock.getWallNanos() + Times.DAY);

    assertRejected(ErrorCode.INVALID_ARGUMENT, () -> catalog.call(seal));
    assertThat(catalog.getDataset().frontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }

  @Test
  void widensNumbersAndAddsColumnsButRefusesOtherTypeChanges() {
    DatasetContent content = DatasetContent.EMPTY.mergeSchema(CatalogFixture.SCHEMA, LogTime.ZERO);
    var price = new Schema.Column("price", ColumnType.FLOAT64);
    var venue = new Schema.Column("venue", ColumnType.STRING);

    assertThat(content.mergeSchema(Schema.of(venue, price), LogTime.ZERO).schema())
        .isEqualTo(Schema.of(price, venue));
    assertRejected(
        ErrorCode.SCHEMA_MISMATCH,
        () ->
            content.mergeSchema(
                Schema.of(new Schema.Column("price", ColumnType.STRING)), LogTime.ZERO));
  }

  @Test
  void retiresCompactedBlobsAndKeepsSnapshotId() {
    catalog.importFile("a", 50);
    Manifest before = catalog.readManifest(catalog.importFile("b", 100));
    Snapshot snapshot = catalog.sealSnapshot();

    assertRejected(ErrorCode.INVALID_ARGUMENT, () -> compactSegments(before, 19));
    compactSegments(before, 20);

    assertThat(catalog.getVerdicts(before.segments())).containsOnly(Verdict.DEAD);
    assertThat(catalog.getVerdicts(catalog.readManifest(before.dataset()).segments()))
        .containsExactly(Verdict.COMMITTED);
    assertThat(catalog.sealSnapshot().snapshotId()).isEqualTo(snapshot.snapshotId());
    assertRejected(ErrorCode.SEQUENCE_CONFLICT, () -> compactSegments(before, 20));
  }

  @Test
  void keepsEarlierGenerationIntactThroughBackfillAndCompaction() {
    DatasetInfo first = catalog.importFile("a", 100);
    catalog.sealSnapshot();
    Manifest expected = catalog.readManifest(first);

    DatasetInfo second =
        catalog.call(createImport(catalog.acquireLease(), "b", 50, true)).dataset();
    compactSegments(catalog.readManifest(second), 20);

    assertThat(second.datasetId()).isNotEqualTo(first.datasetId());
    assertThat(catalog.getDataset()).isEqualTo(second);
    assertThat(catalog.readManifest(first)).isEqualTo(expected);
    assertThat(catalog.getVerdicts(expected.segments())).containsExactly(Verdict.COMMITTED);
  }

  @Test
  void changesColumnTypesOnceAndKeepsTheEarlierGeneration() {
    DatasetInfo first = catalog.importFile("a", 100);
    Manifest expected = catalog.readManifest(first);
    ChangeColumnTypes change = createTypeChange(expected);

    catalog.call(change);
    catalog.call(change);

    DatasetInfo second = catalog.getDataset();
    assertThat(second.generation()).isEqualTo(2);
    assertThat(second.schema()).isEqualTo(change.schema());
    assertThat(catalog.readManifest(second).segments())
        .extracting(segment -> segment.blob().blobId())
        .containsExactly(change.listBlobs().getFirst().blobId());
    assertThat(catalog.readManifest(first)).isEqualTo(expected);
    assertThat(catalog.getVerdicts(expected.segments())).containsExactly(Verdict.COMMITTED);
    assertRejected(ErrorCode.SCHEMA_MISMATCH, () -> catalog.importFile("b", 200));
  }

  @Test
  void rejectsATypeChangeAfterAnImportOrAnotherChange() {
    Manifest stale = catalog.readManifest(catalog.importFile("a", 100));
    catalog.call(createTypeChange(stale));
    assertRejected(ErrorCode.SEQUENCE_CONFLICT, () -> catalog.call(createTypeChange(stale)));

    catalog.revertDataset(null);
    Manifest shorter = catalog.readManifest(catalog.importFile("a", 100));
    catalog.importFile("b", 200);

    assertRejected(ErrorCode.SEQUENCE_CONFLICT, () -> catalog.call(createTypeChange(shorter)));
    assertThat(catalog.getDataset().schema()).isEqualTo(CatalogFixture.SCHEMA);
  }

  private ChangeColumnTypes createTypeChange(Manifest manifest) {
    Lease lease = catalog.acquireLease();
    return new ChangeColumnTypes(
        new CommitCompaction(
            lease,
            manifest.dataset().datasetId(),
            manifest.segments(),
            List.of(CatalogFixture.stageSegment(lease, 0, 10, 100, 100))),
        CatalogFixture.DATASET,
        10,
        Schema.of(new Schema.Column("price", ColumnType.STRING)),
        new Author("admin", true, false));
  }

  private void compactSegments(Manifest manifest, int rowCount) {
    Lease lease = catalog.acquireLease();
    catalog.call(
        new CommitCompaction(
            lease,
            manifest.dataset().datasetId(),
            manifest.segments(),
            List.of(CatalogFixture.stageSegment(lease, 0, rowCount, 50, 100))));
  }
}
