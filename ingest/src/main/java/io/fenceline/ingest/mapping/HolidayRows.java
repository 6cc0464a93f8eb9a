package io.fenceline.ingest.mapping;

import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.time.LocalDate;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that have no value, and a date on which {@code --session-close} has no session.
 */
public final class HolidayRows {
  public static final String NOTE =
      "Rows without values were skipped on the days without a session in --session-close";

  private HolidayRows() {}

  /** Returns the indexes of such rows in {@code chunk}. */
  public static BitSet findRows(TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    var rows = new BitSet();
    SessionCloses closes = rules.findSessionCloses().orElse(null);
    if (closes == null || mapping.valueIndexes().isEmpty() || mapping.deletedIndex() >= 0) {
      return rows;
    }
    rows.set(0, chunk.rowCount());
    for (int index : mapping.valueIndexes()) {
      if (!rows.isEmpty()) {
        clearRowsWithValues(
            rows,
            chunk.decoder().apply(index),
            new NullMarkers(rules.getOptions(), mapping.names().get(index)));
      }
    }
    if (rows.isEmpty()) {
      return rows;
    }
    int[] emptyRows = rows.stream().toArray();
    long[] indicators =
        rules
            .getEventConverter()
            .withMeaning(new HolidayIndicator(closes))
            .convertTimes(
                TimeCells.decode(mapping, chunk.selectRows(emptyRows), mapping.eventTimeIndexes()));
    for (int index = 0; index < emptyRows.length; index++) {
      rows.set(emptyRows[index], indicators[index] == 1);
    }
    return rows;
  }

  /** Returns the indexes of the rows of {@code chunk} that are not in {@code holidayRows}. */
  public static int[] listOtherRows(BitSet holidayRows, SourceChunk chunk) {
    var rows = (BitSet) holidayRows.clone();
    rows.flip(0, chunk.rowCount());
    return rows.stream().toArray();
  }

  private static void clearRowsWithValues(BitSet rows, SourceColumn column, NullMarkers markers) {
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      rows.set(row, isMissing(column, row, markers));
    }
  }

  private static boolean isMissing(SourceColumn column, int row, NullMarkers markers) {
    // The text of a float is slow to format.
    if (column instanceof SourceColumn.Typed typed
        && typed.column().getValue(row) instanceof Double value) {
      return value.isNaN();
    }
    String text = column.getText(row);
    return text == null || markers.isNull(text, false, ColumnType.FLOAT64);
  }

  /** Gives 1 for a date without a session, and 0 for any other time. */
  private record HolidayIndicator(SessionCloses closes) implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return closes.isHoliday(date) ? 1 : 0;
    }

    @Override
    public long resolvePeriod(LocalDate date, LocalDate otherEnd, @Nullable TimeZoneRules zone) {
      return 0;
    }

    @Override
    public long resolveInstant(long time) {
      return 0;
    }

    @Override
    public boolean readsMidnightAsDate() {
      return true;
    }
  }
}
