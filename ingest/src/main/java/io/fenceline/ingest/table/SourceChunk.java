package io.fenceline.ingest.table;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a file. A chunk stays valid after its reader has advanced or closed, and
 * another thread may decode it.
 *
 * @param decoder decodes a selected column, given its index in the file
 * @param locator names a row's file and its line or row number
 * @param fieldSets gives the indexes of the columns that a row has; null if every row has all
 * @param footerRemedy gives the end of an error for a row that can start a footer, or else nothing
 */
public record SourceChunk(
    int rowCount,
    IntFunction<SourceColumn> decoder,
    IntFunction<String> locator,
    @Nullable IntFunction<BitSet> fieldSets,
    IntFunction<String> footerRemedy) {
  public SourceChunk(
      int rowCount,
      IntFunction<SourceColumn> decoder,
      IntFunction<String> locator,
      @Nullable IntFunction<BitSet> fieldSets) {
    this(rowCount, decoder, locator, fieldSets, _ -> "");
  }

  public SourceChunk(int rowCount, IntFunction<SourceColumn> decoder, IntFunction<String> locator) {
    this(rowCount, decoder, locator, null);
  }

  /** Returns these rows with a null for each field that they omit. */
  public SourceChunk withoutFieldSets() {
    return new SourceChunk(rowCount, decoder, locator, null, footerRemedy);
  }

  /** Returns these rows for errors that are no sign of a footer. */
  public SourceChunk withoutFooterRemedy() {
    return new SourceChunk(rowCount, decoder, locator, fieldSets);
  }

  /** Returns the {@code rows} of this chunk, in that order. */
  public SourceChunk selectRows(int[] rows) {
    IntFunction<BitSet> sets = fieldSets;
    return new SourceChunk(
        rows.length,
        index -> decoder.apply(index).selectRows(rows),
        row -> locator.apply(rows[row]),
        sets == null ? null : row -> sets.apply(rows[row]),
        row -> footerRemedy.apply(rows[row]));
  }
}
