package io.fenceline.ingest.table;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import io.fenceline.core.segment.CountingSort;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive physical values of a Parquet column.
 *
 * @param words by type: 0 or 1, the signed integer, the IEEE 754 bits, or an index into {@code
 *     binaries}; arbitrary in a null row and after the last row
 */
record ParquetValues(long[] words, byte[][] binaries, boolean @Nullable [] nulls) {
  private static final byte[][] NO_BINARIES = {};

  /** Decodes {@code count} values, neither null nor dictionary indexes, into {@code words}. */
  static ParquetValues decode(
      ColumnSchema column, Encoding encoding, ByteBuffer input, long[] words, int count)
      throws IOException {
    byte[][] binaries = NO_BINARIES;
    switch (column.type()) {
      case BOOLEAN -> decodeBooleans(encoding, input, words, count);
      case INT32, FLOAT ->
          widenInts(HardwoodInternals.decodeInts(column, encoding, input, count), words);
      case INT64, DOUBLE -> {
        if (encoding == Encoding.PLAIN) {
          input.asLongBuffer().get(words, 0, count);
        } else {
          long[] longs = HardwoodInternals.decodeLongs(column, encoding, input, count);
          System.arraycopy(longs, 0, words, 0, count);
        }
      }
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        binaries = HardwoodInternals.decodeBinaries(column, encoding, input, count);
        widenInts(CountingSort.listIndexes(count), words);
      }
    }
    return new ParquetValues(words, binaries, null);
  }

  static ParquetValues ofWords(long[] words) {
    return new ParquetValues(words, NO_BINARIES, null);
  }

  /**
   * Decodes {@code count} indexes into this dictionary, and puts their values in {@code target}.
   */
  ParquetValues decodeIndexes(ByteBuffer input, long[] target, int count) {
    ParquetRuns.decodeRuns(input, input.get(), target, count);
    lookUpIndexes(target, count);
    return new ParquetValues(target, binaries, null);
  }

  /** Spreads the first {@code count} words in place over the rows whose definition level is 1. */
  ParquetValues insertNulls(long[] levels, int count) {
    boolean[] rowNulls = new boolean[levels.length];
    int index = count;
    for (int row = levels.length - 1; row >= 0; row--) {
      rowNulls[row] = levels[row] == 0;
      words[row] = rowNulls[row] ? 0 : words[--index];
    }
    return new ParquetValues(words, binaries, rowNulls);
  }

  /** Copies {@code count} rows into {@code target}, with only the binaries that they use. */
  ParquetValues copyRows(int fromRow, int count, long[] target) {
    System.arraycopy(words, fromRow, target, 0, count);
    boolean[] rowNulls = nulls == null ? null : Arrays.copyOfRange(nulls, fromRow, fromRow + count);
    if (binaries.length == 0) {
      return new ParquetValues(target, binaries, rowNulls);
    }
    byte[][] rowBinaries = new byte[count][];
    for (int row = 0; row < count; row++) {
      rowBinaries[row] = binaries[rowNulls != null && rowNulls[row] ? 0 : (int) target[row]];
      target[row] = row;
    }
    return new ParquetValues(target, rowBinaries, rowNulls);
  }

  private void lookUpIndexes(long[] indexes, int count) {
    for (int row = 0; row < count; row++) {
      indexes[row] = words[(int) indexes[row]];
    }
  }

  private static void widenInts(int[] ints, long[] words) {
    for (int index = 0; index < ints.length; index++) {
      words[index] = ints[index];
    }
  }

  private static void decodeBooleans(Encoding encoding, ByteBuffer input, long[] words, int count)
      throws IOException {
    switch (encoding) {
      case PLAIN -> ParquetRuns.unpackBits(input, 1, words, 0, count);
      case RLE ->
          ParquetRuns.decodeRuns(input.position(input.position() + Integer.BYTES), 1, words, count);
      default -> throw new IOException("booleans cannot have the encoding " + encoding);
    }
  }
}
