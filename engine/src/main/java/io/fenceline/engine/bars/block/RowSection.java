package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Decimals;
import io.fenceline.flow.kernel.NativeRows;
import io.fenceline.flow.kernel.Rows;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * The rows of a {@link BlockPartition}, indexed by word. If all their values are decimals of a few
 * digits, as prices and sizes are, a word takes 4 bytes and the bitmaps have a section of their
 * own. Immutable and thread-safe.
 */
final class RowSection {
  /** Stands for words of 8 bytes. */
  static final long NO_DIVISOR = 0;

  private static final long MAX_DIVISOR = 1_000_000;
  private static final int CHUNK_LENGTH = 1024;

  private record Scratch(int[] codes, double[] values) {}

  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(() -> new Scratch(new int[CHUNK_LENGTH], new double[CHUNK_LENGTH]));

  /** The sections of rows with words of 4 bytes. */
  record Packed(long divisor, int[] codes, long[] bitmaps) {}

  private final BlockSection words;

  /** The words, unless they are on the heap. It has one class also for a mapped file. */
  private final MemorySegment nativeWords;

  private final BlockSection bitmaps;
  private final double divisor;
  private final int bitmapLength;

  @SuppressWarnings("restricted")
  RowSection(MemorySegment words, MemorySegment bitmaps, long divisor, int keyCount) {
    this.words = new BlockSection(words);
    nativeWords = words.isNative() ? words.reinterpret(words.byteSize()) : MemorySegment.NULL;
    this.bitmaps = new BlockSection(bitmaps);
    this.divisor = (double) divisor;
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
  }

  /** Packs rows that are not cumulative, if some power of ten makes all their values int32. */
  static Optional<Packed> packRows(BlockSection rows, int[] rowStarts, int keyCount) {
    int barCount = rowStarts.length - 1;
    int bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
    int[] codes = {};
    long[] bitmaps = {};
    double[] values = new double[keyCount];
    int[] rowCodes = new int[keyCount];
    long divisor = 1;
    for (int bar = 0; bar < barCount; bar++) {
      int length = rowStarts[bar + 1] - rowStarts[bar];
      int wordCount = length == keyCount || length == 0 ? 0 : bitmapLength;
      rows.readDoubles(rowStarts[bar] + wordCount, values, 0, length - wordCount);
      if (!Decimals.encodeValues(values, (double) divisor, rowCodes, length - wordCount)) {
        divisor *= 10;
        if (divisor > MAX_DIVISOR) {
          return Optional.empty();
        }
        bar = -1;
      } else if (length > 0) {
        if (codes.length == 0) {
          codes = new int[rowStarts[barCount]];
          bitmaps = new long[barCount * bitmapLength];
        }
        System.arraycopy(rowCodes, 0, codes, rowStarts[bar] + wordCount, length - wordCount);
        for (int index = 0; index < wordCount; index++) {
          bitmaps[bar * bitmapLength + index] = rows.getLong(rowStarts[bar] + index);
        }
      }
    }
    // Rows with few cells would grow by the bitmaps.
    return codes.length > 4 * bitmaps.length
        ? Optional.of(new Packed(divisor, codes, bitmaps))
        : Optional.empty();
  }

  /**
   * Returns a word of the bitmap of the sparse row {@code rowIndex}, which begins at {@code start}.
   */
  long getBitmapWord(int rowIndex, int start, int wordIndex) {
    return isPacked()
        ? bitmaps.getLong(rowIndex * bitmapLength + wordIndex)
        : words.getLong(start + wordIndex);
  }

  double getValue(int index) {
    return isPacked() ? Decimals.decodeValue(words.getInt(index), divisor) : words.getDouble(index);
  }

  void readValues(int index, double[] target, int targetIndex, int count) {
    if (!isPacked()) {
      words.readDoubles(index, target, targetIndex, count);
      return;
    }
    int[] codes = SCRATCH.get().codes;
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      words.readInts(index + start, codes, length);
      Decimals.decodeValues(codes, divisor, target, targetIndex + start, length);
    }
  }

  /** Copies the value {@code index + sourceIndexes[i]} to {@code target[targetIndexes[i]]}. */
  void gatherValues(int index, int[] sourceIndexes, double[] target, int[] targetIndexes) {
    if (!isPacked()) {
      words.gatherDoubles(index, sourceIndexes, target, targetIndexes);
      return;
    }
    Scratch scratch = SCRATCH.get();
    for (int start = 0; start < sourceIndexes.length; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, sourceIndexes.length - start);
      for (int each = 0; each < length; each++) {
        scratch.codes[each] = words.getInt(index + sourceIndexes[start + each]);
      }
      Decimals.decodeValues(scratch.codes, divisor, scratch.values, 0, length);
      Rows.scatterValues(scratch.values, targetIndexes, start, target, length);
    }
  }

  /** Copies those of the {@code length} values from {@code index} on whose bit is set. */
  void compressValues(int index, int length, long[] bits, int[] scratch, double[] target) {
    if (isPacked()) {
      int count =
          NativeRows.compressInts(nativeWords, (long) Integer.BYTES * index, length, bits, scratch);
      Decimals.decodeValues(scratch, divisor, target, 0, count);
    } else {
      NativeRows.compressDoubles(nativeWords, (long) Double.BYTES * index, length, bits, target);
    }
  }

  private boolean isPacked() {
    return divisor != NO_DIVISOR;
  }
}
