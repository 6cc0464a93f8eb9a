package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceChunk;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds columns in which every point could separate thousands. Those that also have integers, as in
 * 165 and 2.055, are refused. The others could be prices with three decimals, and get a note.
 */
public final class AmbiguousPoints {
  private static final Pattern GROUPED_INTEGER =
      Pattern.compile("0|[+-]?[1-9]\\d{0,2}(\\.\\d{3})?");
  private static final String GROUPING_FLAGS = "--decimal-comma --thousands-separator '.'";

  private AmbiguousPoints() {}

  /** Returns the notes for a file's first chunk. */
  public static List<String> checkColumns(
      ColumnMapping mapping, SourceChunk chunk, SchemaResolver resolver, ReadOptions options) {
    if (options.decimalComma() || options.thousandsSeparator() != null) {
      return List.of();
    }
    var spelling = new TextValues(options);
    return mapping.valueIndexes().stream()
        .filter(index -> !resolver.isDeclaredOrString(mapping.names().get(index)))
        .flatMap(index -> checkColumn(ColumnCells.decode(mapping, chunk, index), spelling).stream())
        .toList();
  }

  private static Optional<String> checkColumn(ColumnCells cells, TextValues spelling) {
    NullMarkers markers = spelling.getNullMarkers(cells.name());
    int firstPointRow = -1;
    boolean hasInteger = false;
    for (int row = 0; row < cells.chunk().rowCount(); row++) {
      String text = cells.column().getText(row);
      if (text == null || markers.isNull(text, false, ColumnType.FLOAT64)) {
        continue;
      }
      if (!GROUPED_INTEGER.matcher(text).matches()) {
        return Optional.empty();
      }
      if (!text.contains(".")) {
        hasInteger = true;
      } else if (firstPointRow < 0) {
        firstPointRow = row;
      }
    }
    if (firstPointRow < 0) {
      return Optional.empty();
    }
    if (hasInteger) {
      throw cells.createError(
          ErrorCode.INVALID_INPUT,
          firstPointRow,
          "is ambiguous. If the point separates thousands, pass %s; otherwise --thousands-separator ','"
              .formatted(GROUPING_FLAGS));
    }
    return Optional.of(
        "The points in column '%s' were read as decimal points; thousands need %s"
            .formatted(cells.name(), GROUPING_FLAGS));
  }
}
