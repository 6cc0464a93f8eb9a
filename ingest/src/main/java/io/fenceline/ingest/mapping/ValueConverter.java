package io.fenceline.ingest.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import java.util.Arrays;

/** Converts a file's column to a dataset's type, or refuses its first unfit cell. Thread-safe. */
final class ValueConverter {
  private static final int MAX_STRING_LENGTH = 1 << 16;

  private final TextValues spelling;

  ValueConverter(TextValues spelling) {
    this.spelling = spelling;
  }

  ValueColumn convertValues(ColumnCells cells, ColumnType type) {
    if (cells.column() instanceof SourceColumn.Typed(ValueColumn source)) {
      long[] values = source.values();
      if (source.type() == type && (type != ColumnType.STRING || hasValidStrings(source))) {
        return source;
      }
      if (source.type() == ColumnType.INT64 && type == ColumnType.FLOAT64) {
        long[] bits = cells.convertCells(row -> Double.doubleToRawLongBits((double) values[row]));
        return new ValueColumn(type, bits, source.nulls());
      }
      if (source.type() == ColumnType.FLOAT64 && type == ColumnType.INT64) {
        return convertWholeFloats(cells, source);
      }
    }
    return parseCells(cells, type);
  }

  /** UTF-8 cannot hold half a surrogate pair, which a JSON escape can spell. */
  static boolean isValidString(String text, int maxLength) {
    if (text.length() > maxLength) {
      return false;
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  static String requireValidString(String text, int maxLength) {
    if (!isValidString(text, maxLength)) {
      throw new CellException("is not Unicode text of at most %d characters".formatted(maxLength));
    }
    return text;
  }

  private static boolean hasValidStrings(ValueColumn column) {
    return Arrays.stream(column.dictionary())
        .allMatch(text -> isValidString(text, MAX_STRING_LENGTH));
  }

  /** Data frames turn an integer column with missing values into floats with NaN. */
  private static ValueColumn convertWholeFloats(ColumnCells cells, ValueColumn source) {
    boolean[] nulls = new boolean[cells.chunk().rowCount()];
    long[] values =
        cells.convertCells(row -> {
          double value = Double.longBitsToDouble(source.values()[row]);
          nulls[row] = source.isNull(row) || Double.isNaN(value);
          if (!nulls[row] && (value != Math.rint(value) || Math.abs(value) >= 0x1p63)) {
            throw TextValues.createIntegerError();
          }
          return (long) value;
        });
    return new ValueColumn(ColumnType.INT64, values, nulls);
  }

  private ValueColumn parseCells(ColumnCells cells, ColumnType type) {
    SourceColumn column = cells.column();
    boolean[] nulls = new boolean[cells.chunk().rowCount()];
    var dictionary = new StringDictionary();
    long[] values =
        cells.convertCells(row -> {
          String text = column.getText(row);
          boolean isLiteral =
              !(column instanceof SourceColumn.Text untyped) || untyped.isLiteral()[row];
          if (text == null || spelling.isNull(text, isLiteral, type)) {
            nulls[row] = true;
            return 0;
          }
          return switch (type) {
            case FLOAT64 -> Double.doubleToRawLongBits(spelling.parseDouble(text));
            case INT64 -> spelling.parseLong(text);
            case BOOLEAN -> TextValues.parseBoolean(text) ? 1 : 0;
            case STRING -> dictionary.intern(requireValidString(text, MAX_STRING_LENGTH));
          };
        });
    return new ValueColumn(type, values, nulls, dictionary.toArray());
  }
}
