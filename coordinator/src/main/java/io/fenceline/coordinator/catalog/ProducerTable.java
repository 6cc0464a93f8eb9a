package io.fenceline.coordinator.catalog;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.protocol.catalog.CatalogCommand.CheckedRows;
import io.fenceline.protocol.catalog.CatalogCommand.CloseProducer;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Optional;

/**
 * Feed producers and their appends.
 *
 * <p>Invariant: each sequence of a producer is committed once, in order, under its current lease,
 * together with its checkpoint. Confined to its state machine.
 */
final class ProducerTable {
  private static final long SILENCE_NANOS = 5 * Times.SECOND;
  private static final long MAX_REPORTED_SILENCE_NANOS =
      LogPolicy.CURRENT.catalog().producerTimeoutNanos();
  private static final int MAX_REPORTED_PRODUCER_COUNT = 16;

  record Activity(String producerId, long time) {}

  private final RecordStore records;
  private final DatasetTable datasets;
  private final LeaseTable leases;
  private final BlobLedger blobs;
  private final Registry registry;
  private final RecentBatchTable recentBatches;
  private final RepeatRuleTable repeatRules;
  private final AssignedIdTable assignedIds;
  private final OpenProducerTable openProducers;

  ProducerTable(
      RecordStore records,
      DatasetTable datasets,
      LeaseTable leases,
      BlobLedger blobs,
      RepeatRuleTable repeatRules) {
    this.records = records;
    assignedIds = new AssignedIdTable(records);
    openProducers = new OpenProducerTable(records);
    this.datasets = datasets;
    this.leases = leases;
    this.blobs = blobs;
    recentBatches = new RecentBatchTable(records, datasets);
    registry = new Registry(records);
    this.repeatRules = repeatRules;
  }

  ProducerInfo getProducer(String datasetName, String producerId) {
    return findProducer(datasetName, producerId)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "Dataset '%s' has no producer '%s'".formatted(datasetName, producerId)));
  }

  AppendResult getAppendResult(String datasetName, String producerId, long sequence) {
    return records
        .find(createResultKey(datasetName, producerId, sequence), AppendResult.class)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "sequence=%d is not among the last %d batches of producer '%s'"
                    .formatted(
                        sequence, LogPolicy.CURRENT.catalog().retainedBatchCount(), producerId)));
  }

  /** Returns the known time of the dataset's last feed batch, or the least long if it has none. */
  long getLastAppendTime(String datasetName) {
    return records.listPrefix(CatalogKeys.PRODUCERS.add(datasetName), ProducerInfo.class).stream()
        .filter(producer -> producer.nextSequence() > 0)
        .mapToLong(producer ->
            getAppendResult(datasetName, producer.producerId(), producer.nextSequence() - 1)
                .knownTime())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  List<String> listSilentProducerIds(String datasetName) {
    long now = datasets.getTime();
    return openProducers.listInactiveProducerIds(
        datasetName,
        now - MAX_REPORTED_SILENCE_NANOS,
        now - SILENCE_NANOS,
        MAX_REPORTED_PRODUCER_COUNT);
  }

  List<String> listLeasedProducerIds(String datasetName) {
    return openProducers.listProducerIds(datasetName).stream()
        .filter(producerId ->
            leases.findLease(getProducer(datasetName, producerId).lease().resource()).isPresent())
        .toList();
  }

  /** {@code isHeld} tells that only a hold of an earlier release makes the dataset live. */
  ProducerInfo openProducer(OpenProducer request, boolean isHeld, LogTime time) {
    CatalogKeys.checkName("producer id", request.producerId());
    if (request.isResume()
        && time.policy().checksResumedSessions()
        && findProducer(request.datasetName(), request.producerId()).isEmpty()) {
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN,
          "Producer '%s' has no session to resume; open it with resume=false"
              .formatted(request.producerId()));
    }
    Dataset dataset = datasets.getOrCreateDataset(request.datasetName(), time);
    DatasetContent content = dataset.content().mergeSchema(request.schema(), time);
    ProducerInfo previous =
        findProducer(dataset.name(), request.producerId()).orElseGet(() -> createProducer(request));
    boolean isSameSession = previous.sessionId().equals(request.sessionId());
    if (request.isResume() && !isSameSession) {
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN,
          "Producer '%s' was taken over by another session with fenceToken=%d"
              .formatted(request.producerId(), previous.lease().fenceToken()));
    }
    if (request.isResume()
        && time.policy().checksResumedSessions()
        && (isHeld || !dataset.isFed())) {
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN,
          "A revert or close of dataset '%s' has ended the session of producer '%s'; open it with resume=false to make the dataset live again"
              .formatted(dataset.name(), request.producerId()));
    }
    Lease lease = previous.lease();
    if (!isSameSession || !leases.isCurrent(lease, time)) {
      leases.endLease(lease.fenceToken());
      lease = leases.grantLease(lease.resource(), lease.holder(), time);
      openProducers.removeInactiveProducers(
          dataset.name(), datasets.getTime() - time.policy().catalog().producerTimeoutNanos());
    }
    repeatRules.rememberRule(dataset, request.repeatRule(), time);
    repeatRules.setProducerRule(dataset, request.producerId(), request.repeatRule());
    datasets.saveDataset(
        dataset.withContent(content).withFrontier(time.wallNanos(), true).withStatedFrontier(null));
    var producer =
        new ProducerInfo(
            request.producerId(),
            request.sessionId(),
            lease,
            previous.nextSequence(),
            time.wallNanos(),
            previous.checkpoint());
    recordActivity(dataset.name(), producer, time);
    return producer;
  }

  AppendResult appendBatch(AppendBatch batch, LogTime time) {
    ProducerInfo producer = getProducer(batch.datasetName(), batch.producerId());
    if (batch.sequence() < producer.nextSequence()) {
      return getFirstResult(batch);
    }
    Lease lease =
        CatalogClient.getProducerLease(batch.datasetName(), batch.producerId(), batch.fenceToken());
    leases.requireCurrent(lease, time);
    if (batch.sequence() > producer.nextSequence()) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Producer '%s' sent sequence=%d; expected %d"
              .formatted(batch.producerId(), batch.sequence(), producer.nextSequence()));
    }
    AppendResult result =
        registry.commitKeys(
            batch.datasetName(),
            batch.keySetVersion(),
            time,
            () -> appendSegment(batch, lease, time));
    records.put(createResultKey(batch.datasetName(), batch.producerId(), batch.sequence()), result);
    records.delete(
        createResultKey(
            batch.datasetName(),
            batch.producerId(),
            batch.sequence() - time.policy().catalog().retainedBatchCount()));
    String checkpoint = batch.checkpoint() == null ? producer.checkpoint() : batch.checkpoint();
    recordActivity(
        batch.datasetName(),
        new ProducerInfo(
            batch.producerId(),
            producer.sessionId(),
            lease,
            batch.sequence() + 1,
            time.wallNanos(),
            checkpoint),
        time);
    return result;
  }

  Ack closeProducer(CloseProducer request) {
    ProducerInfo producer = getProducer(request.datasetName(), request.producerId());
    if (producer.lease().fenceToken() == request.fenceToken()) {
      leases.endLease(request.fenceToken());
      openProducers.removeProducer(request.datasetName(), request.producerId());
    }
    return Ack.INSTANCE;
  }

  private AppendResult appendSegment(AppendBatch batch, Lease lease, LogTime time) {
    Dataset dataset = datasets.getDataset(batch.datasetName());
    DatasetContent content =
        dataset
            .content()
            .checkReadSchema(batch.readSchema(), batch.schema(), time)
            .mergeSchema(batch.schema(), time)
            .addKeys(List.of(batch.segment()));
    checkConcurrentRows(batch, dataset, time);
    StagedSegment staged = batch.segment();
    SegmentTotals.of(List.of(staged.statistics())).checkOrdinals();
    SegmentStatistics statistics =
        staged
            .statistics()
            .shiftOrdinals(content.statistics().rowCount())
            .withKnownTime(time.wallNanos());
    long maxRecordId = staged.maxRecordId();
    if (statistics.recordIdOffset() == SegmentStatistics.UNSTAMPED) {
      statistics =
          statistics.withRecordIdOffset(assignedIds.selectOffset(dataset, statistics, time));
      maxRecordId = statistics.recordIdOffset() + statistics.rowCount() - 1;
    }
    blobs.commitBlobs(lease, List.of(staged.blob()), time);
    assignedIds.recordMaxId(dataset, maxRecordId, false);
    boolean hasRecordIds = staged.hasRecordIds() || statistics.recordIdOffset() != 0;
    if (batch.checkedRows() != null && time.policy().checksFeedConflicts()) {
      recentBatches.addBatch(dataset, statistics, batch.checkedRows().hashes(), hasRecordIds);
    }
    repeatRules.trackRecordIds(dataset, hasRecordIds, time);
    datasets.appendSegments(
        dataset.withContent(content),
        List.of(new SegmentRef(staged.blob().toBlobRef(), statistics)));
    return new AppendResult(
        time.wallNanos(), statistics.rowCount(), staged.blob().contentHash(), batch.requestHash());
  }

  private void checkConcurrentRows(AppendBatch batch, Dataset dataset, LogTime time) {
    CheckedRows checked = batch.checkedRows();
    SegmentStatistics statistics = batch.segment().statistics();
    if (checked == null
        || !time.policy().checksFeedConflicts()
        || checked.rowCount() >= dataset.getRowCount()) {
      return;
    }
    boolean mayEraseValues =
        checked.omitsColumns()
            || checked.columnCount() != dataset.content().schema().columns().size();
    boolean mayMissRecords = checked.lacksRecordIds() && repeatRules.hasRecordIds(dataset);
    if (mayBeUndone(checked, dataset, time)
        || ((mayEraseValues || mayMissRecords)
            && recentBatches.mayHaveRecord(dataset, checked, statistics, !mayEraseValues))) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Dataset '%s' has rows beyond rowCount=%d that the batch may revise"
              .formatted(dataset.name(), checked.rowCount()));
    }
  }

  /**
   * An imported revision that is known after the batch can have kept the values that it changes.
   */
  private boolean mayBeUndone(CheckedRows checked, Dataset dataset, LogTime time) {
    return time.policy().isAtLeast(FeatureLevel.RELEASE_0_7)
        && dataset.content().statistics().maxKnownTime() > datasets.getTime()
        && records
                .find(CatalogKeys.LAST_IMPORT_ROW_COUNTS.add(dataset.datasetId()), Long.class)
                .orElse(0L)
            > checked.rowCount();
  }

  private AppendResult getFirstResult(AppendBatch batch) {
    return getAppendResult(batch.datasetName(), batch.producerId(), batch.sequence())
        .requireSameBatch(
            batch.producerId(),
            batch.sequence(),
            batch.segment().blob().contentHash(),
            batch.requestHash());
  }

  private void recordActivity(String datasetName, ProducerInfo producer, LogTime time) {
    Lease lease = producer.lease();
    leases.renewLeases(
        new RenewLeases(GroupId.CATALOG, lease.holder(), List.of(lease.fenceToken())), time);
    records.put(CatalogKeys.PRODUCERS.add(datasetName).add(producer.producerId()), producer);
    openProducers.putActivity(datasetName, new Activity(producer.producerId(), time.wallNanos()));
  }

  Optional<ProducerInfo> findProducer(String datasetName, String producerId) {
    return records.find(CatalogKeys.PRODUCERS.add(datasetName).add(producerId), ProducerInfo.class);
  }

  private static ProducerInfo createProducer(OpenProducer request) {
    Lease noLease = CatalogClient.getProducerLease(request.datasetName(), request.producerId(), 0);
    return new ProducerInfo(request.producerId(), request.sessionId(), noLease, 0, 0, null);
  }

  private static Key createResultKey(String datasetName, String producerId, long sequence) {
    return CatalogKeys.APPEND_RESULTS.add(datasetName).add(producerId).add(sequence);
  }
}
