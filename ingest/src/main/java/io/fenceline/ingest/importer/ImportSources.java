package io.fenceline.ingest.importer;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.keys.IncomingKeys;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.mapping.FileTimes;
import io.fenceline.ingest.mapping.HolidayRows;
import io.fenceline.ingest.mapping.KnownMidnightCheck;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.mapping.TimeOfDayCheck;
import io.fenceline.ingest.mapping.VisibleTimes;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one import, with their common schema. Rows are numbered across the files. */
final class ImportSources {
  private record Source(FileSample sample, Map<String, Integer> valueIndexesByName) {}

  private final ImportRules rules;
  private final BooleanSupplier hasTypedKeys;
  private final IncomingKeys keys = new IncomingKeys();
  private final List<Source> sources = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final NavigableMap<Long, Source> sourcesByFirstOrdinal = new TreeMap<>();
  private final Set<String> valueNotes = new ConcurrentSkipListSet<>();
  private final SkippedRows skippedRows = new SkippedRows();
  private final LongAdder prefixedRowCount = new LongAdder();

  /** The rows of exports that became visible after their known times, by their chunk's start. */
  private final NavigableMap<Long, BitSet> lateRows = new ConcurrentSkipListMap<>();

  private final Schema schema;
  private final Schema batchSchema;
  private volatile boolean hasPartialRows;
  private long readRowCount;

  /**
   * Reads the start of each file. {@code hasTypedKeys} is that of {@link RecordConverter}, and the
   * new columns among {@code integerNames} are int64.
   */
  ImportSources(
      List<SourceFile> files,
      ImportRules rules,
      Schema datasetSchema,
      Set<String> integerNames,
      BooleanSupplier hasTypedKeys,
      TaskGroup tasks) {
    this.hasTypedKeys = hasTypedKeys;
    this.rules = rules;
    if (rules.options().keyFromFilename()) {
      FileKeys.checkDirectories(files);
    }
    var resolver = new SchemaResolver(datasetSchema, rules.options());
    resolver.acceptOmittedColumns();
    integerNames.forEach(name -> resolver.addColumnType(name, ColumnType.INT64));
    List<FileSample> samples =
        readSamples(files, file -> FileSample.read(file, rules, resolver), tasks);
    samples.forEach(sample -> resolver.addDistinctNames(sample.mapping()));
    for (FileSample sample : samples) {
      addSource(sample, resolver);
      if ((sample.mapping().recordIdIndex() >= 0) != hasRecordIds()) {
        throw sample
            .file()
            .createError(
                "only one of this file and %s has a record id column; import them separately"
                    .formatted(files.getFirst().name()));
      }
    }
    notes.addAll(resolver.listNotes());
    // An export's columns all exist in its dataset, so its copy keeps them.
    boolean isExport = samples.stream().allMatch(sample -> sample.mapping().hasExportLayout());
    schema = resolver.buildSchema(isExport ? ColumnType.FLOAT64 : null);
    List<String> untypedNames =
        sources.stream()
            .flatMap(source -> source.valueIndexesByName().keySet().stream())
            .distinct()
            .filter(name -> schema.indexOf(name) < 0)
            .toList();
    if (!untypedNames.isEmpty()) {
      notes.add(
          "The columns %s have only missing values, so the dataset gets each with its first value. To add one before that, import with its --type"
              .formatted(untypedNames));
    }
    batchSchema =
        !untypedNames.isEmpty()
                || rules.options().period() != null
                || sources.stream().anyMatch(this::canOmitColumns)
            ? SourceMetadata.appendColumns(schema, SourceMetadata.COLUMN_NAMES)
            : schema;
    if (hasRecordIds() && rules.isRepeatsStated() && rules.repeats() == Repeats.RECORDS) {
      notes.add("--repeats has no effect, because the record id column identifies the records");
    }
  }

  /** {@code hasStoredTime} is that of {@link KnownMidnightCheck#checkImport}. */
  void checkKnownMidnights(Predicate<LongPredicate> hasStoredTime) {
    new KnownMidnightCheck(rules.times())
        .checkImport(
            sources.stream().map(source -> source.sample().knownTimeEvidence()).toList(),
            hasStoredTime);
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns the schema of the batches of {@link #readRows}. */
  Schema getBatchSchema() {
    return batchSchema;
  }

  List<String> getNotes() {
    return List.copyOf(notes);
  }

  /** Returns the request's {@code --repeats}, or else the dataset's. */
  @Nullable Repeats getRepeats() {
    return rules.repeats();
  }

  boolean hasRecordIds() {
    return sources.getFirst().sample().mapping().recordIdIndex() >= 0;
  }

  /** Returns the result of {@link #readRows}. */
  long getRowCount() {
    return readRowCount;
  }

  SkippedRows getSkippedRows() {
    return skippedRows;
  }

  IncomingKeys getKeys() {
    return keys;
  }

  int getFileCount() {
    return sources.size();
  }

  /** Tells whether each row that {@link #readRows} gave has every column of {@link #getSchema}. */
  boolean hasUniformColumns() {
    return !hasPartialRows;
  }

  private boolean canOmitColumns(Source source) {
    return source.valueIndexesByName().size() < schema.columns().size()
        || (source.sample().hasOptionalFields() && !hasNumberedRows());
  }

  /** Such a row revises nothing, so a field that it omits is a null. */
  private boolean hasNumberedRows() {
    return RepeatPolicy.select(rules, hasRecordIds()) == RepeatPolicy.NUMBER_AS_RECORD;
  }

  /** Returns the first ordinal of the file of a row that {@link #readRows} gave. */
  long findFileStart(long ordinal) {
    return requireNonNull(sourcesByFirstOrdinal.floorKey(ordinal));
  }

  /** Converts every row, passing batches to {@code consumer} in parallel. Returns the row count. */
  long readRows(TaskGroup tasks, Consumer<RecordBatch> consumer) {
    long rowCount = 0;
    prefixedRowCount.reset();
    try {
      for (Source source : sources) {
        sourcesByFirstOrdinal.put(rowCount, source);
        rowCount += submitFile(source, rowCount, tasks, consumer);
      }
    } finally {
      // A task's failure concerns an earlier row than a failure of this thread.
      tasks.awaitTasks();
    }
    FileTimes.checkOutliers(sources.stream().map(source -> source.sample().times()).toList());
    rules.times().findNote().ifPresent(notes::add);
    notes.addAll(valueNotes);
    if (skippedRows.getHolidayCount() > 0) {
      notes.add(HolidayRows.NOTE + ": " + skippedRows.getHolidayCount());
    }
    if (prefixedRowCount.sum() > 0) {
      notes.add(TableReader.SKIPPED_ROWS_NOTE + prefixedRowCount.sum());
    }
    readRowCount = rowCount;
    return rowCount;
  }

  /** Exempts a row that replaces a stored version, before which it is never visible. */
  void acceptLateRow(long ordinal) {
    Map.Entry<Long, BitSet> chunk = lateRows.floorEntry(ordinal);
    if (chunk != null && ordinal - chunk.getKey() < Integer.MAX_VALUE) {
      synchronized (lateRows) {
        chunk.getValue().clear((int) (ordinal - chunk.getKey()));
      }
    }
  }

  /** Refuses a new row of an export whose two times differ. Every repeat must be resolved. */
  void checkLateRows() {
    lateRows.forEach((firstOrdinal, rows) ->
        rows.stream()
            .mapToLong(row -> firstOrdinal + row)
            .filter(ordinal -> !skippedRows.hasRow(ordinal))
            .findFirst()
            .ifPresent(ordinal -> {
              List<String> names = findSource(ordinal).sample().mapping().names();
              throw new FencelineException(
                  ErrorCode.INVALID_INPUT,
                  "%s: this row of an export became visible after its known_time, and an import stores only one of the two. Pass --known-time %s for the time of its arrival, or --known-time known_time for the time that its source stated"
                      .formatted(
                          locateRow(ordinal), names.get(ExportLayout.findVisibleTimeIndex(names))));
            }));
  }

  /** Tells whether a row's file has the five columns of an export, in any order. */
  boolean canBeExportRow(long ordinal) {
    return findSource(ordinal).sample().mapping().names().containsAll(ReadOptions.DEFAULT_NAMES);
  }

  private Source findSource(long ordinal) {
    return requireNonNull(sourcesByFirstOrdinal.floorEntry(ordinal)).getValue();
  }

  /** Names the file and line of a row that {@link #readRows} gave, by reading that file again. */
  String locateRow(long ordinal) {
    Map.Entry<Long, Source> entry = requireNonNull(sourcesByFirstOrdinal.floorEntry(ordinal));
    long row = ordinal - entry.getKey();
    var location = new StringBuilder();
    visitChunks(
        entry.getValue(),
        (chunk, firstRow) -> {
          if (row < firstRow + chunk.rowCount()) {
            location.append(chunk.locator().apply((int) (row - firstRow)));
          }
          return location.isEmpty();
        });
    return location.toString();
  }

  /** Returns the file's row count. A file of one chunk is also read by its task. */
  private long submitFile(
      Source source, long firstOrdinal, TaskGroup tasks, Consumer<RecordBatch> consumer) {
    OptionalInt rowCount = source.sample().rowCount();
    if (rowCount.isEmpty()) {
      return convertFile(source, firstOrdinal, tasks::submitTask, consumer);
    }
    tasks.submitTask(() -> convertFile(source, firstOrdinal, Runnable::run, consumer));
    return rowCount.getAsInt();
  }

  /**
   * Reads a file on this thread, and converts its chunks on {@code executor}. Returns the row
   * count.
   */
  private long convertFile(
      Source source, long firstOrdinal, Executor executor, Consumer<RecordBatch> consumer) {
    var converter =
        new RecordConverter(
            source.sample().mapping(),
            source.valueIndexesByName(),
            batchSchema,
            source.sample().times(),
            rules.options(),
            hasTypedKeys);
    return visitChunks(
        source,
        (chunk, firstRow) -> {
          SourceChunk rows = hasNumberedRows() ? chunk.withoutFieldSets() : chunk;
          executor.execute(() -> {
            RecordBatch batch = convertRows(source, converter, rows, firstOrdinal + firstRow);
            if (batch == null) {
              return;
            }
            List<Integer> undecidedIndexes = source.sample().undecidedIndexes();
            if (!undecidedIndexes.isEmpty()) {
              TimeOfDayCheck.checkColumns(
                  rules.times(), source.sample().mapping(), rows, undecidedIndexes);
            }
            if (SourceMetadata.hasPartialRows(batch)) {
              hasPartialRows = true;
            }
            valueNotes.addAll(converter.listNotes());
            keys.addBatch(batch, _ -> firstOrdinal);
            consumer.accept(batch);
          });
          return true;
        });
  }

  /** Leaves out the {@link HolidayRows}, and returns null if there are no others. */
  private @Nullable RecordBatch convertRows(
      Source source, RecordConverter converter, SourceChunk chunk, long firstOrdinal) {
    BitSet holidayRows = HolidayRows.findRows(rules.times(), source.sample().mapping(), chunk);
    if (holidayRows.isEmpty()) {
      RecordBatch batch = converter.convertChunk(chunk, firstOrdinal);
      var rows = new BitSet();
      VisibleTimes.findLateRows(rules.times(), source.sample().mapping(), chunk, batch.knownTimes())
          .forEach(rows::set);
      if (!rows.isEmpty()) {
        lateRows.put(firstOrdinal, rows);
      }
      return batch;
    }
    holidayRows.stream().forEach(row -> skippedRows.addHolidayRow(firstOrdinal + row));
    int[] rows = HolidayRows.listOtherRows(holidayRows, chunk);
    if (rows.length == 0) {
      return null;
    }
    RecordBatch batch = converter.convertChunk(chunk.selectRows(rows), firstOrdinal);
    Arrays.setAll(batch.ordinals(), row -> firstOrdinal + rows[row]);
    return batch;
  }

  private interface ChunkVisitor {
    /** Returns whether to continue. */
    boolean visitChunk(SourceChunk chunk, long firstRow);
  }

  private long visitChunks(Source source, ChunkVisitor visitor) {
    ColumnMapping mapping = source.sample().mapping();
    List<Integer> columnIndexes =
        Stream.concat(
                mapping.listSelectedIndexes().stream(),
                Stream.of(VisibleTimes.findUnusedColumn(rules.times(), mapping)))
            .filter(index -> index >= 0)
            .distinct()
            .sorted()
            .toList();
    long rowCount = 0;
    try (TableReader table = TableReader.open(source.sample().file(), rules.options())) {
      mapping.refuseSkippedData(table, rules.options());
      SourceChunk chunk = table.readChunk(columnIndexes);
      while (chunk != null && visitor.visitChunk(chunk, rowCount)) {
        rowCount += chunk.rowCount();
        chunk = table.readChunk(columnIndexes);
      }
      prefixedRowCount.add(table.getSkippedRowCount());
    }
    return rowCount;
  }

  private static List<FileSample> readSamples(
      List<SourceFile> files, Function<SourceFile, FileSample> readSample, TaskGroup tasks) {
    if (files.size() == 1) {
      // It may still be arriving, and a task must not hold a permit while it waits for a client.
      return List.of(readSample.apply(files.getFirst()));
    }
    FileSample[] samples = new FileSample[files.size()];
    IntStream.range(0, samples.length)
        .forEach(
            index -> tasks.submitTask(() -> samples[index] = readSample.apply(files.get(index))));
    tasks.awaitTasks();
    return List.of(samples);
  }

  private void addSource(FileSample sample, SchemaResolver resolver) {
    Map<String, Integer> indexesByName = resolver.addFile(sample.file(), sample.mapping());
    var source = new Source(sample, indexesByName);
    if (!resolver.addTypes(indexesByName, sample.typesByIndex()::get)) {
      visitChunks(
          source, (chunk, _) -> !resolver.inferTypes(indexesByName, sample.mapping(), chunk));
    }
    notes.addAll(sample.notes());
    sources.add(source);
  }
}
