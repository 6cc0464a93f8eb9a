package io.fenceline.ingest.table;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one column of a text format's chunk. Its characters are consecutive, because converting
 * a column in place would miss the CPU's cache in every row. Cells that are not set are null.
 */
final class TextColumnBuilder {
  private char[] characters = {};
  private int characterCount;
  private int[] starts = {};
  private int[] ends = {};
  private boolean[] literalFlags = {};
  private final BitSet jsonNumbers = new BitSet();
  private boolean hasExportedString;
  private boolean hasExportedValue;

  /** Returns a builder at each of {@code columnIndexes}, and null for the other columns. */
  static @Nullable TextColumnBuilder[] createBuilders(
      int columnCount, List<Integer> columnIndexes, int expectedRowCount) {
    @Nullable TextColumnBuilder[] builders = new TextColumnBuilder[columnCount];
    for (int index : columnIndexes) {
      var builder = new TextColumnBuilder();
      builder.reserveRows(expectedRowCount);
      builders[index] = builder;
    }
    return builders;
  }

  /** Sets a cell to the characters [start, end) of {@code text}. */
  void setCell(int row, char[] text, int start, int end, boolean isLiteral) {
    reserveRows(row + 1);
    starts[row] = characterCount;
    characterCount = Math.addExact(characterCount, end - start);
    ends[row] = characterCount;
    literalFlags[row] = isLiteral;
    if (characterCount > characters.length) {
      characters = Arrays.copyOf(characters, estimateCapacity(row + 1));
    }
    System.arraycopy(text, start, characters, starts[row], end - start);
  }

  void markJsonNumber(int row) {
    jsonNumbers.set(row);
  }

  /** Notes that a row in the {@link ExportLayout} has a cell here. */
  void addExportedCell(boolean isQuoted) {
    hasExportedString |= isQuoted;
    hasExportedValue |= !isQuoted;
  }

  /** Makes every cell that is not empty a literal. */
  void markAllLiteral() {
    for (int row = 0; row < ends.length; row++) {
      literalFlags[row] = hasCell(row);
    }
  }

  boolean hasCell(int row) {
    return row < ends.length && (ends[row] > starts[row] || literalFlags[row]);
  }

  SourceColumn.Text build(int rowCount) {
    reserveRows(rowCount);
    // A column that mixes strings with other values has been edited since its export.
    boolean isExportedText = hasExportedString && !hasExportedValue;
    if (isExportedText) {
      markAllLiteral();
    }
    return new SourceColumn.Text(
        characters, starts, ends, literalFlags, jsonNumbers, isExportedText);
  }

  /**
   * Extrapolates to the reserved rows, because doubling gives arrays that G1 treats as humongous.
   */
  private int estimateCapacity(int rowCount) {
    long estimate = 9L * characterCount * starts.length / rowCount / 8;
    return Math.toIntExact(Math.min(estimate, 16L * characterCount));
  }

  void reserveRows(int rowCount) {
    if (rowCount > starts.length) {
      starts = IntArrays.grow(starts, rowCount);
      ends = Arrays.copyOf(ends, starts.length);
      literalFlags = Arrays.copyOf(literalFlags, starts.length);
    }
  }
}
