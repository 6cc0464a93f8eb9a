package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.protocol.catalog.CatalogCommand.ChangeColumnTypes;
import io.fenceline.protocol.catalog.CatalogCommand.CommitCompaction;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogCommand.FeedConflicts;
import io.fenceline.protocol.catalog.CatalogCommand.ImportResult;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Commits imports and compactions. Each checks everything before it changes anything, ends its
 * lease, and records its result for a retry. Confined to its state machine.
 */
final class SegmentCommits {
  private final RecordStore records;
  private final DatasetTable datasets;
  private final LeaseTable leases;
  private final BlobLedger blobs;
  private final Registry registry;
  private final RepeatRuleTable repeatRules;
  private final AssignedIdTable assignedIds;
  private final FileTable files;

  SegmentCommits(
      RecordStore records,
      DatasetTable datasets,
      LeaseTable leases,
      BlobLedger blobs,
      RepeatRuleTable repeatRules,
      FileTable files) {
    this.files = files;
    this.records = records;
    assignedIds = new AssignedIdTable(records);
    this.datasets = datasets;
    this.leases = leases;
    this.blobs = blobs;
    registry = new Registry(records);
    this.repeatRules = repeatRules;
  }

  ImportResult commitImport(CommitImport commit, ByteQuotas quotas, LogTime time) {
    return commitOnce(
        commit.lease(),
        time,
        ImportResult.class,
        () ->
            registry.commitKeys(
                commit.datasetName(),
                commit.keySetVersion(),
                time,
                () -> applyImport(commit, quotas, time)));
  }

  Ack commitCompaction(CommitCompaction commit, LogTime time) {
    return commitOnce(commit.lease(), time, Ack.class, () -> applyCompaction(commit, time));
  }

  Ack changeColumnTypes(ChangeColumnTypes change, ByteQuotas quotas, LogTime time) {
    return commitOnce(
        change.rewrite().lease(), time, Ack.class, () -> applyTypes(change, quotas, time));
  }

  <R> R commitOnce(Lease lease, LogTime time, Class<R> resultType, Supplier<R> commit) {
    Key resultKey = CatalogKeys.COMMIT_RESULTS.add(lease.fenceToken());
    Optional<R> firstResult = records.find(resultKey, resultType);
    if (firstResult.isPresent()) {
      return firstResult.get();
    }
    leases.requireCurrent(lease, time);
    R result = commit.get();
    leases.endLease(lease.fenceToken());
    records.put(resultKey, result);
    return result;
  }

  private ImportResult applyImport(CommitImport commit, ByteQuotas quotas, LogTime time) {
    PutEntry specWrite = commit.specWrite();
    if (specWrite == null) {
      return appendFiles(commit, quotas, time);
    }
    registry.checkEntry(specWrite, time.policy().catalog());
    ImportResult result = appendFiles(commit, quotas, time);
    if (!result.isRepeat()) {
      registry.putEntry(specWrite, time.policy().catalog());
    }
    return result;
  }

  private ImportResult appendFiles(CommitImport commit, ByteQuotas quotas, LogTime time) {
    Dataset dataset = datasets.getOrCreateDataset(commit.datasetName(), time);
    long repeatedFileCount = files.countFiles(dataset, commit.fileHashes());
    if (repeatedFileCount > 0 && repeatedFileCount == commit.fileHashes().size()) {
      return new ImportResult(dataset.toInfo(datasets.getTime()), true);
    }
    long rowCount = dataset.content().statistics().rowCount();
    if (repeatedFileCount > 0
        || (commit.readGeneration() != null
            && datasets.isRevertedAfter(dataset.name(), commit.readGeneration()))
        || hasUncheckedRows(commit, dataset)) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Dataset '%s' changed during the import; import again".formatted(dataset.name()));
    }
    DatasetContent content =
        dataset
            .content()
            .checkReadSchema(commit.readSchema(), commit.schema(), time)
            .mergeSchema(commit.schema(), time)
            .assumeKnownDelay(commit.knownDelayNanos())
            .addKeys(commit.segments());
    boolean needsGeneration = checkFrontier(commit, dataset);
    quotas.checkDataset(commit.datasetName(), commit.author(), commit.listBlobs());
    blobs.commitBlobs(commit.lease(), commit.listBlobs(), time);

    repeatRules.rememberRule(dataset, commit.repeatRule(), time);
    long stamp = needsGeneration ? StatedTimes.NO_STAMP : computeStamp(dataset);
    List<SegmentRef> segments =
        commit.segments().stream()
            .map(staged ->
                new SegmentRef(
                    staged.blob().toBlobRef(),
                    staged.statistics().shiftOrdinals(rowCount).withCommitStamp(stamp)))
            .toList();
    Dataset target =
        needsGeneration ? datasets.startGeneration(dataset.name(), time.wallNanos()) : dataset;
    if (needsGeneration && commit.author() != null && commit.author().stopsStreams()) {
      datasets.recordStreamStop(dataset, commit.author().user());
    }
    files.addFiles(target, commit, time);
    commit
        .segments()
        .forEach(staged -> assignedIds.recordMaxId(dataset, staged.maxRecordId(), true));
    repeatRules.trackRecordIds(
        dataset, commit.segments().stream().anyMatch(StagedSegment::hasRecordIds), time);
    if (time.policy().recordsLastImport()) {
      records.put(
          CatalogKeys.LAST_IMPORT_ROW_COUNTS.add(target.datasetId()),
          rowCount + sumSegments(commit.segments()).statistics().rowCount());
    }
    datasets
        .getPackPlanner()
        .addSegments(
            target.datasetId(), segments.size(), dataset.isLive() ? rowCount : Long.MAX_VALUE);
    return new ImportResult(datasets.appendSegments(target.withContent(content), segments), false);
  }

  private boolean hasUncheckedRows(CommitImport commit, Dataset dataset) {
    long checkedRowCount =
        Objects.requireNonNullElse(commit.expectedRowCount(), dataset.getRowCount());
    if (checkedRowCount == dataset.getRowCount()) {
      return false;
    }
    Key importKey = CatalogKeys.LAST_IMPORT_ROW_COUNTS.add(dataset.datasetId());
    if (commit.feedConflicts() == null
        || checkedRowCount > dataset.getRowCount()
        || records.find(importKey, Long.class).orElse(0L) > checkedRowCount) {
      return true;
    }
    if (commit.feedConflicts() == FeedConflicts.OVERLAPPING_IF_INCOMPLETE
        && dataset.content().schema().columns().stream()
            .allMatch(column -> commit.schema().indexOf(column.name()) >= 0)) {
      return false;
    }

    DatasetStatistics imported = sumSegments(commit.segments()).statistics();
    return datasets.mayOverlapEventTimes(
        dataset, checkedRowCount, imported.minEventTime(), imported.maxEventTime());
  }

  /** Returns whether the import is a backfill behind the frontier, and refuses any other there. */
  private boolean checkFrontier(CommitImport commit, Dataset dataset) {
    SegmentTotals totals = sumSegments(commit.segments());
    totals.checkOrdinals();
    long now = datasets.getTime();
    long minKnownTime = totals.statistics().getStatedTimes().min();
    long frontier = dataset.getStatedFrontier(now);
    if (!commit.acceptsStamp() && !isBehind(minKnownTime, frontier)) {
      minKnownTime = totals.statistics().minKnownTime();
      frontier = dataset.getFrontier(now);
    }
    boolean isBehindFrontier = isBehind(minKnownTime, frontier);
    if (isBehindFrontier && !commit.isBackfill()) {
      throw new FencelineException(
          ErrorCode.BEHIND_FRONTIER,
          "known_time %s is at or before the frontier %s of dataset '%s'; --backfill imports it into a new generation"
              .formatted(Times.format(minKnownTime), Times.format(frontier), dataset.name()));
    }
    return isBehindFrontier;
  }

  private static boolean isBehind(long knownTime, long frontier) {
    return frontier != DatasetInfo.NO_FRONTIER && knownTime <= frontier;
  }

  /** Returns a time after every frontier of {@code dataset} that was readable before this entry. */
  private long computeStamp(Dataset dataset) {
    if (dataset.statedFrontier() == null) {
      return StatedTimes.NO_STAMP;
    }
    return dataset.isLive() ? datasets.getTime() : dataset.sealedFrontier() + 1;
  }

  private Ack applyCompaction(CommitCompaction commit, LogTime time) {
    Dataset dataset = datasets.getGeneration(commit.datasetId());
    checkReplacement(commit, dataset);
    blobs.commitBlobs(commit.lease(), commit.listBlobs(), time);
    replaceSegments(commit, dataset);
    return Ack.INSTANCE;
  }

  private Ack applyTypes(ChangeColumnTypes change, ByteQuotas quotas, LogTime time) {
    Dataset dataset = datasets.getDataset(change.datasetName());
    if (!dataset.datasetId().equals(change.rewrite().datasetId())
        || dataset.getRowCount() != change.rowCount()) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Dataset '%s' changed while its columns were converted".formatted(dataset.name()));
    }
    checkReplacement(change.rewrite(), dataset);
    quotas.checkDataset(dataset.name(), change.author(), change.listBlobs());
    blobs.commitBlobs(change.rewrite().lease(), change.listBlobs(), time);

    Dataset next = datasets.startGeneration(dataset.name(), time.wallNanos());
    if (change.author().stopsStreams()) {
      datasets.recordStreamStop(dataset, change.author().user());
    }
    replaceSegments(change.rewrite(), next.withSchema(change.schema()));
    return Ack.INSTANCE;
  }

  private void checkReplacement(CommitCompaction commit, Dataset dataset) {
    if (findReplacedEntries(commit, dataset).size() != commit.replacedSegments().size()
        || datasets.getDataset(dataset.name()).generation() != dataset.generation()) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Dataset '%s' changed during the compaction".formatted(dataset.name()));
    }
    SegmentTotals before = sumReplacedSegments(commit);
    SegmentTotals after = sumSegments(commit.segments());
    if (!before.hasSameVersions(after)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The compaction of '%s' would replace %s with %s"
              .formatted(dataset.name(), before, after));
    }
  }

  private void replaceSegments(CommitCompaction commit, Dataset dataset) {
    List<SegmentEntry> replacedEntries = findReplacedEntries(commit, dataset);
    for (SegmentEntry entry : replacedEntries) {
      if (!entry.isInherited()) {
        blobs.retireBlob(entry.segment().blob().blobId());
      }
    }
    datasets.replaceSegments(
        dataset,
        replacedEntries,
        commit.segments().stream()
            .map(staged -> new SegmentRef(staged.blob().toBlobRef(), staged.statistics()))
            .toList(),
        sumReplacedSegments(commit).minOrdinal());
  }

  private List<SegmentEntry> findReplacedEntries(CommitCompaction commit, Dataset dataset) {
    return commit.replacedSegments().stream()
        .flatMap(segment ->
            datasets.getSegmentTable().findSegment(dataset.datasetId(), segment).stream())
        .toList();
  }

  private static SegmentTotals sumReplacedSegments(CommitCompaction commit) {
    return SegmentTotals.of(
        commit.replacedSegments().stream().map(SegmentRef::statistics).toList());
  }

  private static SegmentTotals sumSegments(List<StagedSegment> segments) {
    return SegmentTotals.of(segments.stream().map(StagedSegment::statistics).toList());
  }
}
