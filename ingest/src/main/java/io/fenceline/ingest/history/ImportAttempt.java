package io.fenceline.ingest.history;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.history.RepeatResolver.Policy;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.CatalogQuery;
import io.fenceline.rpc.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
  private static final int SEGMENT_ROW_COUNT = 1 << 20;

  private final IngestContext context;
  private final ImportRequest request;
  private final ImportRules rules;
  private final Optional<DatasetInfo> dataset;
  private final List<Upload> newUploads = new ArrayList<>();
  private final List<String> skippedFileNames = new ArrayList<>();
  private boolean hasUnconfirmedFiles;

  ImportAttempt(IngestContext context, ImportRequest request, TimeContext timeContext) {
    this.context = context;
    this.request = request;
    rules = ImportRules.of(request, timeContext);
    dataset = context.findDataset(request.dataset());
  }

  ImportResult importFiles(List<Upload> uploads, ScratchSpace uploadSpace) {
    // Listed before the files are looked up: a concurrent import of the same file is then either
    // skipped or a conflict, and never mistaken for repeated rows.
    List<SegmentRef> storedSegments = listSegments(dataset);
    selectNewFiles(uploads);
    if (newUploads.isEmpty()) {
      return createResult(0, Schema.of(), List.of());
    }
    try {
      return importNewFiles(storedSegments, uploadSpace);
    } catch (RuntimeException e) {
      // A broken upload is the real cause, and a known file is skipped whatever its rows are.
      confirmNewFiles();
      throw e;
    }
  }

  private ImportResult importNewFiles(List<SegmentRef> storedSegments, ScratchSpace uploadSpace) {
    long frontier =
        dataset
            .filter(_ -> !request.backfill())
            .map(DatasetInfo::frontier)
            .orElse(DatasetInfo.NO_FRONTIER);
    ImportSources sources;
    try (TaskGroup tasks = context.workspace().createTaskGroup()) {
      sources =
          new ImportSources(
              newUploads.stream().map(Upload::file).toList(),
              rules,
              dataset.map(DatasetInfo::schema).orElse(Schema.of()),
              frontier,
              tasks);
    }
    try (var session = new StagingSession(context, context.catalog().acquireImportLease())) {
      Policy policy = Policy.select(rules, sources.hasRecordIds());
      var repeats =
          new RepeatResolver(
              policy, new StoredRecords(storedSegments, context::loadSegment), sources::locateRow);
      long rowCount = stageRows(sources, repeats, session);
      uploadSpace.verifyBlocks();
      if (rowCount > 0 && policy == Policy.ACCEPT_AS_REVISION) {
        commitImport(session, sources.getSchema(), null);
      } else if (rowCount > 0) {
        commitUnlessOverlapped(session, sources.getSchema(), countRows(storedSegments));
      }
      context.addToCounter("imported_row_count", rowCount);
      return createResult(rowCount, sources.getSchema(), sources.getNotes());
    }
  }

  /** Assumes that a file is new while it is still arriving. */
  private void selectNewFiles(List<Upload> uploads) {
    if (!uploads.stream().allMatch(upload -> upload.contentHash().isDone())) {
      newUploads.addAll(uploads);
      hasUnconfirmedFiles = true;
      return;
    }
    Set<ContentHash> knownIds = new HashSet<>(findImportedFiles(uploads));
    for (Upload upload : uploads) {
      if (knownIds.add(rules.computeFileId(upload))) {
        newUploads.add(upload);
      } else {
        skippedFileNames.add(upload.file().name());
      }
    }
  }

  private void confirmNewFiles() {
    if (hasUnconfirmedFiles && !findImportedFiles(newUploads).isEmpty()) {
      throw new FencelineException(ErrorCode.SEQUENCE_CONFLICT, "The file is already imported");
    }
    hasUnconfirmedFiles = false;
  }

  private List<ContentHash> findImportedFiles(List<Upload> uploads) {
    return context
        .catalog()
        .call(new CatalogQuery.FindImportedFiles(request.dataset(), listFileIds(uploads)));
  }

  private List<ContentHash> listFileIds(List<Upload> uploads) {
    return uploads.stream().map(rules::computeFileId).toList();
  }

  private long stageRows(ImportSources sources, RepeatResolver repeats, StagingSession session) {
    Workspace workspace = context.workspace();
    try (var sorter =
        new ImportSorter(sources, workspace.createScratchSpace(), workspace.createTaskGroup())) {
      long startNanos = System.nanoTime();
      long rowCount = sorter.readRows();
      confirmNewFiles();
      long readNanos = System.nanoTime();
      sorter.writeSegments(repeats, SEGMENT_ROW_COUNT, session::stageSegment);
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
            listFileIds(newUploads),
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
        request.dataset(), rowCount, newUploads.size(), skippedFileNames, schema.columns(), notes);
  }
}
