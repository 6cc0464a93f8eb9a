package io.fenceline.ingest.table;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One column of a {@link SourceChunk}, as its file format represents it. */
public sealed interface SourceColumn {
  /** Returns the cell as text, or null if the file has no value there. */
  @Nullable String getText(int row);

  /** Returns the cells of {@code rows}, in that order. */
  default SourceColumn selectRows(int[] rows) {
    return switch (this) {
      case Text text -> {
        var jsonNumbers = new BitSet();
        for (int row = 0; row < rows.length; row++) {
          jsonNumbers.set(row, text.jsonNumbers().get(rows[row]));
        }
        yield new Text(
            text.characters(),
            Arrays.stream(rows).map(row -> text.starts()[row]).toArray(),
            Arrays.stream(rows).map(row -> text.ends()[row]).toArray(),
            selectFlags(text.isLiteral(), rows),
            jsonNumbers,
            text.hasExportedString());
      }
      case Typed(ValueColumn column, int floatBitCount) ->
          new Typed(
              new ValueColumn(
                  column.type(),
                  selectValues(column.values(), rows),
                  selectFlags(column.nulls(), rows),
                  column.dictionary()),
              floatBitCount);
      case Decimals decimals ->
          new Decimals(
              Arrays.stream(rows)
                  .mapToObj(row -> decimals.cells()[row])
                  .toArray(BigDecimal[]::new));
      case Timestamps times ->
          new Timestamps(
              selectValues(times.counts(), rows),
              selectFlags(times.nulls(), rows),
              times.unit(),
              times.isLocal());
    };
  }

  private static long[] selectValues(long[] values, int[] rows) {
    return Arrays.stream(rows).mapToLong(row -> values[row]).toArray();
  }

  private static boolean[] selectFlags(boolean @Nullable [] flags, int[] rows) {
    boolean[] selected = new boolean[rows.length];
    for (int row = 0; flags != null && row < rows.length; row++) {
      selected[row] = flags[rows[row]];
    }
    return selected;
  }

  /**
   * Cells of a text format, whose type is not declared. A cell is the range [start, end) of {@code
   * characters}, and is null if it is empty and not literal.
   *
   * @param isLiteral marks the cells that the file quotes in order to say that they are strings
   * @param jsonNumbers marks the cells that JSON spells, whatever the options say of numbers
   * @param hasExportedString whether rows in the {@link ExportLayout} have strings here, and no
   *     other values
   */
  record Text(
      char[] characters,
      int[] starts,
      int[] ends,
      boolean[] isLiteral,
      BitSet jsonNumbers,
      boolean hasExportedString)
      implements SourceColumn {
    public Text(char[] characters, int[] starts, int[] ends, boolean[] isLiteral) {
      this(characters, starts, ends, isLiteral, new BitSet(), false);
    }

    static Text ofNulls(int rowCount) {
      return new Text(new char[0], new int[rowCount], new int[rowCount], new boolean[rowCount]);
    }

    @Override
    public @Nullable String getText(int row) {
      int length = ends[row] - starts[row];
      return length == 0 && !isLiteral[row] ? null : new String(characters, starts[row], length);
    }
  }

  /**
   * Cells of a declared type.
   *
   * @param floatBitCount the width that floats had in the file
   */
  record Typed(ValueColumn column, int floatBitCount) implements SourceColumn {
    public Typed(ValueColumn column) {
      this(column, Double.SIZE);
    }

    static Typed ofFloats(long[] bits, boolean @Nullable [] nulls, int floatBitCount) {
      return new Typed(new ValueColumn(ColumnType.FLOAT64, bits, nulls), floatBitCount);
    }

    /** Returns the nearest number that the file's float type holds. */
    public double roundFloat(double value) {
      return switch (floatBitCount) {
        case Float.SIZE -> (float) value;
        case Short.SIZE -> Float.float16ToFloat(Float.floatToFloat16((float) value));
        default -> value;
      };
    }

    static Typed of(ColumnType type, long[] values, boolean @Nullable [] nulls) {
      return new Typed(new ValueColumn(type, values, nulls));
    }

    @Override
    public @Nullable String getText(int row) {
      Object value = column.getValue(row);
      return value == null ? null : value.toString();
    }
  }

  /** Decimals keep their digits until their use is known, because a double would round an id. */
  record Decimals(@Nullable BigDecimal[] cells) implements SourceColumn {
    @Override
    public @Nullable String getText(int row) {
      BigDecimal cell = cells[row];
      return cell == null ? null : cell.toPlainString();
    }
  }

  /**
   * Timestamps or dates.
   *
   * @param counts the number of {@code unit}s since 1970-01-01
   * @param isLocal whether the file declares no time zone for them
   */
  record Timestamps(long[] counts, boolean @Nullable [] nulls, ChronoUnit unit, boolean isLocal)
      implements SourceColumn {
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }

    @Override
    public @Nullable String getText(int row) {
      if (isNull(row)) {
        return null;
      }
      try {
        if (unit == ChronoUnit.DAYS) {
          return LocalDate.ofEpochDay(counts[row]).toString();
        }
        String text = Instant.EPOCH.plus(counts[row], unit).toString();
        return isLocal ? text.replace("Z", "") : text;
      } catch (DateTimeException | ArithmeticException e) {
        return counts[row] + " " + unit;
      }
    }
  }
}
