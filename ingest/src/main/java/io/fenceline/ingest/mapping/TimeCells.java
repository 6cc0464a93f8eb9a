package io.fenceline.ingest.mapping;

import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.util.List;

/** Decodes the one or more columns that hold a time. */
final class TimeCells {
  private static final String MIDNIGHT_SUFFIX = "T00:00:00";

  private TimeCells() {}

  /** Joins the cells of several columns with a space. */
  static ColumnCells decode(ColumnMapping mapping, SourceChunk chunk, List<Integer> indexes) {
    List<ColumnCells> parts =
        indexes.stream().map(index -> ColumnCells.decode(mapping, chunk, index)).toList();
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var text = new StringBuilder();
    int[] starts = new int[chunk.rowCount()];
    int[] ends = new int[chunk.rowCount()];
    for (int row = 0; row < starts.length; row++) {
      starts[row] = text.length();
      for (ColumnCells part : parts) {
        text.append(getPartText(part, row)).append(' ');
      }
      ends[row] = text.length() - 1;
    }
    var column =
        new SourceColumn.Text(
            text.toString().toCharArray(), starts, ends, new boolean[ends.length]);
    return new ColumnCells(mapping.joinNames(indexes), column, chunk);
  }

  /** A data frame holds a date as a timestamp at midnight. */
  private static String getPartText(ColumnCells part, int row) {
    try {
      String text = part.getRequiredText(row);
      return part.column() instanceof SourceColumn.Timestamps && text.endsWith(MIDNIGHT_SUFFIX)
          ? text.substring(0, text.length() - MIDNIGHT_SUFFIX.length())
          : text;
    } catch (CellException e) {
      throw part.locateError(row, e);
    }
  }
}
