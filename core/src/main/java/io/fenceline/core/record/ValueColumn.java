package io.fenceline.core.record;

import org.jspecify.annotations.Nullable;

/**
 * One value column of a {@link RecordBatch}. Every type takes 64 bits a row, so code that only
 * moves rows needs no case per type.
 *
 * @param values by type: raw IEEE 754 bits, the integer, 0 or 1, or an index into {@code
 *     dictionary}; arbitrary in a null row
 * @param nulls true for a null row; may be absent if there is none
 * @param dictionary empty unless the type is STRING; entries may be unused or repeated
 */
public record ValueColumn(
    ColumnType type, long[] values, boolean @Nullable [] nulls, String[] dictionary) {
  /** The least magnitude to which more than one integer is rounded as a float64. */
  public static final double EXACT_INTEGER_LIMIT = 0x1p53;

  /** Creates a column of any type except STRING. */
  public ValueColumn(ColumnType type, long[] values, boolean @Nullable [] nulls) {
    this(type, values, nulls, new String[0]);
  }

  /** Tells whether {@code value} is an integer that no other integer is rounded to. */
  public static boolean isExactInteger(double value) {
    return value == Math.rint(value) && Math.abs(value) < EXACT_INTEGER_LIMIT;
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  /**
   * Returns this column with a null for each NaN or infinity in its first {@code rowCount} rows.
   */
  public ValueColumn withNonFiniteAsNull(int rowCount) {
    boolean[] newNulls = null;
    for (int row = 0; type == ColumnType.FLOAT64 && row < rowCount; row++) {
      if (!Double.isFinite(Double.longBitsToDouble(values[row])) && !isNull(row)) {
        if (newNulls == null) {
          newNulls = nulls == null ? new boolean[values.length] : nulls.clone();
        }
        newNulls[row] = true;
      }
    }
    return newNulls == null ? this : new ValueColumn(type, values, newNulls);
  }

  /** Returns a STRING column's codes as 32-bit integers. */
  public int[] narrowCodes() {
    int[] codes = new int[values.length];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = (int) values[row];
    }
    return codes;
  }

  /** Marks the rows of a BOOLEAN column that are neither false nor null. */
  public boolean[] findTrueRows() {
    boolean[] flags = new boolean[values.length];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = values[row] != 0 && !isNull(row);
    }
    return flags;
  }

  /** Returns a Double, Long, Boolean or String, or null. */
  public @Nullable Object getValue(int row) {
    if (isNull(row)) {
      return null;
    }
    return switch (type) {
      case FLOAT64 -> Double.longBitsToDouble(values[row]);
      case INT64 -> values[row];
      case BOOLEAN -> values[row] != 0;
      case STRING -> dictionary[(int) values[row]];
    };
  }
}
