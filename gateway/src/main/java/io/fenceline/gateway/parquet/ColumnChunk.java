package io.fenceline.gateway.parquet;

import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** The pages of one column in one row group. */
public record ColumnChunk(byte[] bytes, Description description) {
  /**
   * What a footer records about a chunk.
   *
   * @param dictionaryByteCount the size of the dictionary page, or 0 if there is none
   * @param isPadded whether {@link PaddedChunks} encodes it
   */
  public record Description(
      int byteCount, int dictionaryByteCount, boolean isPadded, @Nullable Statistics statistics) {}
}
