package io.fenceline.ingest.history;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.history.RepeatResolver.Policy;
import io.fenceline.ingest.sort.EventTimePartitioner;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.CatalogQuery;
import io.fenceline.rpc.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to import received files, against the dataset as it is when the attempt starts.
 *
 * <p>Invariant: if repeats matter, the commit succeeds only if every stored row in the import's
 * event time range was checked. Otherwise the attempt fails with {@code SEQUENCE_CONFLICT}.
 */
final class ImportAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportAttempt.class);
  private static final int MAX_COMMIT_COUNT = 100;

  private final IngestContext context;
  private final ImportRequest request;
  private final ImportRules rules;
  private final Optional<DatasetInfo> dataset;
  private final Map<ContentHash, SourceFile> newFilesById = new LinkedHashMap<>();
  private final List<String> skippedFileNames = new ArrayList<>();

  ImportAttempt(IngestContext context, ImportRequest request) {
    this.context = context;
    this.request = request;
    rules = ImportRules.of(request);
    dataset = context.findDataset(request.dataset());
  }

  ImportResult importFiles(List<Upload> uploads) {
    // Listed before the files are looked up: a concurrent import of the same file is then either
    // skipped or a conflict, and never mistaken for repeated rows.
    List<SegmentRef> storedSegments = listSegments(dataset);
    selectNewFiles(uploads);
    if (newFilesById.isEmpty()) {
      return createResult(0, Schema.of(), List.of());
    }
    long frontier =
        dataset
            .filter(_ -> !request.backfill())
            .map(DatasetInfo::frontier)
            .orElse(DatasetInfo.NO_FRONTIER);
    var sources =
        new ImportSources(
            List.copyOf(newFilesById.values()),
            rules,
            dataset.map(DatasetInfo::schema).orElse(Schema.of()),
            frontier);
    try (var session = new StagingSession(context, context.catalog().acquireImportLease())) {
      Policy policy = Policy.select(rules, sources.hasRecordIds());
      var repeats =
          new RepeatResolver(policy, storedSegments, context::loadSegment, sources::locateRow);
      long rowCount = stageRows(sources, repeats, session);
      if (rowCount > 0 && policy == Policy.ACCEPT_AS_REVISION) {
        commitImport(session, sources.getSchema(), null);
      } else if (rowCount > 0) {
        commitUnlessOverlapped(session, sources.getSchema(), countRows(storedSegments));
      }
      context.addToCounter("imported_row_count", rowCount);
      return createResult(rowCount, sources.getSchema(), sources.getNotes());
    }
  }

  private void selectNewFiles(List<Upload> uploads) {
    List<ContentHash> fileIds = uploads.stream().map(rules::computeFileId).toList();
    Set<ContentHash> knownIds =
        new HashSet<>(
            context.catalog().call(new CatalogQuery.FindImportedFiles(request.dataset(), fileIds)));
    for (int index = 0; index < uploads.size(); index++) {
      SourceFile file = uploads.get(index).file();
      if (knownIds.add(fileIds.get(index))) {
        newFilesById.put(fileIds.get(index), file);
      } else {
        skippedFileNames.add(file.name());
      }
    }
  }

  private long stageRows(ImportSources sources, RepeatResolver repeats, StagingSession session) {
    try (var directory = context.workspace().createDirectory();
        var partitioner = new EventTimePartitioner(sources.getSchema(), directory.path());
        TaskGroup tasks = context.workspace().createTaskGroup()) {
      long startNanos = System.nanoTime();
      long rowCount = sources.readRows(tasks, partitioner::addBatch);
      long readNanos = System.nanoTime();
      for (Supplier<RecordBatch> partition :
          partitioner.listPartitions(
              EventTimePartitioner.DEFAULT_PARTITION_ROW_COUNT, repeats.acceptsAllRows())) {
        tasks.submitTask(() -> {
          RecordBatch batch = partition.get();
          repeats.resolveRepeats(batch);
          StagingSession.encodeSegments(batch, session::stageSegment);
        });
      }
      tasks.awaitTasks();
      LOGGER.info(
          "Import into {} read {} rows in {} ms and staged them in {} ms",
          request.dataset(),
          rowCount,
          (readNanos - startNanos) / Times.MILLISECOND,
          (System.nanoTime() - readNanos) / Times.MILLISECOND);
      return rowCount;
    }
  }

  /** Commits past concurrent appends, as long as they lie outside this import's event times. */
  private void commitUnlessOverlapped(StagingSession session, Schema schema, long checkedRowCount) {
    long expectedRowCount = checkedRowCount;
    for (int commitCount = 1; ; commitCount++) {
      try {
        commitImport(session, schema, expectedRowCount);
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT || commitCount == MAX_COMMIT_COUNT) {
          throw e;
        }
        List<SegmentRef> segments = listSegments(context.findDataset(request.dataset()));
        if (countRows(segments) == expectedRowCount
            || segments.stream()
                .map(SegmentRef::statistics)
                .filter(statistics -> statistics.maxOrdinal() >= checkedRowCount)
                .anyMatch(session::overlapsEventTimes)) {
          throw e;
        }
        expectedRowCount = countRows(segments);
      }
    }
  }

  private void commitImport(
      StagingSession session, Schema schema, @Nullable Long expectedRowCount) {
    session.commitSegments(segments ->
        new CatalogCommand.CommitImport(
            session.getLease(),
            request.dataset(),
            schema,
            segments,
            List.copyOf(newFilesById.keySet()),
            request.backfill(),
            rules.knownDelayNanos(),
            expectedRowCount));
  }

  private List<SegmentRef> listSegments(Optional<DatasetInfo> info) {
    return info.map(each -> context.catalog().getManifest(each.datasetId()).segments())
        .orElse(List.of());
  }

  private static long countRows(List<SegmentRef> segments) {
    return segments.stream().mapToLong(segment -> segment.statistics().rowCount()).sum();
  }

  private ImportResult createResult(long rowCount, Schema schema, List<String> notes) {
    return new ImportResult(
        request.dataset(),
        rowCount,
        newFilesById.size(),
        skippedFileNames,
        schema.columns(),
        notes);
  }
}
