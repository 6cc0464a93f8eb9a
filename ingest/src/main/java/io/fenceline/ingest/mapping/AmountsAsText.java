package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds amounts in a string column that has no {@code --type}. Its first values can have been
 * markers of missing values, which no rule can tell from text.
 */
final class AmountsAsText {
  private static final Predicate<String> IS_AMOUNT =
      Pattern.compile("[+(-]?\\p{Sc}?\\d*+[.,][\\d.,]*\\d([eE][+-]?\\d++)?\\h?\\p{Sc}?\\)?")
          .asMatchPredicate();

  private AmountsAsText() {}

  /**
   * Refuses a JSON number with a fraction, and cells that would make a new column numeric. Returns
   * a note if they have only one amount, which can be a code, or if they can be an export's
   * strings.
   */
  static Optional<String> checkColumn(ColumnCells cells, ValueColumn strings, NullMarkers markers) {
    List<String> amounts = Arrays.stream(strings.dictionary()).filter(IS_AMOUNT).limit(2).toList();
    if (amounts.isEmpty()) {
      return Optional.empty();
    }
    SourceColumn column = cells.column();
    int rowCount = cells.chunk().rowCount();
    boolean isNumeric = TypeInference.inferType(column, rowCount, markers) == ColumnType.FLOAT64;
    String remedy =
        "If it holds numbers, load it into a new dataset with --type '%1$s=float64' and a --null-value for each marker. If it holds text, pass --type '%1$s=string'"
            .formatted(cells.name());
    for (int row = 0; row < rowCount; row++) {
      boolean isJsonNumber =
          column instanceof SourceColumn.Text text && text.jsonNumbers().get(row);
      if ((isJsonNumber || (isNumeric && amounts.size() > 1))
          && strings.getValue(row) instanceof String value
          && IS_AMOUNT.test(value)) {
        throw cells.createError(
            ErrorCode.INVALID_ARGUMENT,
            row,
            "is a number, but other values made the column a string column. " + remedy);
      }
    }
    if (column instanceof SourceColumn.Text text
        && text.hasExportedString()
        && Arrays.stream(strings.dictionary())
            .allMatch(IS_AMOUNT.or(NullMarkers::isNullAmongNumbers))) {
      return Optional.of(
          "Column '%1$s' was read as strings, as in an export. If it holds numbers, import it into a new dataset with --type '%1$s=float64', --thousands-separator or --decimal-comma"
              .formatted(cells.name()));
    }
    return isNumeric
        ? Optional.of(
            "Column '%s' holds strings, so a number was stored as text. %s"
                .formatted(cells.name(), remedy))
        : Optional.empty();
  }
}
