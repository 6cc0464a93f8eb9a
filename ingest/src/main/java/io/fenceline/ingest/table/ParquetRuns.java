package io.fenceline.ingest.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Decodes Parquet's alternation of repeated and bit-packed runs, which holds null flags, booleans
 * and dictionary indexes. Corrupt input throws an unchecked exception.
 */
final class ParquetRuns {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ParquetRuns() {}

  static void decodeRuns(ByteBuffer input, int bitWidth, long[] values, int count) {
    Objects.checkIndex(bitWidth, Integer.SIZE + 1);
    int index = 0;
    while (index < count) {
      long header = readHeader(input);
      boolean isPacked = (header & 1) != 0;
      int endIndex = (int) Math.min(count, index + (header >>> 1) * (isPacked ? Byte.SIZE : 1));
      if (isPacked) {
        unpackBits(input, bitWidth, values, index, endIndex);
      } else {
        Arrays.fill(values, index, endIndex, readRepeatedValue(input, bitWidth));
      }
      index = endIndex;
    }
  }

  /**
   * Tells whether 1-bit {@code runs} start with one run of {@code count} ones. Consumes nothing.
   */
  static boolean startsWithOnes(ByteBuffer runs, int count) {
    ByteBuffer input = runs.duplicate();
    long header = readHeader(input);
    return (header & 1) == 0 && header >>> 1 >= count && input.get() == 1;
  }

  static void unpackBits(
      ByteBuffer input, int bitWidth, long[] values, int fromIndex, int toIndex) {
    int byteCount = (int) Math.ceilDiv((long) (toIndex - fromIndex) * bitWidth, Byte.SIZE);
    // The padding keeps the 8-byte load of the last value in bounds.
    byte[] bytes = new byte[byteCount + Long.BYTES];
    input.get(bytes, 0, byteCount);
    long mask = (1L << bitWidth) - 1;
    long bitOffset = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      values[index] = ((long) WORDS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask;
      bitOffset += bitWidth;
    }
  }

  private static long readHeader(ByteBuffer input) {
    long header = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = input.get();
      header |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return header;
      }
    }
    throw new IllegalArgumentException("a run's header exceeds 5 bytes");
  }

  private static long readRepeatedValue(ByteBuffer input, int bitWidth) {
    long value = 0;
    for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
      value |= (input.get() & 0xFFL) << shift;
    }
    return Objects.checkIndex(value, 1L << bitWidth);
  }
}
