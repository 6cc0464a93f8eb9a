package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.keys.CheckedKeys;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.ingest.mapping.NumberTypeException;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.FeedConflicts;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to import received files, against the dataset as it is when the attempt starts.
 *
 * <p>Invariant: the commit succeeds only if every stored row with a key and event time of the
 * import was checked, except for a feed's rows that a complete revision replaces whole. Otherwise
 * the attempt fails with {@code SEQUENCE_CONFLICT}.
 */
final class ImportAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportAttempt.class);
  private static final int MAX_COMMIT_COUNT = 100;
  private static final int SEGMENT_ROW_COUNT = 1 << 20;
  private static final int MAX_SAMPLED_SEGMENT_COUNT = 1 << 14;

  private final IngestContext context;
  private final KeySpellingCheck keyCheck;
  private final ImportRequest request;
  private final List<Upload> uploads;
  private final ImportSpec spec;
  private final SpecWriter specWriter;
  private final ImportAuthority authority;
  private final ImportRules rules;
  private final Optional<DatasetInfo> dataset;
  private final ImportFrontiers frontiers;
  private final LegacyRows legacyRows;
  private final long earlierRowCount;
  private final boolean isUpgraded;
  private final FileSelection files;
  private final Optional<ZeroColumns> zeroColumns;
  private final Set<String> typeNotes;
  private final Set<String> notes = new LinkedHashSet<>();
  private Optional<FencelineException> newRowError = Optional.empty();

  /**
   * Reads the dataset's state.
   *
   * @param isUpgraded whether the cluster has feature level 0.7
   * @param earlierRowCount the dataset's rows below this ordinal are from no later request
   * @param typeNotes collects the notes on the types that the import's attempts have changed
   */
  ImportAttempt(
      IngestContext context,
      boolean isUpgraded,
      KeySpellingCheck keyCheck,
      ImportRequest givenRequest,
      List<Upload> uploads,
      ImportAuthority authority,
      TimeContext timeContext,
      LegacyRowRegistry legacyRegistry,
      long earlierRowCount,
      Set<String> typeNotes) {
    this.typeNotes = typeNotes;
    this.earlierRowCount = earlierRowCount;
    this.isUpgraded = isUpgraded;
    this.keyCheck = keyCheck;
    this.authority = authority;
    this.context = context;
    this.uploads = uploads;

    // Otherwise, a dataset that this import creates would count as an earlier release's.
    legacyRegistry.recordDatasets();
    dataset = context.findDataset(givenRequest.dataset());
    // A revert after this read fails the commit, so no reverted specification reads committed rows.
    spec =
        new ImportSpec(
            context.catalog(),
            givenRequest,
            dataset.map(DatasetInfo::schema).orElse(Schema.of()),
            uploads);
    request = spec.getRequest();
    zeroColumns = dataset.map(info -> new ZeroColumns(context, info, isUpgraded));
    legacyRows = dataset.map(legacyRegistry::getRows).orElse(LegacyRows.NONE);
    rules =
        spec.describeErrors(() ->
            ImportRules.of(
                spec.getRequest(),
                context.findRepeats(givenRequest.dataset(), null),
                timeContext.withStoredKeys(this::listStoredKeys)));
    files = new FileSelection(context, spec, rules);
    specWriter = new SpecWriter(context, spec, rules, isUpgraded);
    frontiers =
        dataset
            .map(info -> ImportFrontiers.of(info, request.backfill()))
            .orElse(ImportFrontiers.NONE);
  }

  ImportResult importFiles(ScratchSpace uploadSpace) {
    // The row count was read before the files are looked up: a concurrent import of the same file
    // is then either skipped or a conflict, and never mistaken for repeated rows.
    files.selectNewFiles(uploads);
    notes.addAll(files.listNotes());
    if (files.getNewUploads().isEmpty()) {
      return specWriter.finishWithoutCommit(createResult(0, 0, Schema.of()), uploads);
    }
    try {
      newRowError = spec.checkFiles(files.getNewUploads());
      return spec.describeErrors(() -> {
        files.checkKeyPath();
        return importNewFiles(uploadSpace);
      });
    } catch (RuntimeException e) {
      // A broken upload is the real cause, and a known file is skipped whatever its rows are.
      files.confirmNewFiles();
      throw e;
    }
  }

  /** Starts again if a new column of an export, or a column of zeros, needs the other type. */
  private ImportResult importNewFiles(ScratchSpace uploadSpace) {
    zeroColumns.ifPresent(columns -> columns.planDeclaredTypes(rules.options().types()));
    Set<String> integerNames = new HashSet<>();
    while (true) {
      try {
        return importRows(uploadSpace, integerNames);
      } catch (NumberTypeException e) {
        if (!(e.isExportedInteger() && integerNames.add(e.getColumnName()))
            && zeroColumns
                .filter(columns -> columns.planType(e.getColumnName(), e.getOtherType()))
                .isEmpty()) {
          throw e;
        }
      }
    }
  }

  /** The import then starts again, and compares its rows with the converted ones. */
  private void applyTypes(ZeroColumns columns) {
    if (columns.needsRewrite()) {
      columns.rewriteSegments(authority);
      typeNotes.addAll(columns.listNotes());
      throw new FencelineException(ErrorCode.SEQUENCE_CONFLICT, "Columns have changed their types");
    }
    notes.addAll(typeNotes);
    notes.addAll(columns.listNotes());
  }

  private ImportResult importRows(ScratchSpace uploadSpace, Set<String> integerNames) {
    Schema datasetSchema = dataset.map(DatasetInfo::schema).orElse(Schema.of());
    ImportSources sources;
    try (TaskGroup tasks = context.workspace().createTaskGroup()) {
      sources =
          new ImportSources(
              files.getNewUploads().stream().map(Upload::file).toList(),
              rules,
              zeroColumns.map(ZeroColumns::getSchema).orElse(datasetSchema),
              integerNames,
              () -> dataset.filter(keyCheck::hasTypedSpelling).isPresent(),
              tasks);
    }
    sources.checkKnownMidnights(
        new StoredKnownTimes(
                context,
                request,
                () ->
                    listStoredSegments(SegmentFilter.ALL.withSampleSize(MAX_SAMPLED_SEGMENT_COUNT)))
            ::hasTime);

    var repeats =
        new RepeatResolver(
            RepeatPolicy.select(rules, sources.hasRecordIds()),
            request,
            sources,
            new StoredRecords(
                datasetSchema,
                frontiers,
                getStoredRowCount(),
                times -> listStoredSegments(SegmentFilter.ofEventTimes(times)),
                context::loadSegment,
                legacyRows,
                RepeatedCopies.open(context.catalog(), request.dataset(), isUpgraded),
                context.workspace()::createScratchSpace),
            isFed());
    Workspace workspace = context.workspace();
    try (var sorter =
        new ImportSorter(sources, workspace.createScratchSpace(), workspace.createTaskGroup())) {
      long startNanos = System.nanoTime();
      long readRowCount = sorter.readRows();
      notes.addAll(sources.getNotes());
      files.confirmNewFiles();
      zeroColumns.ifPresent(this::applyTypes);
      long readNanos = System.nanoTime();
      while (!storeRows(sorter, repeats, sources, getStoredRowCount(), uploadSpace)) {
        repeats.startSecondPass();
      }
      LOGGER.info(
          "Import into {} read {} rows in {} ms and stored them in {} ms",
          request.dataset(),
          readRowCount,
          (readNanos - startNanos) / Times.MILLISECOND,
          (System.nanoTime() - readNanos) / Times.MILLISECOND);
      notes.addAll(repeats.getNotes());
      long rowCount =
          readRowCount - repeats.getSkippedRowCount() - sources.getSkippedRows().getHolidayCount();
      context.addToCounter("imported_row_count", rowCount);
      ImportResult result =
          createResult(rowCount, repeats.getSkippedRowCount(), sources.getSchema());
      return repeats.hasNewRows()
          ? specWriter.finishCommit(result, files.getNewUploads().getFirst())
          : specWriter.finishWithoutCommit(result, uploads);
    }
  }

  /** Returns false, and commits nothing, if {@code repeats} needs a second pass. */
  private boolean storeRows(
      ImportSorter sorter,
      RepeatResolver repeats,
      ImportSources sources,
      long checkedRowCount,
      ScratchSpace uploadSpace) {
    try (var session = new StagingSession(context)) {
      sorter.writeSegments(repeats, SEGMENT_ROW_COUNT, session::stageSegment);
      uploadSpace.verifyBlocks();
      if (repeats.needsSecondPass()) {
        return false;
      }
      if (repeats.hasNewRows() && newRowError.isPresent()) {
        throw newRowError.get();
      }
      sources.checkLateRows();
      dataset.ifPresent(
          info -> repeats.getRepeatedCopies().storeMark(context, info, repeats.hasNewRows()));
      if (!repeats.hasNewRows()) {
        return true;
      }
      authority.sizeCheck().accept(session.getStagedByteCount());
      if (repeats.hidesRowFrom(earlierRowCount)) {
        // Fails if the row can be a later request's correction. One stored after this is a
        // conflict.
        var targets = List.of(FenceTargets.formatDataset(request.dataset()));
        context.catalog().call(new CatalogCommand.StampTargets(targets));
      }
      commitUnlessOverlapped(session, repeats, sources, checkedRowCount);
      return true;
    }
  }

  /** Commits past concurrent appends, as long as they have other keys or event times. */
  private void commitUnlessOverlapped(
      StagingSession session, RepeatResolver repeats, ImportSources sources, long checkedRowCount) {
    long expectedRowCount = checkedRowCount;
    FeedConflicts feedConflicts = selectFeedConflicts(repeats);
    CheckedKeys keys =
        keyCheck.checkKeys(request.dataset(), sources.getKeys(), rules.options()).requireValid();
    for (int commitCount = 1; ; commitCount++) {
      try {
        commitImport(session, keys, sources.getSchema(), expectedRowCount, feedConflicts);
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT || commitCount == MAX_COMMIT_COUNT) {
          throw e;
        }
        if (specWriter.reloadSpecs(e)) {
          continue;
        }
        long firstUncheckedOrdinal = expectedRowCount;
        Manifest appended =
            context
                .catalog()
                .getManifest(
                    context.findDataset(request.dataset()).orElseThrow(() -> e).datasetId(),
                    SegmentFilter.ALL.withOrdinals(firstUncheckedOrdinal, Long.MAX_VALUE));
        expectedRowCount = appended.dataset().statistics().rowCount();
        if (expectedRowCount == firstUncheckedOrdinal
            || appended.segments().stream()
                .anyMatch(segment -> repeats.overlapsSegment(segment, firstUncheckedOrdinal))) {
          throw e;
        }
      }
    }
  }

  /** A feed's late rows would make an import of revisions start again without end. */
  private FeedConflicts selectFeedConflicts(RepeatResolver repeats) {
    boolean replacesWholeRows =
        repeats.acceptsRevisions()
            && repeats.hasCompleteRows()
            && isFed()
            && (repeats.hasRecordIds()
                || !context.catalog().call(new CatalogQuery.HasRecordIds(request.dataset())));
    return replacesWholeRows ? FeedConflicts.OVERLAPPING_IF_INCOMPLETE : FeedConflicts.OVERLAPPING;
  }

  private void commitImport(
      StagingSession session,
      CheckedKeys keys,
      Schema schema,
      long expectedRowCount,
      FeedConflicts feedConflicts) {
    try {
      commitImport(session, keys, schema, expectedRowCount, feedConflicts, false);
    } catch (FencelineException e) {
      if (e.getErrorCode() == ErrorCode.BEHIND_FRONTIER && isOpenedSinceStart()) {
        throw new FencelineException(
            ErrorCode.SEQUENCE_CONFLICT, "The dataset was opened during the import", e);
      }
      if (e.getErrorCode() != ErrorCode.BEHIND_FRONTIER || !request.backfill()) {
        throw e;
      }
      authority.beforeBackfill().run();
      commitImport(session, keys, schema, expectedRowCount, feedConflicts, true);
    }
  }

  private void commitImport(
      StagingSession session,
      CheckedKeys keys,
      Schema schema,
      long expectedRowCount,
      FeedConflicts feedConflicts,
      boolean isBackfill) {
    CatalogCommand.PutEntry specWrite = specWriter.planCommit(files.getNewUploads().getFirst());
    CatalogCommand.ImportResult result =
        keys.commitRows(keySetVersion ->
            session.commitSegments(segments ->
                new CatalogCommand.CommitImport(
                    session.getLease(),
                    request.dataset(),
                    schema,
                    segments,
                    files.listNewFileIds(),
                    isBackfill,
                    rules.knownDelayNanos(),
                    expectedRowCount,
                    files.createDetails(specWriter.getImportId()),
                    IngestContext.toRepeatRule(request.repeats()),
                    authority.author(),
                    dataset.map(DatasetInfo::generation).orElse(null),
                    dataset.map(DatasetInfo::schema).orElse(Schema.of()),
                    feedConflicts,
                    keySetVersion,
                    frontiers.acceptsStamp(),
                    specWrite)));
    if (result.isRepeat()) {
      // Only the next attempt can tell whether the other import had the same flags.
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT, "A concurrent import has added the same files");
    }
    noteStamp(result.dataset(), session.getMinStatedTime());
  }

  private boolean isFed() {
    return dataset.filter(info -> info.isLive() && !info.stampsImports()).isPresent();
  }

  /** The rows then lack the superseded times that a stamp needs. */
  private boolean isOpenedSinceStart() {
    return !request.backfill()
        && !frontiers.acceptsStamp()
        && context.findDataset(request.dataset()).filter(DatasetInfo::stampsImports).isPresent();
  }

  private void noteStamp(DatasetInfo committed, long minStatedTime) {
    long stamp = committed.isLive() ? committed.frontier() : committed.frontier() + 1;
    if (frontiers.acceptsStamp() && minStatedTime < stamp) {
      notes.add(
          "The dataset's frontier had passed the known times of some rows, so they are visible from %s. They keep their known times, by which `input %s as stated` reads them"
              .formatted(Times.format(stamp), request.dataset()));
    }
  }

  private Map<String, Set<Long>> listStoredKeys(long time) {
    return listStoredSegments(SegmentFilter.ofEventTimes(new LongRange(time, time))).stream()
        .map(context::loadSegment)
        .flatMap(segment ->
            IntStream.range(0, segment.getKeys().size())
                .boxed()
                .flatMap(key ->
                    IntStream.range(
                            segment.findFirstRowAfter(key, time - 1),
                            segment.findFirstRowAfter(key, time))
                        .mapToObj(row ->
                            Map.entry(
                                segment.getKeys().getString(key),
                                segment.getRecordIds().get(row)))))
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())));
  }

  private long getStoredRowCount() {
    return dataset.map(info -> info.statistics().rowCount()).orElse(0L);
  }

  /** Leaves out the segments that were appended after the attempt's start. */
  private List<SegmentRef> listStoredSegments(SegmentFilter filter) {
    return dataset
        .filter(info ->
            filter.overlapsTimes(
                info.statistics().minEventTime(),
                info.statistics().maxEventTime(),
                info.statistics().maxKnownTime()))
        .map(info ->
            context
                .catalog()
                .getManifest(info.datasetId(), filter.withOrdinals(0, getStoredRowCount()))
                .segments())
        .orElse(List.of());
  }

  private ImportResult createResult(long rowCount, long skippedRowCount, Schema schema) {
    return new ImportResult(
        request.dataset(),
        rowCount,
        files.getNewUploads().size(),
        files.getSkippedFileNames(),
        schema.columns(),
        List.copyOf(notes),
        skippedRowCount,
        null,
        false);
  }
}
