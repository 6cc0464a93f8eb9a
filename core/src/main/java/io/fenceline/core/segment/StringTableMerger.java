package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Merges two sorted string tables. They usually differ in few strings, so it copies the equal runs
 * whole.
 */
final class StringTableMerger {
  /** A table, and the position of the merge in it. */
  private static final class Cursor {
    final byte[] bytes;
    final int[] offsets;
    final int[] mergedIndexes;
    int index;

    Cursor(StringTable table, int[] mergedIndexes) {
      this.mergedIndexes = mergedIndexes;
      bytes = table.memory().toArray(JAVA_BYTE);
      offsets =
          table
              .memory()
              .asSlice(0, (table.size() + 1L) * Integer.BYTES)
              .toArray(JAVA_INT_UNALIGNED);
    }

    int getRemainingCount() {
      return mergedIndexes.length - index;
    }

    /** Returns the length of the next {@code count} strings. */
    int getLength(int count) {
      return offsets[index + count] - offsets[index];
    }

    void skipStrings(int count, int firstMergedIndex) {
      for (int each = 0; each < count; each++) {
        mergedIndexes[index + each] = firstMergedIndex + each;
      }
      index += count;
    }
  }

  private final Cursor left;
  private final Cursor right;
  private final byte[] bytes;
  private final int[] offsets;
  private int count;

  private StringTableMerger(Cursor left, Cursor right) {
    this.left = left;
    this.right = right;
    bytes = new byte[Math.addExact(left.bytes.length, right.bytes.length)];
    offsets = new int[left.offsets.length + right.offsets.length];
  }

  static StringTable mergeTables(
      StringTable left, int[] leftIndexes, StringTable right, int[] rightIndexes) {
    return new StringTableMerger(new Cursor(left, leftIndexes), new Cursor(right, rightIndexes))
        .merge();
  }

  private StringTable merge() {
    while (left.getRemainingCount() > 0 && right.getRemainingCount() > 0) {
      int order = compareNextStrings();
      if (order == 0) {
        int equalCount = countEqualStrings();
        right.skipStrings(equalCount, count);
        copyStrings(left, equalCount);
      } else {
        copyStrings(order < 0 ? left : right, 1);
      }
    }
    copyStrings(left, left.getRemainingCount());
    copyStrings(right, right.getRemainingCount());
    return encodeTable();
  }

  private int compareNextStrings() {
    return Arrays.compareUnsigned(
        left.bytes,
        left.offsets[left.index],
        left.offsets[left.index + 1],
        right.bytes,
        right.offsets[right.index],
        right.offsets[right.index + 1]);
  }

  private int countEqualStrings() {
    int mismatch =
        Arrays.mismatch(
            left.bytes,
            left.offsets[left.index],
            left.bytes.length,
            right.bytes,
            right.offsets[right.index],
            right.bytes.length);
    int equalLength = mismatch < 0 ? Integer.MAX_VALUE : mismatch;
    int maxCount = Math.min(left.getRemainingCount(), right.getRemainingCount());
    int equalCount = 1;
    while (equalCount < maxCount
        && left.getLength(equalCount + 1) <= equalLength
        && left.getLength(equalCount + 1) == right.getLength(equalCount + 1)) {
      equalCount++;
    }
    return equalCount;
  }

  private void copyStrings(Cursor source, int stringCount) {
    System.arraycopy(
        source.bytes,
        source.offsets[source.index],
        bytes,
        offsets[count],
        source.getLength(stringCount));
    for (int each = 1; each <= stringCount; each++) {
      offsets[count + each] = offsets[count] + source.getLength(each);
    }
    source.skipStrings(stringCount, count);
    count += stringCount;
  }

  private StringTable encodeTable() {
    int headerLength = Integer.BYTES * (count + 1);
    ByteBuffer buffer =
        ByteBuffer.allocate(headerLength + offsets[count]).order(ByteOrder.LITTLE_ENDIAN);
    buffer.put(headerLength, bytes, 0, offsets[count]);
    for (int index = 0; index <= count; index++) {
      offsets[index] += headerLength;
    }
    buffer.asIntBuffer().put(offsets, 0, count + 1);
    return new StringTable(MemorySegment.ofArray(buffer.array()));
  }
}
