package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  private static final Pattern FRACTION = Pattern.compile("[+-]?\\d*[.,]\\d++");
  private static final int MAX_SAMPLE_COUNT = 10_000;
  private static final int MAX_MARKER_COUNT = 3;

  private TypeInference() {}

  /** Returns null if the chunk holds only nulls of no declared type. */
  static @Nullable ColumnType inferType(SourceColumn column, int rowCount, NullMarkers markers) {
    return switch (column) {
      case SourceColumn.Typed typed -> typed.column().type();
      case SourceColumn.Decimals decimals -> inferDecimalType(decimals);
      case SourceColumn.Timestamps _ -> ColumnType.STRING;
      case SourceColumn.Text text ->
          text.hasExportedString() ? ColumnType.STRING : inferTextType(text, rowCount, markers);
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
      SourceColumn.Text column, int rowCount, NullMarkers markers) {
    List<String> samples = new ArrayList<>();
    List<String> literals = new ArrayList<>();
    boolean hasLiteralNull = false;
    for (int row = 0;
        row < rowCount && samples.size() + literals.size() < MAX_SAMPLE_COUNT;
        row++) {
      String text = column.getText(row);
      if (text == null || markers.isNull(text, false, ColumnType.FLOAT64)) {
        // Some writers spell a missing number "", which must not outvote a sparse column's numbers.
        hasLiteralNull |=
            column.isLiteral()[row]
                && (text == null
                    || !(markers.getStatedValues().contains(text)
                        || NullMarkers.isMissingMarker(text)));
      } else if (column.isLiteral()[row]) {
        literals.add(text);
      } else {
        samples.add(text.strip());
      }
    }
    if (hasMarkedAmounts(samples, literals)) {
      return ColumnType.FLOAT64;
    }
    if (literals.size() > samples.size() || (samples.isEmpty() && hasLiteralNull)) {
      return ColumnType.STRING;
    }
    return samples.isEmpty() ? null : classifySamples(samples);
  }

  /**
   * Tells whether the cells are amounts, and a few words that outnumber them. Those words are
   * markers of missing values that no option declares, so the column must refuse them.
   */
  private static boolean hasMarkedAmounts(List<String> samples, List<String> literals) {
    Map<Boolean, Set<String>> textsByIsNumber =
        samples.stream().collect(partitioningBy(NUMBER_LIKE.asMatchPredicate(), toSet()));
    Set<String> numbers = requireNonNull(textsByIsNumber.get(true));
    long wordCount =
        Stream.concat(requireNonNull(textsByIsNumber.get(false)).stream(), literals.stream())
            .distinct()
            .count();
    return wordCount > 0
        && wordCount <= MAX_MARKER_COUNT
        && 2L * samples.stream().filter(numbers::contains).count()
            < samples.size() + literals.size()
        && numbers.stream()
            .noneMatch(text -> Identifiers.isCode(text) || Identifiers.isInexactInteger(text))
        && (numbers.stream().anyMatch(FRACTION.asMatchPredicate())
            || numbers.stream().filter(text -> text.length() > 2).count() > wordCount);
  }

  /**
   * Returns the row of the first missing marker in a column of declared strings whose other values
   * are amounts, or -1. A data frame reads such a column of a text file as strings.
   */
  static int findMarkerAmongAmounts(SourceColumn column, int rowCount, NullMarkers markers) {
    if (!(column instanceof SourceColumn.Typed(ValueColumn strings, _))
        || strings.type() != ColumnType.STRING) {
      return -1;
    }
    int markerRow = -1;
    boolean hasFraction = false;
    for (int row = 0; row < Math.min(rowCount, MAX_SAMPLE_COUNT); row++) {
      String text = column.getText(row);
      if (text == null) {
        continue;
      }
      if (NullMarkers.isMissingMarker(text) || markers.getStatedValues().contains(text)) {
        markerRow = markerRow < 0 ? row : markerRow;
      } else if (NUMBER_LIKE.matcher(text).matches()) {
        hasFraction = hasFraction || FRACTION.matcher(text).matches();
      } else if (!NullMarkers.isNullAmongNumbers(text)) {
        return -1;
      }
    }
    return hasFraction ? markerRow : -1;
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
            .anyMatch(text ->
                !text.contains(".")
                    && Identifiers.isInexactInteger(text)
                    && !TypeLimits.isLongLimit(text))
        ? ColumnType.STRING
        : ColumnType.FLOAT64;
  }

  private static boolean isMajority(List<String> samples, Predicate<String> predicate) {
    return 2 * samples.stream().filter(predicate).count() >= samples.size();
  }
}
