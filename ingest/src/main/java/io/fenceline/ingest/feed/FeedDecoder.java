package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.mapping.AmbiguousPoints;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.HolidayRows;
import io.fenceline.ingest.mapping.KnownTimeRule;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.mapping.TimeOfDayCheck;
import io.fenceline.ingest.mapping.TimeRules;
import io.fenceline.ingest.mapping.TimeSampleChecks;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the files of one feed into batches without known times. A column's type is that of the
 * dataset, or else of its first values; until it has one, batches omit it. If a row can omit a
 * field or has an untyped one, the batch has {@link SourceMetadata#COLUMN_NAMES}. Not thread-safe.
 */
public final class FeedDecoder {
  /** Every local midnight is a multiple of this. */
  private static final long ZONE_OFFSET_STEP_NANOS = Duration.ofMinutes(15).toNanos();

  private final ReadOptions options;
  private final BooleanSupplier hasTypedKeys;
  private boolean checksKnownColumns;
  private boolean skipsHolidayRows;
  private boolean hasSkippedRows;

  /** Whether this decoder has read all rows of the dataset, and they are all at midnight. */
  private boolean hasOnlyMidnights;

  private @Nullable LongPredicate hasStoredTimesOfDay;
  private Consumer<String> notes = _ -> {};
  private UnaryOperator<List<String>> listAbsentNames = _ -> List.of();
  private final Map<String, Schema.Column> knownColumns = new LinkedHashMap<>();

  public FeedDecoder(Schema datasetSchema, ReadOptions options) {
    this(datasetSchema, options, () -> false);
  }

  /** {@code hasTypedKeys} is that of {@link RecordConverter}. */
  public FeedDecoder(Schema datasetSchema, ReadOptions options, BooleanSupplier hasTypedKeys) {
    this.hasTypedKeys = hasTypedKeys;
    this.options = options;
    addKnownColumns(datasetSchema);
    hasOnlyMidnights = knownColumns.isEmpty();
  }

  /** Lets JSON Lines omit the fields that {@code listAbsentNames} returns for the present ones. */
  public FeedDecoder acceptAbsentFields(UnaryOperator<List<String>> listAbsentNames) {
    this.listAbsentNames = listAbsentNames;
    return this;
  }

  /**
   * Lets each block of a stream of JSON Lines omit the {@link OptionalFields} that an earlier block
   * or the dataset has.
   */
  public FeedDecoder acceptOptionalFields() {
    var optionalFields = new OptionalFields(options);
    Set<String> seenNames = new HashSet<>(knownColumns.keySet());
    return acceptAbsentFields(fields -> {
      seenNames.addAll(optionalFields.listPresentNames(fields));
      List<String> unknownNames = optionalFields.listAbsentNames(seenNames);
      return optionalFields.listAbsentNames(fields).stream()
          .filter(name -> !unknownNames.contains(name))
          .toList();
    });
  }

  /** Checks a whole file's numbers as an import does. A block of a stream is too small a sample. */
  public FeedDecoder checkKnownColumns() {
    checksKnownColumns = true;
    return this;
  }

  /**
   * Refuses midnights beside a column of times of day, unless {@code hasStoredTimesOfDay} accepts
   * one of those midnights. See {@link StoredTimesOfDay}.
   */
  public FeedDecoder checkMidnights(LongPredicate hasStoredTimesOfDay) {
    this.hasStoredTimesOfDay = hasStoredTimesOfDay;
    return this;
  }

  /** Leaves out the {@link HolidayRows}. */
  public FeedDecoder skipHolidayRows() {
    skipsHolidayRows = true;
    return this;
  }

  /** Passes the notes on valid rows to {@code notes}, once for each batch that they concern. */
  public FeedDecoder reportNotes(Consumer<String> notes) {
    this.notes = notes;
    return this;
  }

  /** Passes the rows of {@code file} to {@code consumer}, in order and in bounded batches. */
  public void decodeFile(SourceFile file, Consumer<RecordBatch> consumer) {
    decodeTable(TableReader.open(file, options), consumer);
  }

  private void decodeTable(TableReader table, Consumer<RecordBatch> consumer) {
    SourceFile file = table.getFile();
    try (table) {
      table.addAbsentColumns(listAbsentNames);
      ColumnMapping mapping = ColumnMapping.resolveForFeed(table, options);

      var resolver = new SchemaResolver(new Schema(List.copyOf(knownColumns.values())), options);
      resolver.acceptOmittedColumns();
      Map<String, Integer> valueIndexes = resolver.addFile(file, mapping);

      List<Integer> selectedIndexes = mapping.listSelectedIndexes();
      // A native batch has no text to misread.
      boolean hasNewTextColumns =
          options.format() != InputFormat.NATIVE
              && !knownColumns.keySet().containsAll(valueIndexes.keySet());
      boolean checksNumbers = checksKnownColumns && table.suggestsDecimalComma();
      boolean needsSampleCheck = hasNewTextColumns || checksNumbers;
      boolean hasUntypedColumns = false;
      for (SourceChunk chunk = table.readChunk(selectedIndexes);
          chunk != null;
          chunk = table.readChunk(selectedIndexes)) {
        chunk = removeHolidayRows(mapping, chunk);
        if (chunk.rowCount() == 0) {
          continue;
        }
        Map<String, Integer> untypedIndexes = new LinkedHashMap<>(valueIndexes);
        untypedIndexes.keySet().removeAll(knownColumns.keySet());
        resolver.inferTypes(untypedIndexes, mapping, chunk);
        Schema schema = resolver.buildSchema(null);
        hasUntypedColumns |=
            valueIndexes.keySet().stream().anyMatch(name -> schema.indexOf(name) < 0);
        var converter =
            new RecordConverter(
                mapping,
                valueIndexes,
                chunk.fieldSets() == null && !(hasNewTextColumns && hasUntypedColumns)
                    ? schema
                    : SourceMetadata.appendColumns(schema, SourceMetadata.COLUMN_NAMES),
                new KnownTimeRule.Arrival(),
                options,
                hasTypedKeys);
        RecordBatch batch = converter.convertChunk(chunk, 0);
        boolean hasNewValues =
            untypedIndexes.keySet().stream().anyMatch(name -> schema.indexOf(name) >= 0);
        SourceChunk rows = chunk;
        if (batch.rowCount() > 0 && batch.eventTimes()[0] % Times.SECOND != 0) {
          // No date has a fraction of a second, so a batch of ticks is not parsed again.
          hasOnlyMidnights = false;
          hasStoredTimesOfDay = null;
        } else if (options.format() != InputFormat.NATIVE) {
          checkOptions(() ->
              checkTimesOfDay(
                  file, mapping, rows, hasNewValues ? untypedIndexes.values() : List.of()));
          checkAgainstStoredTimes(file, mapping, rows, batch.eventTimes()[0]);
        }
        if (needsSampleCheck && (checksNumbers || hasNewValues)) {
          if (table.suggestsDecimalComma()) {
            checkOptions(() ->
                AmbiguousPoints.checkColumns(mapping, rows, resolver, options).forEach(notes));
          }
          needsSampleCheck = false;
        }
        if (mapping.recordIdIndex() < 0) {
          Arrays.fill(batch.recordIds(), RecordBatch.NO_RECORD_ID);
        }
        if (options.format() != InputFormat.NATIVE) {
          TimeSampleChecks.findEventTimeNote(options, mapping, rows, batch.eventTimes()[0])
              .ifPresent(notes);
        }
        resolver.listNotes().forEach(notes);
        table.listNotes(selectedIndexes).forEach(notes);
        converter.listNotes().forEach(notes);
        consumer.accept(batch);
        addKnownColumns(schema);
      }
      if (table.getSkippedRowCount() > 0) {
        notes.accept(TableReader.SKIPPED_ROWS_NOTE + table.getSkippedRowCount());
      }
    }
  }

  /** Decodes all of {@code file} as one batch, which must have rows and fit the batch limit. */
  public RecordBatch decodeBatch(SourceFile file) {
    return decodeBatch(TableReader.open(file, options));
  }

  /** As {@link #decodeBatch(SourceFile)}. Closes {@code table}. */
  public RecordBatch decodeBatch(TableReader table) {
    SourceFile file = table.getFile();
    List<RecordBatch> parts = new ArrayList<>();
    decodeTable(
        table,
        part -> {
          parts.add(part);
          int maxRowCount =
              FeedApi.getMaxBatchRowCount(SourceMetadata.getValueSchema(part.schema()));
          if (parts.stream().mapToLong(RecordBatch::rowCount).sum() > maxRowCount) {
            throw new FencelineException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s: a batch with these columns has at most %d rows"
                    .formatted(file.name(), maxRowCount));
          }
        });
    if (parts.isEmpty()) {
      throw file.createError(
          "a batch needs at least one row"
              + (hasSkippedRows ? " besides the empty rows of holidays" : ""));
    }
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var builder = new RecordBatchBuilder(parts.getLast().schema());
    parts.forEach(builder::addBatch);
    return builder.build();
  }

  /**
   * Converts a native batch to the dataset's columns. Only floats that are not integers widen an
   * int64 column, because the sender may have chosen its type before that column existed.
   */
  public static RecordBatch decodeNativeBatch(
      Schema datasetSchema, ReadOptions options, SourceFile file, Consumer<String> notes) {
    RecordBatch batch = new FeedDecoder(Schema.of(), options).decodeBatch(file);
    if (datasetSchema.hasColumns(SourceMetadata.getValueSchema(batch.schema()))) {
      return batch;
    }
    List<Schema.Column> columns = new ArrayList<>();
    for (Schema.Column column : datasetSchema.columns()) {
      boolean isWidened = column.type() == ColumnType.INT64 && needsFloats(batch, column.name());
      columns.add(isWidened ? new Schema.Column(column.name(), ColumnType.FLOAT64) : column);
    }
    List<String> allNotes = new ArrayList<>();
    RecordBatch converted =
        new FeedDecoder(new Schema(columns), options).reportNotes(allNotes::add).decodeBatch(file);
    // The sender has chosen its columns, and feed send has already printed the other notes.
    if (!SourceMetadata.listValueNames(batch.schema())
        .containsAll(SourceMetadata.listValueNames(converted.schema()))) {
      allNotes.forEach(notes);
    }
    return converted;
  }

  private static boolean needsFloats(RecordBatch batch, String columnName) {
    int index = batch.schema().indexOf(columnName);
    return index >= 0
        && IntStream.range(0, batch.rowCount())
            .anyMatch(row ->
                batch.columns().get(index).getValue(row) instanceof Double value
                    && !ValueColumn.isExactInteger(value));
  }

  private SourceChunk removeHolidayRows(ColumnMapping mapping, SourceChunk chunk) {
    if (!skipsHolidayRows || options.sessionClose() == null) {
      return chunk;
    }
    BitSet rows = HolidayRows.findRows(TimeRules.createForFeed(options), mapping, chunk);
    if (rows.isEmpty()) {
      return chunk;
    }
    hasSkippedRows = true;
    notes.accept(HolidayRows.NOTE);
    return chunk.selectRows(HolidayRows.listOtherRows(rows, chunk));
  }

  private void addKnownColumns(Schema schema) {
    schema.columns().forEach(column -> knownColumns.put(column.name(), column));
  }

  private void checkTimesOfDay(
      SourceFile file, ColumnMapping mapping, SourceChunk chunk, Collection<Integer> newIndexes) {
    TimeRules rules = TimeRules.createForFeed(options);
    hasOnlyMidnights = hasOnlyMidnights && TimeOfDayCheck.hasOnlyMidnights(rules, mapping, chunk);
    if (hasOnlyMidnights || TimeOfDayCheck.hasOnlyDates(rules, mapping, chunk)) {
      checkAllColumns(rules, file, mapping, chunk);
    } else if (!newIndexes.isEmpty()) {
      // A batch of timestamps can have only midnights, so the dataset's columns are not checked.
      TimeOfDayCheck.checkColumns(rules, mapping, chunk, newIndexes);
    }
  }

  /** The dataset is consulted only for a batch that would be refused as one of dates. */
  private void checkAgainstStoredTimes(
      SourceFile file, ColumnMapping mapping, SourceChunk chunk, long firstTime) {
    if (hasStoredTimesOfDay == null) {
      return;
    }
    TimeRules rules = TimeRules.createForFeed(options);
    if (firstTime % ZONE_OFFSET_STEP_NANOS != 0
        || !TimeOfDayCheck.hasOnlyMidnights(rules, mapping, chunk)) {
      // The dataset may not have this batch yet when a later one is checked.
      hasStoredTimesOfDay = null;
      return;
    }
    try {
      checkOptions(() -> checkAllColumns(rules, file, mapping, chunk));
    } catch (FencelineException e) {
      if (!hasStoredTimesOfDay.test(firstTime)) {
        throw e;
      }
      hasStoredTimesOfDay = null;
    }
  }

  private static void checkAllColumns(
      TimeRules rules, SourceFile file, ColumnMapping mapping, SourceChunk chunk) {
    TimeOfDayCheck.checkColumns(rules, mapping, chunk, mapping.valueIndexes());
    TimeOfDayCheck.checkUnselectedColumns(rules, file, mapping, chunk);
  }

  /** Applies an import's {@code check} to valid rows. A failure is the options' fault. */
  private static void checkOptions(Runnable check) {
    try {
      check.run();
    } catch (FencelineException e) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e);
    }
  }
}
