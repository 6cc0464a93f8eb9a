package io.fenceline.core.result;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores float64 values of similar magnitudes in 7 bytes each, with exponents of 3 bits. See
 * docs/formats/result.md. The buffers must have arrays.
 */
final class NarrowFloats {
  /** With fewer values, the header would take most of the gain. */
  private static final int MIN_COUNT = 16;

  private static final int HEADER_BYTE_COUNT = 2 * Character.BYTES;
  private static final int VALUE_BYTE_COUNT = 7;
  private static final int MANTISSA_BIT_COUNT = 52;
  private static final long MANTISSA_MASK = (1L << MANTISSA_BIT_COUNT) - 1;
  private static final int EXPONENT_MASK = 0x7FF;

  /** The code of an exponent that follows the values. */
  private static final int ESCAPE = 7;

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
    int topExponent = 0;
    for (int index = 0; index < count; index += count / MIN_COUNT) {
      topExponent = Math.max(topExponent, getExponent(Double.doubleToRawLongBits(values[index])));
    }
    int start = buffer.position() + HEADER_BYTE_COUNT;
    int escapeCount =
        packValues(
            values, count, topExponent, buffer.array(), buffer.arrayOffset() + start, scratch);
    if (HEADER_BYTE_COUNT + escapeCount * Character.BYTES >= count) {
      return false;
    }
    buffer.putChar((char) topExponent).putChar((char) escapeCount);
    buffer.position(start + count * VALUE_BYTE_COUNT);
    for (int index = 0; index < escapeCount; index++) {
      buffer.putChar((char) scratch[index]);
    }
    return true;
  }

  static void readValues(ByteBuffer buffer, double[] target, int offset, int count) {
    int topExponent = buffer.getChar();
    byte[] bytes = buffer.array();
    // Each word starts one byte before its value, so that none reaches past the last value.
    int start = buffer.arrayOffset() + buffer.position() + Character.BYTES - 1;
    buffer.position(buffer.position() + Character.BYTES + count * VALUE_BYTE_COUNT);
    for (int index = 0; index < count; index++) {
      long word = (long) WORDS.get(bytes, start + index * VALUE_BYTE_COUNT);
      int code = (int) (word >>> (Byte.SIZE + MANTISSA_BIT_COUNT)) & ESCAPE;
      long exponent = code == ESCAPE ? buffer.getChar() : topExponent - code;
      target[offset + index] =
          Double.longBitsToDouble(
              (word & Long.MIN_VALUE)
                  | (exponent << MANTISSA_BIT_COUNT)
                  | ((word >>> Byte.SIZE) & MANTISSA_MASK));
    }
  }

  static void skipValues(ByteBuffer buffer, int count) {
    int escapeCount = buffer.getChar(buffer.position() + Character.BYTES);
    buffer.position(
        buffer.position()
            + HEADER_BYTE_COUNT
            + count * VALUE_BYTE_COUNT
            + escapeCount * Character.BYTES);
  }

  /** Returns the count of the exponents that it has put into {@code escapes}. */
  private static int packValues(
      double[] values, int count, int topExponent, byte[] bytes, int start, int[] escapes) {
    int escapeCount = 0;
    for (int index = 0; index < count; index++) {
      long bits = Double.doubleToRawLongBits(values[index]);
      int code = topExponent - getExponent(bits);
      if (code < 0 || code >= ESCAPE) {
        escapes[escapeCount++] = getExponent(bits);
        code = ESCAPE;
      }
      // The next value overwrites the eighth byte.
      WORDS.set(
          bytes,
          start + index * VALUE_BYTE_COUNT,
          ((bits & Long.MIN_VALUE) >>> Byte.SIZE)
              | ((long) code << MANTISSA_BIT_COUNT)
              | (bits & MANTISSA_MASK));
    }
    return escapeCount;
  }

  private static int getExponent(long bits) {
    return (int) (bits >>> MANTISSA_BIT_COUNT) & EXPONENT_MASK;
  }
}
