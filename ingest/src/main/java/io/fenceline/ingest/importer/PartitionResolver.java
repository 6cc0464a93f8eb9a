package io.fenceline.ingest.importer;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.LongRange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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
  private final SkippedRows skippedRows;
  private final BitSet skipped = new BitSet();
  private final Int2ObjectMap<RowVersion> filledVersionsByRow = new Int2ObjectOpenHashMap<>();
  private @Nullable Refusal refusal;

  PartitionResolver(RepeatRules rules, RecordBatch partition, SkippedRows skippedRows) {
    this.rules = rules;
    this.partition = partition;
    this.skippedRows = skippedRows;
  }

  /** Returns the rows to store, or refuses the first invalid row in append order. */
  RecordBatch resolveRows(StoredRecords storedRecords) {
    StoredRecords candidates =
        storedRecords.selectRange(LongRange.of(partition.eventTimes(), 0, partition.rowCount()));
    if (!candidates.segments().isEmpty()
        || rules.policy() != RepeatPolicy.REVISE_BY_RECORD_ID
        || rules.sources().getFileCount() > 1) {
      resolveKeys(candidates);
    }
    for (int row = 0; row < partition.rowCount(); row++) {
      checkRow(row, storedRecords.frontier());
    }
    if (refusal != null) {
      throw rules.createError(refusal.code(), partition, refusal.row(), refusal.reason().get());
    }
    return skipped.isEmpty() && filledVersionsByRow.isEmpty() ? partition : copyRows();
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
    if (partition.knownTimes()[row] <= frontier
        && !skipped.get(row)
        && !rules.deferral().covers(partition.knownTimes()[row])) {
      refuseRow(
          row,
          ErrorCode.BEHIND_FRONTIER,
          () ->
              ("has known_time %s, at or before the dataset's frontier %s. Sealed history cannot"
                      + " change; pass --backfill to import into a new generation of the dataset")
                  .formatted(Times.format(partition.knownTimes()[row]), Times.format(frontier)));
    }
  }

  private void resolveKeys(StoredRecords candidates) {
    List<KeyRange> ranges = listKeyRanges();
    Map<String, LongSet> eventTimesByKey = new HashMap<>();
    if (!candidates.segments().isEmpty()) {
      for (KeyRange range : ranges) {
        int rowCount = range.toRow() - range.fromRow();
        eventTimesByKey.put(
            range.key(), new LongOpenHashSet(partition.eventTimes(), range.fromRow(), rowCount));
      }
    }
    RecordBatch stored = candidates.findRows(eventTimesByKey, rules.schema());
    Map<String, IntArrayList> storedRowsByKey = new HashMap<>();
    for (int row = 0; row < stored.rowCount(); row++) {
      storedRowsByKey.computeIfAbsent(stored.getKey(row), _ -> new IntArrayList()).add(row);
    }
    for (KeyRange range : ranges) {
      var rows = new IntArrayList(range.toRow() - range.fromRow());
      for (int row = range.fromRow(); row < range.toRow(); row++) {
        rows.add(row);
      }
      IntArrayList storedRows = storedRowsByKey.getOrDefault(range.key(), new IntArrayList());
      resolveKey(sortRows(partition, rows), stored, sortRows(stored, storedRows));
    }
  }

  /** Each of {@code storedRows} has the event time of one of {@code rows}. */
  private void resolveKey(IntArrayList rows, RecordBatch stored, IntArrayList storedRows) {
    for (int from = 0, storedFrom = 0; from < rows.size(); ) {
      long eventTime = partition.eventTimes()[rows.getInt(from)];
      int to = findEnd(partition, rows, from, eventTime);
      int storedTo = findEnd(stored, storedRows, storedFrom, eventTime);
      if (storedTo > storedFrom || (to - from > 1 && !resolveWithoutValues(rows, from, to))) {
        rules.resolveRows(
            readVersions(stored, storedRows.subList(storedFrom, storedTo), true),
            readVersions(partition, rows.subList(from, to), false),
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
    if (rules.sources().findFileStart(ordinals[rows.getInt(to - 1)])
        > ordinals[rows.getInt(from)]) {
      return false;
    }
    return switch (rules.policy()) {
      case REVISE_BY_RECORD_ID -> true;
      case REFUSE_AS_AMBIGUOUS, REFUSE_DELAYED_REVISION -> false;
      case REVISE -> {
        int index = from + 1;
        while (index < to
            && partition.knownTimes()[rows.getInt(index - 1)]
                < partition.knownTimes()[rows.getInt(index)]) {
          index++;
        }
        yield index == to;
      }
      case NUMBER_AS_RECORD -> {
        for (int index = from; index < to; index++) {
          partition.recordIds()[rows.getInt(index)] = (long) index - from;
        }
        yield true;
      }
    };
  }

  private List<RowVersion> readVersions(RecordBatch batch, List<Integer> rows, boolean isStored) {
    return rows.stream().map(row -> RowVersion.read(batch, row, isStored, rules.schema())).toList();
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

  private RecordBatch copyRows() {
    var builder =
        new RecordBatchBuilder(filledVersionsByRow.isEmpty() ? partition.schema() : rules.schema());
    for (int row = skipped.nextClearBit(0);
        row < partition.rowCount();
        row = skipped.nextClearBit(row + 1)) {
      builder.addRows(partition, row, row + 1);
      RowVersion filled = filledVersionsByRow.get(row);
      for (int index = 0; filled != null && index < filled.values().size(); index++) {
        switch (filled.values().get(index)) {
          case Double value -> builder.setDouble(index, value);
          case Long value -> builder.setLong(index, value);
          case Boolean value -> builder.setBoolean(index, value);
          case String value -> builder.setString(index, value);
          case null, default -> {}
        }
      }
    }
    return builder.build();
  }
}
