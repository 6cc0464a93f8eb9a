package io.fenceline.core.result;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores up to 256 float64 values of similar magnitudes in 7 bytes each. A value's <i>word</i> has
 * its sign at the bottom and its exponent's excess over a base at the top, so the highest byte is
 * usually 0. See docs/formats/result.md. The buffers must have arrays.
 */
final class NarrowFloats {
  /** With fewer values, the header would take most of the gain. */
  private static final int MIN_COUNT = 16;

  private static final int HEADER_BYTE_COUNT = Character.BYTES + 1;
  private static final int VALUE_BYTE_COUNT = 7;
  private static final int ESCAPE_BYTE_COUNT = 2;
  private static final int EXPONENT_SHIFT = 53;
  private static final int EXPONENT_MASK = 0x7FF;
  private static final int HIGH_BYTE_SHIFT = VALUE_BYTE_COUNT * Byte.SIZE;

  /** Of the 8 exponents that need no escape, one is above the greatest of a sample. */
  private static final int BASE_DISTANCE = 6;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private NarrowFloats() {}

  /**
   * Returns false, without advancing {@code buffer}, unless that takes less than 8 bytes a value.
   * {@code buffer} must have room for those, and {@code scratch} for {@code count} integers.
   */
  static boolean writeValues(double[] values, int count, int[] scratch, ByteBuffer buffer) {
    if (count < MIN_COUNT) {
      return false;
    }
    // A sample is cheaper than the true maximum, and less often an outlier.
    int maxExponent = 0;
    for (int index = 0; index < count; index += count / MIN_COUNT) {
      maxExponent = Math.max(maxExponent, (int) (toWord(values[index], 0) >>> EXPONENT_SHIFT));
    }
    int baseExponent = (maxExponent - BASE_DISTANCE) & EXPONENT_MASK;
    long base = (long) baseExponent << EXPONENT_SHIFT;
    int start = buffer.position() + HEADER_BYTE_COUNT;
    int escapeCount =
        packValues(values, count, base, buffer.array(), buffer.arrayOffset() + start, scratch);
    if (HEADER_BYTE_COUNT + escapeCount * ESCAPE_BYTE_COUNT >= count) {
      return false;
    }
    buffer.putChar((char) baseExponent).put((byte) escapeCount);
    buffer.position(start + count * VALUE_BYTE_COUNT);
    for (int escape = 0; escape < escapeCount; escape++) {
      int index = scratch[escape];
      buffer.put((byte) index).put((byte) (toWord(values[index], base) >>> HIGH_BYTE_SHIFT));
    }
    return true;
  }

  static void readValues(ByteBuffer buffer, double[] target, int offset, int count) {
    long base = (long) buffer.getChar() << EXPONENT_SHIFT;
    int escapeCount = buffer.get();
    byte[] bytes = buffer.array();
    int start = buffer.arrayOffset() + buffer.position();
    unpackValues(bytes, start, base, target, offset, count);
    buffer.position(buffer.position() + count * VALUE_BYTE_COUNT);
    for (int escape = 0; escape < escapeCount; escape++) {
      int index = Byte.toUnsignedInt(buffer.get());
      long highByte = (long) buffer.get() << HIGH_BYTE_SHIFT;
      target[offset + index] = readValue(bytes, start + index * VALUE_BYTE_COUNT, base + highByte);
    }
  }

  static void skipValues(ByteBuffer buffer, int count) {
    int escapeCount = buffer.get(buffer.position() + Character.BYTES);
    buffer.position(
        buffer.position()
            + HEADER_BYTE_COUNT
            + count * VALUE_BYTE_COUNT
            + escapeCount * ESCAPE_BYTE_COUNT);
  }

  /** Returns the count of the indexes that it has put into {@code escapes}. Has no branch. */
  private static int packValues(
      double[] values, int count, long base, byte[] bytes, int start, int[] escapes) {
    int escapeCount = 0;
    for (int index = 0; index < count; index++) {
      long word = toWord(values[index], base);
      // The next value overwrites the eighth byte.
      WORDS.set(bytes, start + index * VALUE_BYTE_COUNT, word);
      escapes[escapeCount] = index;
      escapeCount += (int) (-(word >>> HIGH_BYTE_SHIFT) >>> (Long.SIZE - 1));
    }
    return escapeCount;
  }

  private static void unpackValues(
      byte[] bytes, int start, long base, double[] target, int offset, int count) {
    for (int index = 0; index < count; index++) {
      target[offset + index] = readValue(bytes, start + index * VALUE_BYTE_COUNT, base);
    }
  }

  /** The load starts one byte before the value, so that none reaches past the last value. */
  private static double readValue(byte[] bytes, int position, long base) {
    long word = (long) WORDS.get(bytes, position - 1) >>> Byte.SIZE;
    return Double.longBitsToDouble(Long.rotateRight(word + base, 1));
  }

  private static long toWord(double value, long base) {
    return Long.rotateLeft(Double.doubleToRawLongBits(value), 1) - base;
  }
}
