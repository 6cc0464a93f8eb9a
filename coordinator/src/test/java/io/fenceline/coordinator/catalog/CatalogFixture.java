package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogQuery.GetDataset;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.InMemoryGroup;
import io.fenceline.raft.state.ManualClock;
import io.fenceline.transport.ClusterSecret;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A catalog in memory, with one store that signs every blob. Each command is followed by a restart.
 */
final class CatalogFixture {
  static final String DATASET = "ticks";
  static final Schema SCHEMA = Schema.of(new Schema.Column("price", ColumnType.INT64));

  static final ClusterSecret SECRET = new ClusterSecret(ClusterSecret.generateText());

  final ManualClock clock = new ManualClock();
  final InMemoryGroup<CatalogEntry, CatalogMachine> group =
      new InMemoryGroup<>(
          GroupId.CATALOG,
          CatalogEntry.class,
          store -> new CatalogMachine(store, new ReceiptPolicy(SECRET, 1)),
          clock);
  private int leaseCount;

  static void assertRejected(ErrorCode expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.getErrorCode()).isEqualTo(expected));
  }

  /** Returns a segment of {@code rowCount} rows, whose content depends only on that count. */
  static StagedSegment stageSegment(
      Lease lease, long part, int rowCount, long minKnownTime, long maxKnownTime) {
    BlobId blobId = lease.getBlobId(part);
    ContentHash hash = ContentHash.of("rows " + rowCount);
    Receipt receipt = Receipt.sign(SECRET, new NodeId("store"), "rack", 0, blobId, hash, rowCount);
    return new StagedSegment(
        new StagedBlob(blobId, hash, rowCount, List.of(receipt)),
        new SegmentStatistics(
            rowCount, rowCount, 0, 0, minKnownTime, maxKnownTime, 0, rowCount - 1));
  }

  static CommitImport createImport(
      Lease lease, String fileName, long knownTime, boolean isBackfill) {
    return new CommitImport(
        lease,
        DATASET,
        SCHEMA,
        List.of(stageSegment(lease, 0, 10, knownTime, knownTime)),
        List.of(ContentHash.of(fileName)),
        isBackfill,
        null,
        null);
  }

  @SuppressWarnings("unchecked") // The machine answers each request with its declared type.
  <R> R call(CatalogRequest<R> request) {
    if (request instanceof CatalogQuery query) {
      return (R) group.readLocal((machine, _) -> machine.executeQuery(query));
    }
    CompletableFuture<Object> reply =
        group.propose(new CatalogEntry.Command((CatalogCommand) request));
    group.restartReplica();
    return (R) Futures.await(reply);
  }

  Lease acquireLease() {
    return call(new AcquireCatalogLease("import/" + leaseCount++, new NodeId("gateway")));
  }

  DatasetInfo importFile(String fileName, long knownTime) {
    return call(createImport(acquireLease(), fileName, knownTime, false)).dataset();
  }

  /** Imports a file whose commit can stamp it. */
  DatasetInfo importLateFile(String fileName, long knownTime) {
    return call(createLateImport(acquireLease(), fileName, knownTime)).dataset();
  }

  static CommitImport createLateImport(Lease lease, String fileName, long knownTime) {
    CommitImport commit = createImport(lease, fileName, knownTime, false);
    return new CommitImport(
        lease,
        DATASET,
        SCHEMA,
        commit.segments(),
        commit.fileHashes(),
        false,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        true,
        null);
  }

  DatasetInfo getDataset() {
    return call(new GetDataset(DATASET));
  }

  Snapshot sealSnapshot() {
    return call(new SealSnapshot(List.of(), null));
  }

  /** Reverts to empty if {@code snapshot} is null. */
  void revertDataset(Snapshot snapshot) {
    call(createRevert(snapshot));
  }

  CatalogCommand.RevertDataset createRevert(Snapshot snapshot) {
    return new CatalogCommand.RevertDataset(
        acquireLease(),
        DATASET,
        snapshot == null ? null : snapshot.snapshotId(),
        0,
        List.of(),
        "revert " + leaseCount);
  }

  Manifest readManifest(DatasetInfo dataset) {
    return group.readLocal((machine, _) ->
        machine.readManifest(new ReadManifest(dataset.datasetId(), 0, 0, false, 0)));
  }

  List<Verdict> getVerdicts(List<SegmentRef> segments) {
    return group.readLocal((machine, _) ->
        machine
            .getBlobLedger()
            .getVerdicts(segments.stream().map(segment -> segment.blob().blobId()).toList()));
  }

  ProducerInfo openProducer(String sessionId, boolean isResume) {
    return call(new OpenProducer(DATASET, SCHEMA, "feed", sessionId, isResume));
  }

  AppendResult appendBatch(ProducerInfo producer, long sequence, int rowCount) {
    return call(
        new AppendBatch(
            DATASET,
            producer.producerId(),
            producer.lease().fenceToken(),
            sequence,
            SCHEMA,
            stageSegment(producer.lease(), sequence, rowCount, 0, 0),
            "offset " + sequence,
            null,
            null,
            null,
            null));
  }
}
