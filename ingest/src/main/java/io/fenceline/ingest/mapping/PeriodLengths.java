package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ValueColumn;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses a key whose periods have different lengths. Only one date of a period is stored, so a
 * quarter would become a revision of its last month. Thread-safe.
 */
final class PeriodLengths {
  private static final Map<Integer, String> NAMES_BY_MONTH_COUNT =
      Map.of(1, "month", 3, "quarter", 12, "year");

  private final Map<String, Integer> monthCountsByKey = new ConcurrentHashMap<>();

  /** Each of {@code periods} is valid for {@code converter}. */
  void addRows(ValueColumn keys, ColumnCells periods, TimeConverter converter) {
    for (int row = 0; row < periods.chunk().rowCount(); row++) {
      String key = String.valueOf(keys.getValue(row));
      int monthCount =
          Objects.requireNonNull(converter.findPeriod(periods.getRequiredText(row))).monthCount();
      Integer otherCount = monthCountsByKey.putIfAbsent(key, monthCount);
      if (otherCount != null && otherCount != monthCount) {
        throw periods.createError(
            ErrorCode.INVALID_INPUT,
            row,
            "is a %s, but key '%s' also has a %s. Add a column with the frequency to --key, or import the periods of each length on their own"
                .formatted(
                    NAMES_BY_MONTH_COUNT.get(monthCount),
                    key,
                    NAMES_BY_MONTH_COUNT.get(otherCount)));
      }
    }
  }
}
