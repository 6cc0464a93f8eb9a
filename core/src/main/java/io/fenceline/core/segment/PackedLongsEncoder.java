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
  private static final int BLOCK_ROW_COUNT = 16 * Long.SIZE;

  private final long[] values;
  private final int[] order;
  private final long base;
  private final ExactDivisor multiplier;

  /** The least valid bit width that needs no exceptions. */
  private final int fullWidth;

  private PackedLongsEncoder(long[] values, int[] order) {
    this.values = values;
    this.order = order;
    LongRange range = LongRange.of(values, 0, order.length);
    base = range.min();
    multiplier =
        range.getSpan() == 0 ? ExactDivisor.of(1) : findCommonDivisor(values, order.length, range);
    int bitLength = getBitLength(multiplier.divideExactly(range.getSpan()));
    fullWidth = bitLength > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : bitLength;
  }

  /** Encodes the first values in {@code order}, a non-empty permutation of their indexes. */
  public static MemorySegment encode(long[] values, int[] order) {
    var encoder = new PackedLongsEncoder(values, order);
    return encoder.writeSection(encoder.chooseBitWidth());
  }

  /** As {@link #encode}, but widens codes to 16 or 32 bits, which decode several times faster. */
  static MemorySegment encodeForScans(long[] values, int[] order) {
    var encoder = new PackedLongsEncoder(values, order);
    return encoder.writeSection(encoder.chooseScanBitWidth());
  }

  static int getBitLength(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  private static ExactDivisor findCommonDivisor(long[] values, int count, LongRange range) {
    ExactDivisor divisor = ExactDivisor.of(range.getSpan());
    for (int row = 0; row < count && divisor.value() != 1; row++) {
      if (!divisor.isFactorOf(values[row] - range.min())) {
        divisor = divisor.findCommonDivisor(values[row] - range.min());
      }
    }
    return divisor;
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
    for (int row = 0; row < order.length; row += SAMPLE_STRIDE) {
      countByLength[getBitLength(multiplier.divideExactly(values[order[row]] - base))]++;
    }
    long sampleCount = Math.ceilDiv(order.length, SAMPLE_STRIDE);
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
    // Two more words than the full ones, so that an 8-byte load at the last code is in bounds.
    int codeWordCount = (int) ((long) order.length * bitWidth / Long.SIZE) + 2;
    long[] words = new long[PackedLongs.HEADER_WORDS + codeWordCount];
    var prefix = LongArrayList.of(base, multiplier.value(), bitWidth, 0);
    if (bitWidth > 0) {
      packCodes(bitWidth, words, prefix);
    }
    if (prefix.size() > PackedLongs.HEADER_WORDS) {
      prefix.set(3, (prefix.size() - PackedLongs.HEADER_WORDS) / 2);
      long[] codeWords = words;
      words = new long[prefix.size() + codeWordCount];
      System.arraycopy(codeWords, PackedLongs.HEADER_WORDS, words, prefix.size(), codeWordCount);
    }
    return MemorySegment.ofArray(prefix.toArray(words));
  }

  /** Works in blocks that stay in the CPU's cache. Each block starts at a word's first bit. */
  private void packCodes(int bitWidth, long[] words, LongArrayList exceptions) {
    long[] codes = new long[Math.min(order.length, BLOCK_ROW_COUNT)];
    for (int fromRow = 0; fromRow < order.length; fromRow += BLOCK_ROW_COUNT) {
      int rowCount = Math.min(order.length - fromRow, BLOCK_ROW_COUNT);
      gatherOffsets(fromRow, rowCount, codes);
      if (multiplier.value() != 1) {
        divideOffsets(rowCount, codes);
      }
      if (bitWidth < fullWidth) {
        extractExceptions(fromRow, rowCount, codes, bitWidth, exceptions);
      }
      int firstWord = PackedLongs.HEADER_WORDS + fromRow / Long.SIZE * bitWidth;
      packBlock(codes, rowCount, bitWidth, words, firstWord);
    }
  }

  /** Does nothing else in its loop, so that many cache misses overlap. */
  private void gatherOffsets(int fromRow, int rowCount, long[] offsets) {
    for (int index = 0; index < rowCount; index++) {
      offsets[index] = values[order[fromRow + index]] - base;
    }
  }

  private void divideOffsets(int rowCount, long[] offsets) {
    for (int index = 0; index < rowCount; index++) {
      offsets[index] = multiplier.divideExactly(offsets[index]);
    }
  }

  private void extractExceptions(
      int fromRow, int rowCount, long[] codes, int bitWidth, LongArrayList exceptions) {
    for (int index = 0; index < rowCount; index++) {
      if (codes[index] >>> bitWidth != 0) {
        exceptions.add(fromRow + (long) index);
        exceptions.add(base + multiplier.value() * codes[index]);
        codes[index] = PackedLongs.getMask(bitWidth);
      }
    }
  }

  private static void packBlock(
      long[] codes, int count, int bitWidth, long[] words, int firstWord) {
    int wordIndex = firstWord;
    long word = 0;
    int usedBits = 0;
    for (int index = 0; index < count; index++) {
      long code = codes[index];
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
