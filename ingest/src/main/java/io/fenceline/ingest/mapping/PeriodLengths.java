package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.SourceMetadata;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a key whose periods have different lengths. Only one date of a period is its event time,
 * so a quarter would become a revision of its last month. Thread-safe.
 *
 * <p>A stored row has its length as a field without a type in {@link SourceMetadata#COLUMN_NAMES},
 * which feeds, compactions and earlier releases all preserve.
 */
public final class PeriodLengths {
  private static final Map<Integer, String> NAMES_BY_MONTH_COUNT =
      Map.of(1, "month", 3, "quarter", 12, "year");
  private static final String FIELD_PREFIX = "__source_period_";
  private static final String FIELD_SUFFIX = "__";

  private final Map<String, String> periodNamesByKey = new ConcurrentHashMap<>();

  /** Returns "month", "quarter" or "year", or null if the row was not read as a period. */
  public static @Nullable String findPeriodName(RecordBatch rows, int row) {
    ValueColumn cells = rows.findColumn(SourceMetadata.COLUMN_NAMES);
    return cells != null
            && cells.getValue(row) instanceof String cell
            && cell.contains(FIELD_PREFIX)
        ? NAMES_BY_MONTH_COUNT.values().stream()
            .filter(name -> cell.contains('"' + formatField(name) + '"'))
            .findFirst()
            .orElse(null)
        : null;
  }

  /** Returns why a period called {@code name} must not revise a row of {@code stored}. */
  public static Optional<String> findConflict(String name, RecordBatch stored, int row) {
    return Optional.ofNullable(findPeriodName(stored, row))
        .filter(storedName -> !storedName.equals(name))
        .map(storedName ->
            "is a %s, but would revise a %s of the dataset. Add a column with the frequency to --key, or use another dataset"
                .formatted(name, storedName));
  }

  /**
   * Returns {@code batch} with the lengths of its rows' {@code periods}, each of which is valid for
   * {@code converter}.
   */
  RecordBatch addRows(RecordBatch batch, ColumnCells periods, TimeConverter converter) {
    ValueColumn oldCells =
        Objects.requireNonNull(
            SourceMetadata.resolveColumnNames(batch).findColumn(SourceMetadata.COLUMN_NAMES));
    var cells = new StringDictionary();
    Map<Map.Entry<String, String>, Integer> codesByOldCellAndName = new HashMap<>();
    long[] codes = new long[batch.rowCount()];
    Arrays.setAll(
        codes,
        row ->
            codesByOldCellAndName.computeIfAbsent(
                Map.entry(
                    String.valueOf(oldCells.getValue(row)),
                    addRow(batch.getKey(row), periods, row, converter)),
                each ->
                    cells.intern(
                        SourceMetadata.appendName(each.getKey(), formatField(each.getValue())))));
    return batch.withColumn(
        SourceMetadata.COLUMN_NAMES,
        new ValueColumn(ColumnType.STRING, codes, null, cells.toArray()));
  }

  /** Returns the name of the row's period. */
  private String addRow(String key, ColumnCells periods, int row, TimeConverter converter) {
    CalendarPeriod period =
        Objects.requireNonNull(converter.findPeriod(periods.getRequiredText(row)));
    String name = Objects.requireNonNull(NAMES_BY_MONTH_COUNT.get(period.monthCount()));
    String otherName = periodNamesByKey.putIfAbsent(key, name);
    if (otherName != null && !otherName.equals(name)) {
      throw periods.createError(
          ErrorCode.INVALID_INPUT,
          row,
          "is a %s, but key '%s' also has a %s. Add a column with the frequency to --key, or import the periods of each length on their own"
              .formatted(name, key, otherName));
    }
    return name;
  }

  private static String formatField(String periodName) {
    return FIELD_PREFIX + periodName + FIELD_SUFFIX;
  }
}
