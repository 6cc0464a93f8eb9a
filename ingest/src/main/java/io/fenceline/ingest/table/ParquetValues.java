package io.fenceline.ingest.table;

import dev.hardwood.internal.encoding.ByteStreamSplitDecoder;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.DeltaByteArrayDecoder;
import dev.hardwood.internal.encoding.DeltaLengthByteArrayDecoder;
import dev.hardwood.internal.encoding.PlainDecoder;
import dev.hardwood.internal.encoding.ValueDecoder;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive physical values of a Parquet column.
 *
 * @param words by type: 0 or 1, the signed integer, the IEEE 754 bits, or an index into {@code
 *     binaries}; arbitrary in a null row
 */
record ParquetValues(long[] words, byte[][] binaries, boolean @Nullable [] nulls) {
  private static final byte[][] NO_BINARIES = {};

  /** Decodes {@code count} values that are neither null nor dictionary indexes. */
  static ParquetValues decode(ColumnSchema column, Encoding encoding, ByteBuffer input, int count)
      throws IOException {
    return switch (column.type()) {
      case BOOLEAN -> ofWords(decodeBooleans(encoding, input, count));
      case INT32, FLOAT -> {
        int[] ints = new int[count];
        openDecoder(column, encoding, input, count).readInts(ints, null, 0);
        yield ofWords(widenInts(ints));
      }
      case INT64, DOUBLE -> {
        long[] words = new long[count];
        if (encoding == Encoding.PLAIN) {
          input.asLongBuffer().get(words);
        } else {
          openDecoder(column, encoding, input, count).readLongs(words, null, 0);
        }
        yield ofWords(words);
      }
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        byte[][] binaries = new byte[count][];
        openDecoder(column, encoding, input, count).readByteArrays(binaries, null, 0);
        yield new ParquetValues(LongStream.range(0, count).toArray(), binaries, null);
      }
    };
  }

  static ParquetValues ofWords(long[] words) {
    return new ParquetValues(words, NO_BINARIES, null);
  }

  /** Decodes {@code count} indexes into this dictionary, and returns their values. */
  ParquetValues decodeIndexes(ByteBuffer input, int count) {
    long[] values = ParquetRuns.decodeRuns(input, input.get(), count);
    lookUpIndexes(values);
    return new ParquetValues(values, binaries, null);
  }

  /** Spreads these values over the rows whose definition level is 1. */
  ParquetValues insertNulls(long[] levels) {
    long[] rowWords = new long[levels.length];
    boolean[] rowNulls = new boolean[levels.length];
    int index = 0;
    for (int row = 0; row < levels.length; row++) {
      rowNulls[row] = levels[row] == 0;
      rowWords[row] = rowNulls[row] ? 0 : words[index++];
    }
    return new ParquetValues(rowWords, binaries, rowNulls);
  }

  private void lookUpIndexes(long[] indexes) {
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = words[(int) indexes[row]];
    }
  }

  private static long[] widenInts(int[] ints) {
    long[] words = new long[ints.length];
    for (int index = 0; index < ints.length; index++) {
      words[index] = ints[index];
    }
    return words;
  }

  private static long[] decodeBooleans(Encoding encoding, ByteBuffer input, int count)
      throws IOException {
    if (encoding == Encoding.RLE) {
      return ParquetRuns.decodeRuns(input.position(input.position() + Integer.BYTES), 1, count);
    }
    if (encoding != Encoding.PLAIN) {
      throw createEncodingError(encoding, PhysicalType.BOOLEAN);
    }
    long[] words = new long[count];
    ParquetRuns.unpackBits(input, 1, words, 0, count);
    return words;
  }

  /** The library's decoders know no limit but their array's end, so each gets a copy. */
  private static ValueDecoder openDecoder(
      ColumnSchema column, Encoding encoding, ByteBuffer input, int count) throws IOException {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    ValueDecoder decoder =
        switch (encoding) {
          case PLAIN -> new PlainDecoder(bytes, 0, column.type(), column.typeLength());
          case BYTE_STREAM_SPLIT ->
              new ByteStreamSplitDecoder(bytes, 0, count, column.type(), column.typeLength());
          case DELTA_BINARY_PACKED -> new DeltaBinaryPackedDecoder(bytes, 0);
          case DELTA_LENGTH_BYTE_ARRAY -> new DeltaLengthByteArrayDecoder(bytes, 0);
          case DELTA_BYTE_ARRAY -> new DeltaByteArrayDecoder(bytes, 0);
          default -> throw createEncodingError(encoding, column.type());
        };
    decoder.initialize(count);
    return decoder;
  }

  private static IOException createEncodingError(Encoding encoding, PhysicalType type) {
    return new IOException("the encoding %s is not supported for %s".formatted(encoding, type));
  }
}
