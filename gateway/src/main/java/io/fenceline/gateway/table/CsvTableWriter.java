package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.ingest.table.ExportLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes RFC 4180 CSV with LF line ends. Null is an empty cell. The key, which is the first string
 * column, is quoted only where needed; other strings always are, so that an import reads "10" and
 * "" back as strings.
 */
final class CsvTableWriter extends TextTableWriter {

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final boolean isForSpreadsheet;
  private final TableColumn keyColumn;

  CsvTableWriter(List<TableColumn> columns, OutputStream output, boolean isForSpreadsheet)
      throws IOException {
    super(
        columns,
        output,
        new Syntax(
            IntStream.range(0, columns.size()).mapToObj(index -> index == 0 ? "" : ",").toList(),
            "\n",
            "",
            ""));
    this.isForSpreadsheet = isForSpreadsheet;
    keyColumn =
        columns.stream()
            .filter(column -> column.kind() == TableColumn.Kind.STRING)
            .findFirst()
            .orElseThrow();
    String header =
        columns.stream()
            .map(column -> formatCell(column.name(), false))
            .collect(Collectors.joining(",", isForSpreadsheet ? BYTE_ORDER_MARK : "", "\n"));
    output.write(header.getBytes(UTF_8));
  }

  @Override
  String formatString(TableColumn column, String value) {
    return formatCell(value, !column.equals(keyColumn));
  }

  private String formatCell(String value, boolean isAlwaysQuoted) {
    String cell = isForSpreadsheet ? ExportLayout.escapeFormula(value) : value;
    return isAlwaysQuoted || needsQuotes(cell) ? '"' + cell.replace("\"", "\"\"") + '"' : cell;
  }

  private static boolean needsQuotes(String value) {
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character == ',' || character == ';' || character == '"' || character < ' ') {
        return true;
      }
    }
    return value.strip().length() < value.length();
  }
}
