package io.fenceline.core.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.function.ToIntFunction;

/** Chooses the parameters of {@link PackedLongs} and writes its section. */
public final class PackedLongsEncoder {
  /** A wider code could span 9 bytes, which one 8-byte load cannot read. */
  private static final int MAX_UNALIGNED_BIT_WIDTH = 57;

  /** An exception takes 128 bits and is charged twice that, because it also slows reading. */
  private static final int EXCEPTION_COST_BITS = 256;

  private static final int MAX_UNWIDENED_BIT_WIDTH = 5;
  private static final int SAMPLE_STRIDE = 31;

  private PackedLongsEncoder() {}

  /** Encodes {@code values}, and overwrites them with their codes. */
  public static MemorySegment encode(long[] values) {
    return encode(values, PackedLongsEncoder::chooseBitWidth);
  }

  private static MemorySegment encode(long[] values, ToIntFunction<long[]> widthChooser) {
    long base = Long.MAX_VALUE;
    for (long value : values) {
      base = Math.min(base, value);
    }
    for (int row = 0; row < values.length; row++) {
      values[row] -= base;
    }
    long multiplier = findCommonDivisor(values);
    if (multiplier != 1) {
      for (int row = 0; row < values.length; row++) {
        values[row] = Long.divideUnsigned(values[row], multiplier);
      }
    }
    int bitWidth = widthChooser.applyAsInt(values);
    long mask = PackedLongs.getMask(bitWidth);
    var prefix = LongArrayList.of(base, multiplier, bitWidth, 0);
    for (int row = 0; row < values.length; row++) {
      if ((values[row] & ~mask) != 0) {
        prefix.add(row);
        prefix.add(base + multiplier * values[row]);
        values[row] = mask;
      }
    }
    prefix.set(3, (prefix.size() - PackedLongs.HEADER_WORDS) / 2);
    // Two more words than the full ones, so that an 8-byte load at the last code is in bounds.
    long[] words = new long[prefix.size() + (int) ((long) values.length * bitWidth / 64) + 2];
    prefix.toArray(words);
    packCodes(values, bitWidth, words, prefix.size());
    return MemorySegment.ofArray(words);
  }

  /** As {@link #encode}, but widens codes to 16 or 32 bits, which decode several times faster. */
  static MemorySegment encodeForScans(long[] values) {
    return encode(values, PackedLongsEncoder::chooseScanBitWidth);
  }

  private static int chooseScanBitWidth(long[] codes) {
    int fullWidth = findFullWidth(codes);
    if (fullWidth <= MAX_UNWIDENED_BIT_WIDTH || fullWidth > Integer.SIZE) {
      return fullWidth;
    }
    return fullWidth <= Character.SIZE ? Character.SIZE : Integer.SIZE;
  }

  private static int findFullWidth(long[] codes) {
    long allBits = 0;
    for (long code : codes) {
      allBits |= code;
    }
    return getBitLength(allBits) > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : getBitLength(allBits);
  }

  private static long findCommonDivisor(long[] unsignedValues) {
    long divisor = 0;
    for (int row = 0; row < unsignedValues.length && divisor != 1; row++) {
      long dividend = unsignedValues[row];
      while (divisor != 0) {
        long remainder = Long.remainderUnsigned(dividend, divisor);
        dividend = divisor;
        divisor = remainder;
      }
      divisor = dividend;
    }
    return divisor == 0 ? 1 : divisor;
  }

  /** Returns the full width, unless exceptions save a quarter of it on a sample of the codes. */
  private static int chooseBitWidth(long[] codes) {
    int fullWidth = findFullWidth(codes);
    int[] countByLength = new int[65];
    for (int row = 0; row < codes.length; row += SAMPLE_STRIDE) {
      countByLength[getBitLength(codes[row])]++;
    }
    long sampleCount = Math.ceilDiv(codes.length, SAMPLE_STRIDE);
    int bestWidth = fullWidth;
    long bestCost = sampleCount * fullWidth * 3 / 4;
    long exceptionCount = 1; // The sample may have missed the exceptions.
    for (int width = fullWidth - 1; width >= 1; width--) {
      exceptionCount += countByLength[width + 1];
      long cost = sampleCount * width + exceptionCount * EXCEPTION_COST_BITS;
      if (cost < bestCost && width <= MAX_UNALIGNED_BIT_WIDTH) {
        bestCost = cost;
        bestWidth = width;
      }
    }
    return bestWidth;
  }

  static int getBitLength(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  private static void packCodes(long[] codes, int bitWidth, long[] words, int firstWord) {
    int wordIndex = firstWord;
    long word = 0;
    int usedBits = 0;
    for (long code : codes) {
      word |= code << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        words[wordIndex++] = word;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : code >>> (bitWidth - usedBits);
      }
    }
    words[wordIndex] = word;
  }
}
