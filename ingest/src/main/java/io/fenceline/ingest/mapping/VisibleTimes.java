package io.fenceline.ingest.mapping;

import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.util.Objects;
import java.util.stream.IntStream;

/** The visible times of an export, which an import compares with its known times. */
public final class VisibleTimes {
  private VisibleTimes() {}

  /** Returns their column, or -1 if there is none or the flags say what it is. */
  public static int findUnusedColumn(TimeRules rules, ColumnMapping mapping) {
    int index = ExportLayout.findVisibleTimeIndex(mapping.names());
    return rules.getOptions().knownTime() == null && !mapping.valueIndexes().contains(index)
        ? index
        : -1;
  }

  /** Returns the rows of {@code chunk} that became visible after their {@code knownTimes}. */
  public static IntStream findLateRows(
      TimeRules rules, ColumnMapping mapping, SourceChunk chunk, long[] knownTimes) {
    int index = findUnusedColumn(rules, mapping);
    if (index < 0) {
      return IntStream.empty();
    }
    // A row that was added to an export by hand has no visible time.
    SourceColumn column = chunk.decoder().apply(index);
    int[] rows =
        IntStream.range(0, chunk.rowCount())
            .filter(row -> !Objects.requireNonNullElse(column.getText(row), "").isEmpty())
            .toArray();
    long[] times =
        rules
            .getKnownConverter()
            .convertTimes(ColumnCells.decode(mapping, chunk.selectRows(rows), index));
    return IntStream.range(0, rows.length)
        .filter(position -> times[position] > knownTimes[rows[position]])
        .map(position -> rows[position]);
  }
}
