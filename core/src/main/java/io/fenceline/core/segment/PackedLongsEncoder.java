package io.fenceline.core.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;

/** Chooses the parameters of {@link PackedLongs} and writes its section. */
public final class PackedLongsEncoder {
  /** A wider code could span 9 bytes, which one 8-byte load cannot read. */
  private static final int MAX_UNALIGNED_BIT_WIDTH = 57;

  /** An exception takes 128 bits and is charged twice that, because it also slows reading. */
  private static final int EXCEPTION_COST_BITS = 256;

  private static final int MAX_UNWIDENED_BIT_WIDTH = 5;
  private static final int SAMPLE_STRIDE = 31;

  private final long[] values;
  private final long base;
  private final ExactDivisor multiplier;

  /** The least valid bit width that needs no exceptions. */
  private final int fullWidth;

  private PackedLongsEncoder(long[] values) {
    this.values = values;
    LongRange range = LongRange.of(values, 0, values.length);
    base = range.min();
    multiplier = range.getSpan() == 0 ? ExactDivisor.of(1) : findCommonDivisor(values, range);
    int bitLength = getBitLength(multiplier.divideExactly(range.getSpan()));
    fullWidth = bitLength > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : bitLength;
  }

  /** Encodes at least one value. */
  public static MemorySegment encode(long[] values) {
    var encoder = new PackedLongsEncoder(values);
    return encoder.writeSection(encoder.chooseBitWidth());
  }

  /** As {@link #encode}, but widens codes to 16 or 32 bits, which decode several times faster. */
  static MemorySegment encodeForScans(long[] values) {
    var encoder = new PackedLongsEncoder(values);
    return encoder.writeSection(encoder.chooseScanBitWidth());
  }

  static int getBitLength(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  private static ExactDivisor findCommonDivisor(long[] values, LongRange range) {
    ExactDivisor divisor = ExactDivisor.of(range.getSpan());
    for (int row = 0; row < values.length && divisor.value() != 1; row++) {
      if (!divisor.isFactorOf(values[row] - range.min())) {
        divisor = divisor.findCommonDivisor(values[row] - range.min());
      }
    }
    return divisor;
  }

  private long computeCode(int row) {
    return multiplier.divideExactly(values[row] - base);
  }

  private int chooseScanBitWidth() {
    if (fullWidth <= MAX_UNWIDENED_BIT_WIDTH || fullWidth > Integer.SIZE) {
      return fullWidth;
    }
    return fullWidth <= Character.SIZE ? Character.SIZE : Integer.SIZE;
  }

  /** Returns the full width, unless exceptions save a quarter of it on a sample of the codes. */
  private int chooseBitWidth() {
    int[] countByLength = new int[65];
    for (int row = 0; row < values.length; row += SAMPLE_STRIDE) {
      countByLength[getBitLength(computeCode(row))]++;
    }
    long sampleCount = Math.ceilDiv(values.length, SAMPLE_STRIDE);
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

  private MemorySegment writeSection(int bitWidth) {
    var prefix = LongArrayList.of(base, multiplier.value(), bitWidth, 0);
    if (bitWidth < fullWidth) {
      addExceptions(bitWidth, prefix);
      prefix.set(3, (prefix.size() - PackedLongs.HEADER_WORDS) / 2);
    }
    // Two more words than the full ones, so that an 8-byte load at the last code is in bounds.
    long[] words = new long[prefix.size() + (int) ((long) values.length * bitWidth / 64) + 2];
    prefix.toArray(words);
    if (bitWidth > 0) {
      packCodes(bitWidth, words, prefix.size());
    }
    return MemorySegment.ofArray(words);
  }

  private void addExceptions(int bitWidth, LongArrayList words) {
    for (int row = 0; row < values.length; row++) {
      if (computeCode(row) >>> bitWidth != 0) {
        words.add(row);
        words.add(values[row]);
      }
    }
  }

  private void packCodes(int bitWidth, long[] words, int firstWord) {
    long mask = PackedLongs.getMask(bitWidth);
    int wordIndex = firstWord;
    long word = 0;
    int usedBits = 0;
    for (int row = 0; row < values.length; row++) {
      long code = computeCode(row);
      if ((code & ~mask) != 0) {
        code = mask;
      }
      word |= code << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        words[wordIndex++] = word;
        usedBits -= Long.SIZE;
        word = code >>> 1 >>> (bitWidth - usedBits - 1);
      }
    }
    words[wordIndex] = word;
  }
}
