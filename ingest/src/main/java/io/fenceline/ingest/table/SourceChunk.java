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
 */
public record SourceChunk(
    int rowCount,
    IntFunction<SourceColumn> decoder,
    IntFunction<String> locator,
    @Nullable IntFunction<BitSet> fieldSets) {
  public SourceChunk(int rowCount, IntFunction<SourceColumn> decoder, IntFunction<String> locator) {
    this(rowCount, decoder, locator, null);
  }

  /** Returns these rows with a null for each field that they omit. */
  public SourceChunk withoutFieldSets() {
    return new SourceChunk(rowCount, decoder, locator);
  }
}
