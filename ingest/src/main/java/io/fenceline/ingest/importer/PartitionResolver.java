package io.fenceline.ingest.importer;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.ingest.SourceMetadata;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link RepeatRules} to one event time partition, which holds all the imported rows that
 * can repeat each other. Its rows of one key are consecutive. Not thread-safe.
 */
final class PartitionResolver implements RepeatRules.Outcomes {
  private record Refusal(int row, ErrorCode code, Supplier<String> reason) {}

  private record KeyRange(String key, int fromRow, int toRow) {}

  private final RepeatRules rules;
  private final RecordBatch partition;
  private final long[] sourceKnownTimes;
  private final IntFunction<RowVersion> importedReader;
  private final @Nullable ValueColumn sourceColumnNames;
  private final SkippedRows skippedRows;
  private final Set<String> notes;
  private final LongSupplier extraOrdinals;
  private final Schema wideSchema;
  private final RecordBatchBuilder restatedRows;
  private final BitSet skipped = new BitSet();
  private final Int2ObjectMap<RowVersion> filledVersionsByRow = new Int2ObjectOpenHashMap<>();
  private @Nullable ValueColumn supersededTimes;
  private @Nullable Refusal refusal;
  private long maxHiddenOrdinal = -1;

  /**
   * Takes over the known times of {@code rows}, and adds to the import's {@code notes}.
   *
   * @param extraOrdinals gives the ordinals after those of the files' rows
   */
  PartitionResolver(
      RepeatRules rules,
      RecordBatch rows,
      SkippedRows skippedRows,
      Set<String> notes,
      LongSupplier extraOrdinals) {
    this.extraOrdinals = extraOrdinals;
    wideSchema = SourceMetadata.appendAllColumns(rules.schema());
    restatedRows = new RecordBatchBuilder(wideSchema, 1);
    this.rules = rules;
    this.skippedRows = skippedRows;
    this.notes = notes;
    sourceKnownTimes = rows.knownTimes().clone();
    partition =
        rows.withColumn(
            TimeColumns.STATED_TIME, new ValueColumn(ColumnType.INT64, sourceKnownTimes, null));
    sourceColumnNames = rows.findColumn(SourceMetadata.COLUMN_NAMES);
    importedReader = RowVersion.createReader(partition, false, rules.schema());
  }

  /** Returns the rows to store, or refuses the first invalid row in append order. */
  RecordBatch resolveRows(StoredRecords storedRecords) {
    if (rules.policy() == RepeatPolicy.NUMBER_AS_RECORD) {
      Arrays.fill(partition.recordIds(), 0, partition.rowCount(), AssignedIds.START);
    }
    StoredRecords candidates =
        storedRecords.selectRange(LongRange.of(partition.eventTimes(), 0, partition.rowCount()));
    if (!candidates.segments().isEmpty()
        || rules.policy() != RepeatPolicy.REVISE_BY_RECORD_ID
        || rules.frontiers().acceptsStamp()
        || rules.sources().getFileCount() > 1
        || !rules.sources().hasUniformColumns()) {
      resolveKeys(candidates);
    }
    for (int row = 0; row < partition.rowCount(); row++) {
      checkRow(row, rules.frontiers().statedFrontier());
    }
    if (refusal != null) {
      throw rules.createError(refusal.code(), partition, refusal.row(), refusal.reason().get());
    }
    RecordBatch rows = partition.withColumn(TimeColumns.SUPERSEDED_TIME, supersededTimes);
    return removeUnusedMetadata(
        skipped.isEmpty() && !needsWideSchema() ? rows : copyRows(rows),
        storedRecords.reusesLegacyOrdinals());
  }

  private RecordBatch removeUnusedMetadata(RecordBatch rows, boolean keepsSourceTimes) {
    long[] sourceTimes = requireNonNull(rows.findColumn(TimeColumns.STATED_TIME)).values();
    boolean hasDelayedRows =
        !Arrays.equals(sourceTimes, 0, rows.rowCount(), rows.knownTimes(), 0, rows.rowCount());
    if (hasDelayedRows) {
      notes.add(
          "Some rows correct versions that became visible after their known times, so they are visible from then on. `input NAME as stated` reads all rows by their known times");
    }
    RecordBatch result =
        hasDelayedRows || keepsSourceTimes ? rows : rows.withColumn(TimeColumns.STATED_TIME, null);
    return SourceMetadata.removeNullColumn(
        SourceMetadata.removeUnusedNames(result), TimeColumns.SUPERSEDED_TIME);
  }

  @Override
  public void setRowTimes(RowVersion version, long storedTime, long supersededTime) {
    partition.knownTimes()[version.row()] = storedTime;
    if (supersededTime == VersionTimes.NEVER) {
      return;
    }
    if (supersededTimes == null) {
      boolean[] nulls = new boolean[partition.rowCount()];
      Arrays.fill(nulls, true);
      supersededTimes = new ValueColumn(ColumnType.INT64, new long[nulls.length], nulls);
    }
    supersededTimes.values()[version.row()] = supersededTime;
    requireNonNull(supersededTimes.nulls())[version.row()] = false;
  }

  @Override
  public void restateRow(RowVersion version, long storedTime, long supersededTime) {
    if (restatedRows.getRowCount() == 2 * rules.getMaxFilledRowCount()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "--missing-columns keep would change more than %d later revisions of the dataset in one range of event times. Import fewer keys at a time, or run `dataset revert` and import the files in the order of their known times"
              .formatted(restatedRows.getRowCount()));
    }
    RecordBatch stored = version.batch();
    restatedRows
        .addRow(
            stored.getKey(version.row()),
            version.getEventTime(),
            version.getRecordId(),
            storedTime,
            false)
        .setOrdinal(extraOrdinals.getAsLong());
    setValues(restatedRows, version.values());
    restatedRows
        .setString(version.values().size(), version.encodeSourceNames(rules.schema()))
        .setLong(version.values().size() + 1, version.sourceKnownTime());
    if (supersededTime != VersionTimes.NEVER) {
      restatedRows.setLong(version.values().size() + 2, supersededTime);
    }
    notes.add(
        "Later revisions of the dataset that omitted columns were stored again, with the values that they keep from the imported rows");
  }

  private boolean needsWideSchema() {
    return !filledVersionsByRow.isEmpty() || restatedRows.getRowCount() > 0;
  }

  @Override
  public void hideRow(RowVersion version) {
    maxHiddenOrdinal = Math.max(maxHiddenOrdinal, version.getOrdinal());
  }

  long getMaxHiddenOrdinal() {
    return maxHiddenOrdinal;
  }

  @Override
  public void addNote(String note) {
    notes.add(note);
  }

  @Override
  public void skipRow(RowVersion version) {
    skipped.set(version.row());
    skippedRows.addRow(version.getOrdinal(), version.getEventTime());
  }

  @Override
  public void fillRow(RowVersion version) {
    filledVersionsByRow.put(version.row(), version);
  }

  @Override
  public void refuseRow(RowVersion version, Supplier<String> reason) {
    refuseRow(version.row(), ErrorCode.INVALID_INPUT, reason);
  }

  private void refuseRow(int row, ErrorCode code, Supplier<String> reason) {
    if (refusal == null || partition.ordinals()[row] < partition.ordinals()[refusal.row()]) {
      refusal = new Refusal(row, code, reason);
    }
  }

  private void checkRow(int row, long frontier) {
    if (partition.deleted()[row] && rules.policy() == RepeatPolicy.NUMBER_AS_RECORD) {
      refuseRow(
          row,
          ErrorCode.INVALID_INPUT,
          () ->
              "is a deletion, but with --repeats records no record id says which record it cancels");
    }
    if (sourceKnownTimes[row] <= frontier && !skipped.get(row)) {
      refuseRow(
          row,
          ErrorCode.BEHIND_FRONTIER,
          () ->
              ("has known_time %s, at or before the dataset's sealed frontier %s. Sealed history cannot"
                      + " change; pass --backfill to import into a new generation of the dataset")
                  .formatted(Times.format(sourceKnownTimes[row]), Times.format(frontier)));
    }
  }

  private void resolveKeys(StoredRecords candidates) {

    Map<String, LongSet> eventTimesByKey = new HashMap<>();
    if (!candidates.segments().isEmpty()) {
      for (KeyRange range : listKeyRanges()) {
        int rowCount = range.toRow() - range.fromRow();
        eventTimesByKey.put(
            range.key(), new LongOpenHashSet(partition.eventTimes(), range.fromRow(), rowCount));
      }
    }

    try (var groups = new StoredRowGroups(candidates, eventTimesByKey, rules.schema())) {
      List<IntArrayList> rowsByGroup = groupRows(groups.loadGroups());
      try {
        for (int index = 0; index < rowsByGroup.size(); index++) {
          resolveGroup(rowsByGroup.get(index), groups.readGroup(index));
        }
      } finally {
        // Damage is also the real cause of a failure.
        groups.verifyGroups();
      }
    }
  }

  private List<IntArrayList> groupRows(int groupCount) {
    List<IntArrayList> rowsByGroup =
        Stream.generate(() -> new IntArrayList(partition.rowCount() / groupCount))
            .limit(groupCount)
            .toList();
    for (int row = 0; row < partition.rowCount(); row++) {
      rowsByGroup
          .get(
              StoredRowGroups.findGroup(
                  partition.getKey(row), partition.eventTimes()[row], groupCount))
          .add(row);
    }
    return rowsByGroup;
  }

  private void resolveGroup(IntArrayList groupRows, RecordBatch stored) {
    IntFunction<RowVersion> storedReader = RowVersion.createReader(stored, true, rules.schema());
    Map<String, IntArrayList> storedRowsByKey = new HashMap<>();
    for (int row = 0; row < stored.rowCount(); row++) {
      storedRowsByKey.computeIfAbsent(stored.getKey(row), _ -> new IntArrayList()).add(row);
    }
    int[] keyCodes = partition.keyCodes();
    for (int from = 0; from < groupRows.size(); ) {
      int firstRow = groupRows.getInt(from);
      int to = from + 1;
      while (to < groupRows.size() && keyCodes[groupRows.getInt(to)] == keyCodes[firstRow]) {
        to++;
      }
      var rows = new IntArrayList(groupRows.elements(), from, to - from);
      IntArrayList storedRows =
          storedRowsByKey.getOrDefault(partition.getKey(firstRow), new IntArrayList());
      resolveKey(sortRows(partition, rows), stored, sortRows(stored, storedRows), storedReader);
      from = to;
    }
  }

  /** Each of {@code storedRows} has the event time of one of {@code rows}. */
  private void resolveKey(
      IntArrayList rows,
      RecordBatch stored,
      IntArrayList storedRows,
      IntFunction<RowVersion> storedReader) {
    for (int from = 0, storedFrom = 0; from < rows.size(); ) {
      long eventTime = partition.eventTimes()[rows.getInt(from)];
      int to = findEnd(partition, rows, from, eventTime);
      int storedTo = findEnd(stored, storedRows, storedFrom, eventTime);
      if (storedTo > storedFrom || (to - from > 1 && !resolveWithoutValues(rows, from, to))) {
        rules.resolveRows(
            storedRows.subList(storedFrom, storedTo).intStream().mapToObj(storedReader).toList(),
            rows.subList(from, to).intStream().mapToObj(importedReader).toList(),
            this);
      }
      from = to;
      storedFrom = storedTo;
    }
  }

  /**
   * Resolves the common repeats, which lie within one file and are no ties. Returns if it could.
   */
  private boolean resolveWithoutValues(IntArrayList rows, int from, int to) {
    long[] ordinals = partition.ordinals();
    if (rules.sources().findFileStart(ordinals[rows.getInt(to - 1)]) > ordinals[rows.getInt(from)]
        || !haveSameColumns(rows.subList(from, to))) {
      return false;
    }
    return switch (rules.policy()) {
      case REVISE_BY_RECORD_ID ->
          !rules.frontiers().acceptsStamp() || hasAscendingKnownTimes(rows.subList(from, to), true);
      case REFUSE_AS_AMBIGUOUS, REFUSE_DELAYED_REVISION -> false;
      case REVISE -> hasAscendingKnownTimes(rows.subList(from, to), false);
      case NUMBER_AS_RECORD -> {
        for (int index = from; index < to; index++) {
          partition.recordIds()[rows.getInt(index)] = AssignedIds.START + index - from;
        }
        yield true;
      }
    };
  }

  private boolean hasAscendingKnownTimes(IntList rows, boolean acceptsTies) {
    for (int index = 1; index < rows.size(); index++) {
      long previousTime = sourceKnownTimes[rows.getInt(index - 1)];
      long time = sourceKnownTimes[rows.getInt(index)];
      if (time < previousTime || (time == previousTime && !acceptsTies)) {
        return false;
      }
    }
    return true;
  }

  private boolean haveSameColumns(IntList rows) {
    ValueColumn names = sourceColumnNames;
    if (names == null) {
      return true;
    }
    Object first = names.getValue(rows.getInt(0));
    return !(first instanceof String cell && SourceMetadata.isRelative(cell))
        && rows.intStream().allMatch(row -> Objects.equals(names.getValue(row), first));
  }

  private static int findEnd(RecordBatch batch, IntArrayList rows, int from, long eventTime) {
    int end = from;
    while (end < rows.size() && batch.eventTimes()[rows.getInt(end)] == eventTime) {
      end++;
    }
    return end;
  }

  /** Sorts by event time and ordinal, in linear time if the rows are in order. */
  private static IntArrayList sortRows(RecordBatch batch, IntArrayList rows) {
    IntComparator comparator =
        (left, right) -> {
          int order = Long.compare(batch.eventTimes()[left], batch.eventTimes()[right]);
          return order != 0 ? order : Long.compare(batch.ordinals()[left], batch.ordinals()[right]);
        };
    rows.sort(comparator);
    return rows;
  }

  private List<KeyRange> listKeyRanges() {
    List<KeyRange> ranges = new ArrayList<>();
    int[] keyCodes = partition.keyCodes();
    int fromRow = 0;
    for (int row = 1; row <= partition.rowCount(); row++) {
      if (row == partition.rowCount() || keyCodes[row] != keyCodes[fromRow]) {
        ranges.add(new KeyRange(partition.getKey(fromRow), fromRow, row));
        fromRow = row;
      }
    }
    return ranges;
  }

  private RecordBatch copyRows(RecordBatch rows) {
    boolean isWidened = needsWideSchema();
    RecordBatch source = isWidened ? SourceMetadata.resolveColumnNames(rows) : rows;
    var builder =
        new RecordBatchBuilder(
            isWidened ? wideSchema : rows.schema(),
            partition.rowCount() - skipped.cardinality() + restatedRows.getRowCount());
    for (int row = skipped.nextClearBit(0);
        row < partition.rowCount();
        row = skipped.nextClearBit(row + 1)) {
      builder.addRows(source, row, row + 1);
      RowVersion filled = filledVersionsByRow.get(row);
      if (filled != null) {
        setValues(builder, filled.values());
        builder.setString(filled.values().size(), filled.encodeSourceNames(rules.schema()));
      }
    }
    return builder.addBatch(restatedRows.build()).build();
  }

  private static void setValues(RecordBatchBuilder builder, List<@Nullable Object> values) {
    for (int index = 0; index < values.size(); index++) {
      switch (values.get(index)) {
        case Double value -> builder.setDouble(index, value);
        case Long value -> builder.setLong(index, value);
        case Boolean value -> builder.setBoolean(index, value);
        case String value -> builder.setString(index, value);
        case null, default -> {}
      }
    }
  }
}
