package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.mapping.ValueConverter.Origin;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Converts the chunks of one file to record versions. Thread-safe. */
public final class RecordConverter {
  private static final int MAX_KEY_LENGTH = 256;

  private final ColumnMapping mapping;
  private final Map<String, Integer> valueIndexesByName;
  private final Schema schema;
  private final FileTimes times;
  private final String keySeparator;
  private final boolean hasTextRecordIds;
  private final BooleanSupplier hasTypedKeys;
  private final ValueConverter valueConverter;
  private final Set<String> notes = new ConcurrentSkipListSet<>();

  /**
   * A column of {@code schema} that {@code valueIndexesByName} lacks is null in every row.
   *
   * @param hasTypedKeys whether the dataset's keys have the spelling of typed floats or timestamps
   */
  public RecordConverter(
      ColumnMapping mapping,
      Map<String, Integer> valueIndexesByName,
      Schema schema,
      FileTimes times,
      ReadOptions options,
      BooleanSupplier hasTypedKeys) {
    this.hasTypedKeys = hasTypedKeys;
    this.mapping = mapping;
    this.valueIndexesByName = valueIndexesByName;
    this.schema = schema;
    this.times = times;
    keySeparator = options.getKeySeparator();
    hasTextRecordIds =
        mapping.recordIdIndex() >= 0
            && TextRecordIds.isDeclared(options, mapping.names().get(mapping.recordIdIndex()));
    Origin origin =
        mapping.hasExportLayout()
            ? Origin.EXPORT
            : options.format() == InputFormat.NATIVE ? Origin.NATIVE_BATCH : Origin.OTHER;
    valueConverter = new ValueConverter(new TextValues(options), origin, notes::add);
    int visibleTimeIndex = ExportLayout.findVisibleTimeIndex(mapping.names());
    if (visibleTimeIndex >= 0 && !mapping.listSelectedIndexes().contains(visibleTimeIndex)) {
      notes.add(
          "Column '%s' of an export is not imported: each row keeps its known_time, and the dataset decides when it is visible"
              .formatted(mapping.names().get(visibleTimeIndex)));
    }
    String fileKey = mapping.fileKey();
    if (fileKey != null
        && (!isValidKey(fileKey)
            || (!mapping.keyIndexes().isEmpty() && fileKey.contains(keySeparator)))) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT, "--key-from-filename gives the invalid key '" + fileKey + "'");
    }
  }

  /** Creates a converter that needs neither the cluster's calendars nor its clock. */
  public RecordConverter(
      ColumnMapping mapping,
      Map<String, Integer> valueIndexesByName,
      Schema schema,
      KnownTimeRule knownTimeRule,
      ReadOptions options,
      BooleanSupplier hasTypedKeys) {
    this(
        mapping,
        valueIndexesByName,
        schema,
        new FileTimes(TimeRules.createForFeed(options), mapping, knownTimeRule),
        options,
        hasTypedKeys);
  }

  /** Refuses invalid options now, and not at the first file. */
  public static void checkOptions(ReadOptions options) {
    var _ = TimeRules.createForFeed(options);
    var _ = options.getCharset();
  }

  /** Returns the notes on the chunks that were converted. */
  public List<String> listNotes() {
    return List.copyOf(notes);
  }

  /** Numbers the rows from {@code firstOrdinal}. A bad cell refuses the whole chunk. */
  public RecordBatch convertChunk(SourceChunk chunk, long firstOrdinal) {
    int rowCount = chunk.rowCount();
    ValueColumn keys = convertKeys(chunk);
    FileTimes.ChunkTimes chunkTimes = times.convertChunk(chunk, firstOrdinal);
    SourceChunk dataRows = chunk.withoutFooterRemedy();
    long[] recordIds = convertRecordIds(dataRows);
    times.restoreStoredTimes(
        chunkTimes,
        rowCount,
        row -> String.valueOf(keys.getValue(row)),
        mapping.recordIdIndex() < 0 ? null : recordIds);
    var batch =
        new RecordBatch(
            schema,
            rowCount,
            keys.dictionary(),
            keys.narrowCodes(),
            chunkTimes.eventTimes(),
            recordIds,
            chunkTimes.knownTimes(),
            listOrdinals(firstOrdinal, rowCount),
            convertDeleted(dataRows),
            convertColumns(dataRows));
    return times.addPeriodLengths(dataRows, batch);
  }

  private List<ValueColumn> convertColumns(SourceChunk chunk) {
    List<ValueColumn> columns = new ArrayList<>();
    for (Schema.Column column : schema.columns()) {
      columns.add(
          column.equals(SourceMetadata.COLUMN_NAMES)
              ? new SourceNameEncoder(schema, valueIndexesByName).encodeNames(chunk, columns)
              : convertValues(chunk, column));
    }
    return columns;
  }

  private static long[] listOrdinals(long firstOrdinal, int rowCount) {
    long[] ordinals = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      ordinals[row] = firstOrdinal + row;
    }
    return ordinals;
  }

  private ValueColumn convertKeys(SourceChunk chunk) {
    String fileKey = mapping.fileKey();
    ValueColumn keys =
        fileKey == null
            ? null
            : new ValueColumn(
                ColumnType.STRING, new long[chunk.rowCount()], null, new String[] {fileKey});
    int remainingCount = mapping.keyIndexes().size();
    for (int index : mapping.keyIndexes()) {
      remainingCount--;
      ColumnCells cells =
          valueConverter.spellKeyPart(
              ColumnCells.decode(mapping, chunk, index),
              mapping.valueIndexes().contains(index),
              hasTypedKeys);
      keys = appendKeyPart(keys, cells, remainingCount == 0);
    }
    return requireNonNull(keys);
  }

  private ValueColumn appendKeyPart(
      @Nullable ValueColumn prefixes, ColumnCells cells, boolean isLastPart) {
    if (prefixes == null
        && isLastPart
        && cells.column() instanceof SourceColumn.Typed(ValueColumn column, _)
        && column.type() == ColumnType.STRING
        && findNull(column, cells.chunk().rowCount()) < 0
        && Arrays.stream(column.dictionary()).allMatch(RecordConverter::isValidKey)) {
      return column;
    }
    var dictionary = new StringDictionary();
    long[] codes =
        cells.convertCells(row -> {
          String part = prefixes == null ? cells.getKeyPart(row) : cells.getOptionalKeyPart(row);
          if (!isLastPart && part.contains(keySeparator)) {
            throw new CellException(
                "contains '%s', which joins the key's parts. Choose another --key-separator"
                    .formatted(keySeparator));
          }
          String key = prefixes == null ? part : prefixes.getValue(row) + keySeparator + part;
          if (isLastPart && part.isEmpty() && !isValidKey(key)) {
            throw new CellException(
                "is empty, so the key would end with a space. Choose another --key-separator");
          }
          return dictionary.intern(ValueConverter.requireValidString(key, MAX_KEY_LENGTH));
        });
    return new ValueColumn(ColumnType.STRING, codes, null, dictionary.toArray());
  }

  private static boolean isValidKey(String key) {
    return !key.isEmpty()
        && ColumnNames.trimText(key).equals(key)
        && ValueConverter.isValidString(key, MAX_KEY_LENGTH);
  }

  private static int findNull(ValueColumn column, int rowCount) {
    for (int row = 0; column.nulls() != null && row < rowCount; row++) {
      if (column.isNull(row)) {
        return row;
      }
    }
    return -1;
  }

  private long[] convertRecordIds(SourceChunk chunk) {
    if (mapping.recordIdIndex() < 0) {
      return new long[chunk.rowCount()];
    }
    ColumnCells cells = ColumnCells.decode(mapping, chunk, mapping.recordIdIndex());
    ValueColumn ids =
        hasTextRecordIds
            ? new ValueColumn(ColumnType.INT64, TextRecordIds.convertIds(cells), null)
            : convertIntegerIds(cells);
    int nullRow = findNull(ids, chunk.rowCount());
    if (nullRow >= 0) {
      throw cells.createError(
          ErrorCode.INVALID_INPUT, nullRow, "is null, but every row needs a record id");
    }
    for (int row = 0; row < chunk.rowCount(); row++) {
      if (AssignedIds.isRoundedStart(ids.values()[row])) {
        throw cells.createError(
            ErrorCode.INVALID_INPUT,
            row,
            "is an assigned record id that a spreadsheet has rounded. Export the rows again, and keep this column as text");
      }
    }
    return ids.values();
  }

  private ValueColumn convertIntegerIds(ColumnCells cells) {
    try {
      return valueConverter.convertValues(cells, ColumnType.INT64);
    } catch (FencelineException e) {
      throw new FencelineException(
          e.getErrorCode(),
          String.valueOf(e.getMessage())
              .replace(
                  TextValues.WIDENING_REMEDY,
                  "For record ids of text, pass --type '%s=string'".formatted(cells.name())),
          e);
    }
  }

  private boolean[] convertDeleted(SourceChunk chunk) {
    if (mapping.deletedIndex() < 0) {
      return new boolean[chunk.rowCount()];
    }
    ColumnCells cells = ColumnCells.decode(mapping, chunk, mapping.deletedIndex());
    boolean[] deleted = valueConverter.convertValues(cells, ColumnType.BOOLEAN).findTrueRows();
    boolean isDelayed = times.getKnownTimeRule() instanceof KnownTimeRule.Delayed;
    for (int row = 0; isDelayed && row < chunk.rowCount(); row++) {
      if (deleted[row]) {
        throw cells.createError(
            ErrorCode.INVALID_INPUT,
            row,
            "cancels a record. --known-delay would date this revision as early as its original");
      }
    }
    return deleted;
  }

  private ValueColumn convertValues(SourceChunk chunk, Schema.Column column) {
    Integer index = valueIndexesByName.get(column.name());
    if (index != null) {
      return valueConverter.convertValueColumn(
          ColumnCells.decode(mapping, chunk, index), column.type());
    }
    boolean[] nulls = new boolean[chunk.rowCount()];
    Arrays.fill(nulls, true);
    return new ValueColumn(column.type(), new long[chunk.rowCount()], nulls);
  }
}
