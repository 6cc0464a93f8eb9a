package io.fenceline.ingest.mapping;

import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceColumn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides the type of a column from one chunk.
 *
 * <p>A text column that mostly resembles numbers is numeric, so that a typo or an unexpected number
 * format is reported and does not silently turn prices into strings. Numbers are FLOAT64, because
 * later rows may have fractions; only integers that a double would round are INT64. One {@link
 * Identifiers identifier} that no number type keeps makes the column STRING.
 */
final class TypeInference {
  private static final Pattern NUMBER_LIKE =
      Pattern.compile(
          "[(+\\-\\u2212]?\\p{Sc}?\\h?[-(]?[.,]?\\d[\\d.,'\\u2019\\h]*+([eE][+-]?\\d+)?[%\\p{Sc}]?[)-]?"
              + "|[+-]?(?i:inf(inity)?)");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d{1,19}(\\.0+)?");

  private static final int MAX_SAMPLE_COUNT = 10_000;

  private TypeInference() {}

  /** Returns null if the chunk holds only nulls of no declared type. */
  static @Nullable ColumnType inferType(SourceColumn column, int rowCount, TextValues spelling) {
    return switch (column) {
      case SourceColumn.Typed typed -> typed.column().type();
      case SourceColumn.Decimals decimals -> inferDecimalType(decimals);
      case SourceColumn.Timestamps _ -> ColumnType.STRING;
      case SourceColumn.Text text -> inferTextType(text, rowCount, spelling);
    };
  }

  /** Databases export their integer ids as decimals of scale 0. */
  private static ColumnType inferDecimalType(SourceColumn.Decimals column) {
    List<BigDecimal> cells = Arrays.stream(column.cells()).filter(Objects::nonNull).toList();
    return cells.stream().anyMatch(Identifiers::isInexactInteger)
            && cells.stream().allMatch(Identifiers::isWhole)
        ? ColumnType.INT64
        : ColumnType.FLOAT64;
  }

  private static @Nullable ColumnType inferTextType(
      SourceColumn.Text column, int rowCount, TextValues spelling) {
    List<String> samples = new ArrayList<>();
    int literalCount = 0;
    boolean hasLiteralNull = false;
    for (int row = 0; row < rowCount && samples.size() + literalCount < MAX_SAMPLE_COUNT; row++) {
      String text = column.getText(row);
      if (text == null || spelling.isNull(text, false, ColumnType.FLOAT64)) {
        // Some writers spell a missing number "", which must not outvote a sparse column's numbers.
        hasLiteralNull |=
            column.isLiteral()[row]
                && (text == null || !spelling.isNull(text, true, ColumnType.STRING));
      } else if (column.isLiteral()[row]) {
        literalCount++;
      } else {
        samples.add(text.strip());
      }
    }
    if (literalCount > samples.size() || (samples.isEmpty() && hasLiteralNull)) {
      return ColumnType.STRING;
    }
    return samples.isEmpty() ? null : classifySamples(samples);
  }

  private static ColumnType classifySamples(List<String> samples) {
    if (isMajority(
        samples, text -> text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))) {
      return ColumnType.BOOLEAN;
    }
    if (!isMajority(samples, NUMBER_LIKE.asMatchPredicate())) {
      return ColumnType.STRING;
    }
    if (samples.stream().anyMatch(Identifiers::isCode)) {
      return ColumnType.STRING;
    }
    if (samples.stream().allMatch(INTEGER.asMatchPredicate())) {
      int bitCount =
          samples.stream()
              .filter(text -> !text.contains(".") || Identifiers.isInexactInteger(text))
              .mapToInt(text -> new BigDecimal(text).toBigInteger().bitLength())
              .max()
              .orElse(0);
      if (bitCount > Double.PRECISION && bitCount < Long.SIZE) {
        return ColumnType.INT64;
      }
    }
    return samples.stream()
            .anyMatch(text -> !text.contains(".") && Identifiers.isInexactInteger(text))
        ? ColumnType.STRING
        : ColumnType.FLOAT64;
  }

  private static boolean isMajority(List<String> samples, Predicate<String> predicate) {
    return 2 * samples.stream().filter(predicate).count() >= samples.size();
  }
}
