package io.fenceline.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Aligns rows in columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  /** Creates a table whose first row is {@code header}. */
  public TextTable(@Nullable Object... header) {
    addRow(header);
  }

  public TextTable addRow(@Nullable Object... cells) {
    var row = new ArrayList<String>();
    for (Object cell : cells) {
      row.add(TerminalText.formatValue(cell));
    }
    rows.add(row);
    return this;
  }

  /** Returns the lines of the table, without a final line break. */
  @Override
  public String toString() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    var lines = new StringJoiner("\n");
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines.toString();
  }
}
