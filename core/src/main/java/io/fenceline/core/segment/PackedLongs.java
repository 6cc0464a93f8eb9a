package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable array of integers with random access, read in place. A value is {@code base +
 * multiplier * code} modulo 2^64, where the codes have a fixed bit width. An outlier has the
 * all-ones code, and its value is in a list of exceptions that is sorted by row.
 */
public final class PackedLongs {
  static final int HEADER_WORDS = 4;
  private static final int WORDS_PER_CACHE_LINE = 8;

  private final MemorySegment exceptions;
  private final MemorySegment codes;
  private final long valueOffset;
  private final long base;
  private final long multiplier;
  private final int bitWidth;
  private final long mask;
  private final int exceptionCount;
  private final boolean hasSmallValues;

  public PackedLongs(MemorySegment memory) {
    this(memory, 0);
  }

  /** Adds {@code valueOffset} to every value. */
  PackedLongs(MemorySegment memory, long valueOffset) {
    this.valueOffset = valueOffset;
    base = memory.getAtIndex(JAVA_LONG_UNALIGNED, 0) + valueOffset;
    multiplier = memory.getAtIndex(JAVA_LONG_UNALIGNED, 1);
    bitWidth = (int) memory.getAtIndex(JAVA_LONG_UNALIGNED, 2);
    exceptionCount = (int) memory.getAtIndex(JAVA_LONG_UNALIGNED, 3);
    mask = getMask(bitWidth);
    hasSmallValues = exceptionCount == 0 && base > -(1L << 50) && getMaxCodedValue() < 1L << 50;
    exceptions = memory.asSlice(8L * HEADER_WORDS, 16L * exceptionCount);
    codes = memory.asSlice(8L * HEADER_WORDS + exceptions.byteSize());
  }

  static long getMask(int bitWidth) {
    return bitWidth == 0 ? 0 : -1L >>> -bitWidth;
  }

  public long get(int row) {
    long code = getCode((long) row * bitWidth);
    if (code == mask && exceptionCount > 0) {
      int index = findException(row);
      if (index < exceptionCount && getExceptionRow(index) == row) {
        return getExceptionValue(index);
      }
    }
    return base + multiplier * code;
  }

  /** Decodes the rows [fromRow, toRow) into {@code target}, starting at {@code offset}. */
  public void read(int fromRow, int toRow, long[] target, int offset) {
    long bitOffset = (long) fromRow * bitWidth;
    for (int index = offset; index < offset + toRow - fromRow; index++) {
      target[index] = base + multiplier * getCode(bitOffset);
      bitOffset += bitWidth;
    }
    for (int index = findException(fromRow);
        index < exceptionCount && getExceptionRow(index) < toRow;
        index++) {
      target[offset + getExceptionRow(index) - fromRow] = getExceptionValue(index);
    }
  }

  /** Decodes the first {@code count} of {@code rows}, in a loop whose cache misses overlap. */
  public void gather(int[] rows, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = base + multiplier * getCode((long) rows[index] * bitWidth);
    }
    if (exceptionCount > 0) {
      long exceptionMark = base + multiplier * mask;
      for (int index = 0; index < count; index++) {
        if (target[index] == exceptionMark) {
          target[index] = get(rows[index]);
        }
      }
    }
  }

  /** Returns the first row of the ascending range [fromRow, toRow) above {@code value}. */
  public int findFirstAbove(int fromRow, int toRow, long value) {
    return BinarySearch.findFirst(fromRow, toRow, row -> get(row) > value);
  }

  /** Decodes the rows [fromRow, toRow) as {@link SegmentColumn#toNumber} does. */
  void readNumbers(int fromRow, int toRow, double scale, double[] target, int shift) {
    if (!hasSmallValues || scale == SegmentColumn.RAW_BITS_SCALE) {
      for (int row = fromRow; row < toRow; row++) {
        target[row + shift] = SegmentColumn.toNumber(get(row), scale);
      }
      return;
    }
    for (int row = fromRow; row < toRow; row++) {
      target[row + shift] = (double) (base + multiplier * getCode((long) row * bitWidth));
    }
    // Unlike the loop above, the JIT vectorizes this one.
    for (int index = fromRow + shift; index < toRow + shift; index++) {
      target[index] /= scale;
    }
  }

  /** Returns null unless vectors are wide, the codes aligned, and all values exact doubles. */
  @Nullable CodeVectors createVectors(double divisor) {
    return hasSmallValues
            && CodeVectors.IS_WIDE
            && (bitWidth == Short.SIZE || bitWidth == Integer.SIZE)
        ? new CodeVectors(codes, bitWidth, base, multiplier, divisor)
        : null;
  }

  /**
   * Loads the rows [fromRow, toRow) into the CPU cache with independent reads, whose misses
   * overlap. The caller stores the meaningless result, so that the compiler keeps the reads.
   */
  public long prefetch(int fromRow, int toRow) {
    long result = 0;
    int endWord = (int) ((long) toRow * bitWidth / Long.SIZE);
    for (int word = (int) ((long) fromRow * bitWidth / Long.SIZE);
        word < endWord;
        word += WORDS_PER_CACHE_LINE) {
      result += codes.getAtIndex(JAVA_LONG_UNALIGNED, word);
    }
    return result;
  }

  /** Returns an upper bound of the values that are not exceptions. */
  long getMaxCodedValue() {
    return Math.unsignedMultiplyHigh(multiplier, mask) == 0 && base + multiplier * mask >= base
        ? base + multiplier * mask
        : Long.MAX_VALUE;
  }

  BitSet listExceptionRows() {
    var rows = new BitSet();
    for (int index = 0; index < exceptionCount; index++) {
      rows.set(getExceptionRow(index));
    }
    return rows;
  }

  private long getCode(long bitOffset) {
    return (codes.get(JAVA_LONG_UNALIGNED, bitOffset >>> 3) >>> (bitOffset & 7)) & mask;
  }

  private int findException(int row) {
    return BinarySearch.findFirst(0, exceptionCount, index -> getExceptionRow(index) >= row);
  }

  private int getExceptionRow(int index) {
    return (int) exceptions.getAtIndex(JAVA_LONG_UNALIGNED, 2L * index);
  }

  private long getExceptionValue(int index) {
    return exceptions.getAtIndex(JAVA_LONG_UNALIGNED, 2L * index + 1) + valueOffset;
  }
}
