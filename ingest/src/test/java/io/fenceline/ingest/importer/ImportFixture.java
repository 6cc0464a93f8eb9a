package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.core.segment.query.DatasetReader;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the import pipeline against a dataset in memory. */
final class ImportFixture {
  private final Map<BlobRef, byte[]> blobs = new ConcurrentHashMap<>();
  private final Set<SegmentRef> segments = ConcurrentHashMap.newKeySet();
  private ReadOptions options;
  private TimeContext timeContext = TimeContext.createLocal();
  private String knownDelay;
  private Repeats repeats;
  private UnaryOperator<ImportRequest> requestEditor = UnaryOperator.identity();
  private long skippedRowCount;
  private long rowCount;
  private long stamp = StatedTimes.NO_STAMP;
  private LegacyRows legacyRows = LegacyRows.NONE;
  private List<RepeatedCopies.Mark> repeatedCopies = List.of();
  private boolean isBackfill;
  private long frontier = DatasetInfo.NO_FRONTIER;
  private Schema schema = Schema.of();
  private List<String> notes = List.of();

  /** Takes the members of the options' JSON object, with single quotes. */
  ImportFixture(String members) {
    withOptions(members);
  }

  ImportFixture withOptions(String members) {
    options = ReadOptions.fromJson("{" + members.replace('\'', '"') + "}");
    return this;
  }

  ImportFixture withTimeContext(TimeContext context) {
    timeContext = context;
    return this;
  }

  ImportFixture withKnownDelay(String delay) {
    knownDelay = delay;
    return this;
  }

  ImportFixture withRepeats(Repeats meaning) {
    repeats = meaning;
    return this;
  }

  ImportFixture withRequest(UnaryOperator<ImportRequest> editor) {
    requestEditor = editor;
    return this;
  }

  long getSkippedRowCount() {
    return skippedRowCount;
  }

  ImportFixture withFrontier(String time) {
    frontier = Times.parse(time);
    return this;
  }

  ImportFixture withFrontier(long time) {
    frontier = time;
    return this;
  }

  /** Opens the dataset, and commits the next imports at {@code seconds}. */
  ImportFixture withStamp(long seconds) {
    return withStampNanos(seconds * Times.SECOND);
  }

  ImportFixture withStampNanos(long time) {
    stamp = time;
    isBackfill = false;
    return this;
  }

  ImportFixture withBackfill() {
    stamp = StatedTimes.NO_STAMP;
    isBackfill = true;
    return this;
  }

  /** Treats the late rows so far as those that release 0.5.0 deferred. */
  ImportFixture withDeferredExports() {
    legacyRows = new LegacyRows(0, Long.MIN_VALUE, true);
    return this;
  }

  /** Returns the action that reverts the dataset to its present rows. */
  Runnable saveState() {
    var savedSegments = Set.copyOf(segments);
    Schema savedSchema = schema;
    long savedRowCount = rowCount;
    return () -> {
      segments.clear();
      segments.addAll(savedSegments);
      schema = savedSchema;
      rowCount = savedRowCount;
    };
  }

  /** Merges all segments, as a compaction does. */
  void mergeSegments() {
    var rows = new RecordBatchBuilder(SourceMetadata.appendAllColumns(schema));
    segments.forEach(segment ->
        rows.addBatch(
            SourceMetadata.resolveColumnNames(loadSegment(segment.toCompleteView()).readBatch())));
    if (rows.getRowCount() > 0) {
      segments.clear();
      EncodedSegment merged = SegmentWriter.write(rows.build());
      storeSegment(merged.bytes(), merged.statistics());
    }
  }

  Segment loadSegment(SegmentRef segment) {
    return Segment.open(blobs.get(segment.blob()), segment.statistics());
  }

  /** Treats the rows so far as those of release 0.4.0, which may have deferred them. */
  ImportFixture withUpgrade(long upgradeSeconds) {
    legacyRows = new LegacyRows(rowCount, upgradeSeconds * Times.SECOND, false);
    return this;
  }

  List<String> getNotes() {
    return notes;
  }

  StoredRecords getStoredRecords() {
    return new StoredRecords(
        schema,
        new ImportFrontiers(
            isBackfill ? DatasetInfo.NO_FRONTIER : frontier,
            stamp,
            stamp != StatedTimes.NO_STAMP,
            segments.stream()
                .map(each -> each.statistics().stated())
                .anyMatch(each -> each != null && each.hasLateVersions())),
        segments.stream().mapToLong(each -> each.statistics().rowCount()).sum(),
        times ->
            segments.stream()
                .filter(
                    each -> SegmentFilter.ofEventTimes(times).includesSegment(each.statistics()))
                .toList(),
        segment -> loadSegment(segment.toCompleteView()),
        legacyRows,
        new RepeatedCopies(() -> repeatedCopies),
        this::createScratchSpace);
  }

  Schema getSchema() {
    return schema;
  }

  List<String> importText(String text) {
    return importBytes("t.csv", text.getBytes(UTF_8));
  }

  List<String> importBytes(String name, byte[] bytes) {
    return importFiles(List.of(SourceFile.of(name, bytes)));
  }

  List<String> importFile(Path file) {
    return importFiles(List.of(SourceFile.of(file.getFileName().toString(), file)));
  }

  /** Returns the stored rows with their visible times, in append order. */
  List<String> importFiles(List<SourceFile> files) {

    ImportRequest request =
        requestEditor.apply(
            ImportRequest.of("d")
                .withOptions(options)
                .withKnownDelay(knownDelay)
                .withRepeats(repeats)
                .withBackfill(isBackfill));
    var rules = ImportRules.of(request, null, timeContext);
    var tasks = new TaskGroup(new Semaphore(2));
    var sources = new ImportSources(files, rules, schema, Set.of(), () -> false, tasks);
    var resolver =
        new RepeatResolver(
            RepeatPolicy.select(rules, sources.hasRecordIds()),
            request,
            sources,
            getStoredRecords(),
            false);
    Map<Long, String> rowsByOrdinal = new ConcurrentSkipListMap<>();
    Queue<EncodedSegment> staged = new ConcurrentLinkedQueue<>();
    ScratchSpace space = createScratchSpace();
    try (var sorter = new ImportSorter(sources, space, tasks)) {
      sorter.readRows();
      sorter.writeSegments(resolver, 5_000, staged::add);
      if (resolver.needsSecondPass()) {
        staged.clear();
        resolver.startSecondPass();
        sorter.writeSegments(resolver, 5_000, staged::add);
      }
    }
    sources.checkLateRows();
    repeatedCopies = resolver.getRepeatedCopies().appendMark(repeatedCopies, 1, rowCount);
    for (EncodedSegment segment : staged) {
      RecordBatch batch =
          storeSegment(
                  segment.bytes(),
                  segment.statistics().shiftOrdinals(rowCount).withCommitStamp(stamp))
              .readBatch();
      RecordBatch stored =
          new RecordBatchBuilder(SourceMetadata.getValueSchema(batch.schema()))
              .addBatch(batch)
              .build();
      List<String> rows = TestRows.formatRows(stored);
      for (int row = 0; row < rows.size(); row++) {
        rowsByOrdinal.put(stored.ordinals()[row], rows.get(row));
      }
    }
    assertThat(List.copyOf(rowsByOrdinal.keySet()))
        .isEqualTo(LongStream.range(rowCount, rowCount + rowsByOrdinal.size()).boxed().toList());
    rowCount += rowsByOrdinal.size();
    skippedRowCount = resolver.getSkippedRowCount();
    Map<String, Schema.Column> columns = new LinkedHashMap<>();
    Stream.concat(schema.columns().stream(), sources.getSchema().columns().stream())
        .forEach(column -> columns.put(column.name(), column));
    schema = new Schema(List.copyOf(columns.values()));
    notes = Stream.concat(sources.getNotes().stream(), resolver.getNotes().stream()).toList();
    return List.copyOf(rowsByOrdinal.values());
  }

  private ScratchSpace createScratchSpace() {
    return new ScratchSpace(Path.of(System.getProperty("java.io.tmpdir")));
  }

  private Segment storeSegment(byte[] bytes, SegmentStatistics statistics) {
    var blobId = new BlobId(GroupId.CATALOG, "import", 1, blobs.size());
    var segment = new SegmentRef(new BlobRef(blobId, ContentHash.ZERO, 0, List.of()), statistics);
    blobs.put(segment.blob(), bytes);
    segments.add(segment);
    return loadSegment(segment.toCompleteView());
  }

  /** Returns the batches that {@code read} gets from the segments in the selected view. */
  List<RecordBatch> readRows(
      UnaryOperator<SegmentStatistics> viewSelector,
      BiConsumer<DatasetReader, Consumer<RecordBatch>> read) {
    List<RecordBatch> batches = new ArrayList<>();
    try (var reader =
        new DatasetReader(
            SourceMetadata.appendColumns(schema, TimeColumns.STATED_TIME),
            segments.stream()
                .map(each -> new SegmentRef(each.blob(), viewSelector.apply(each.statistics())))
                .toList(),
            this::loadSegment,
            new ScratchMemory(Path.of(System.getProperty("java.io.tmpdir"))))) {
      read.accept(reader, batches::add);
    }
    return batches;
  }
}
