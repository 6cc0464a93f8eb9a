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
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the import pipeline against a dataset in memory. */
final class ImportFixture {
  private final Map<SegmentRef, Segment> segments = new ConcurrentHashMap<>();
  private ReadOptions options;
  private TimeContext timeContext = TimeContext.createLocal();
  private String knownDelay;
  private Repeats repeats;
  private UnaryOperator<ImportRequest> requestEditor = UnaryOperator.identity();
  private long skippedRowCount;
  private long rowCount;
  private Deferral deferral = Deferral.NONE;
  private LegacyRows legacyRows = LegacyRows.NONE;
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

  ImportFixture withDeferral(long earliestSeconds) {
    return withDeferral(new Deferral(0, earliestSeconds * Times.SECOND));
  }

  ImportFixture withDeferral(Deferral newDeferral) {
    deferral = newDeferral;
    return this;
  }

  ImportFixture withoutDeferral() {
    deferral = Deferral.NONE;
    return this;
  }

  ImportFixture withBackfill() {
    isBackfill = true;
    return withoutDeferral();
  }

  /** Treats the rows so far as those of release 0.4.0, which may have deferred them. */
  ImportFixture withUpgrade(long upgradeSeconds) {
    legacyRows = new LegacyRows(rowCount, upgradeSeconds * Times.SECOND);
    return this;
  }

  List<String> getNotes() {
    return notes;
  }

  StoredRecords getStoredRecords() {
    return new StoredRecords(
        schema,
        frontier,
        segments.keySet().stream().mapToLong(each -> each.statistics().rowCount()).sum(),
        times ->
            segments.keySet().stream()
                .filter(
                    each -> SegmentFilter.ofEventTimes(times).includesSegment(each.statistics()))
                .toList(),
        segments::get,
        deferral,
        legacyRows,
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

  /** Returns the stored rows, in append order. */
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
    for (EncodedSegment segment : staged) {
      RecordBatch batch = storeSegment(segment).readBatch();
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

  private synchronized Segment storeSegment(EncodedSegment encoded) {
    var blobId = new BlobId(GroupId.CATALOG, "import", 1, segments.size());
    var blob = new BlobRef(blobId, ContentHash.ZERO, 0, List.of());
    var statistics = encoded.statistics().shiftOrdinals(rowCount);
    Segment segment = Segment.open(encoded.bytes(), statistics);
    segments.put(new SegmentRef(blob, statistics), segment);
    return segment;
  }
}
