package io.fenceline.core.result;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A window's keys as runs of consecutive codes.
 *
 * @param bounds each run's first code, and the code after its last
 */
record KeyRuns(int[] bounds) {
  private static final int DIGIT_BIT_COUNT = 7;
  private static final int DIGIT_MASK = (1 << DIGIT_BIT_COUNT) - 1;

  /** Longer stretches between changes are searched and copied instead of merged. */
  private static final int MIN_STRETCH_LENGTH = 16;

  static final KeyRuns NONE = new KeyRuns(new int[0]);

  /** Reads the keys that {@link #writeNext} wrote for the window after this one. */
  KeyRuns readNext(ByteBuffer buffer) {
    int count = buffer.getInt();
    if (count >= 0) {
      return readBounds(buffer, count);
    }
    return ~count == 0 ? this : toggleBounds(readBounds(buffer, ~count));
  }

  /** Writes the bounds of {@code next}, or those that only one of the two has if they are few. */
  void writeNext(KeyRuns next, ByteBuffer buffer) {
    KeyRuns changes = next.equals(this) ? NONE : toggleBounds(next);
    // A change is farther from the previous one, and can take two bytes.
    if (2 * changes.bounds.length <= next.bounds.length) {
      changes.writeBounds(buffer.putInt(~changes.bounds.length));
    } else {
      next.writeBounds(buffer.putInt(next.bounds.length));
    }
  }

  /** Returns the bounds that are in exactly one of the two. */
  private KeyRuns toggleBounds(KeyRuns other) {
    int[] left = bounds;
    int[] right = other.bounds;
    int[] result = new int[left.length + right.length];
    int count = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      if (left[leftIndex] == right[rightIndex]) {
        int length = Arrays.mismatch(left, leftIndex, left.length, right, rightIndex, right.length);
        length = length < 0 ? left.length - leftIndex : length;
        leftIndex += length;
        rightIndex += length;
      } else if (left[leftIndex] > right[rightIndex]) {
        result[count++] = right[rightIndex++];
      } else if (right.length > left.length / MIN_STRETCH_LENGTH) {
        result[count++] = left[leftIndex++];
      } else {
        int found = Arrays.binarySearch(left, leftIndex, left.length, right[rightIndex]);
        int length = (found < 0 ? ~found : found) - leftIndex;
        System.arraycopy(left, leftIndex, result, count, length);
        leftIndex += length;
        count += length;
      }
    }
    System.arraycopy(left, leftIndex, result, count, left.length - leftIndex);
    count += left.length - leftIndex;
    System.arraycopy(right, rightIndex, result, count, right.length - rightIndex);
    return new KeyRuns(Arrays.copyOf(result, count + right.length - rightIndex));
  }

  private static KeyRuns readBounds(ByteBuffer buffer, int boundCount) {
    int[] bounds = new int[boundCount];
    int code = 0;
    for (int index = 0; index < boundCount; index++) {
      int digit;
      int shift = 0;
      do {
        digit = buffer.get();
        code += (digit & DIGIT_MASK) << shift;
        shift += DIGIT_BIT_COUNT;
      } while (digit < 0);
      bounds[index] = code;
    }
    return new KeyRuns(bounds);
  }

  /** Writes each bound as its difference from the previous one, in LEB128. */
  private void writeBounds(ByteBuffer buffer) {
    int previous = 0;
    for (int bound : bounds) {
      int difference = bound - previous;
      if (difference < 0) {
        throw new IllegalArgumentException("The keys of a window must be distinct and ascending");
      }
      for (; difference > DIGIT_MASK; difference >>>= DIGIT_BIT_COUNT) {
        buffer.put((byte) (difference | ~DIGIT_MASK));
      }
      buffer.put((byte) difference);
      previous = bound;
    }
  }

  int getMaxByteCount() {
    return bounds.length * Math.ceilDiv(Integer.SIZE, DIGIT_BIT_COUNT);
  }

  int[] listCodes(int rowCount) {
    // Sums each code's distance from the previous one, because a loop for each run mispredicts.
    int[] codes = new int[rowCount];
    int row = 0;
    for (int index = 0; row < rowCount; index += 2) {
      codes[row] += bounds[index] - (index == 0 ? 0 : bounds[index - 1]);
      row += bounds[index + 1] - bounds[index];
    }
    int skippedCount = 0;
    for (row = 0; row < rowCount; row++) {
      skippedCount += codes[row];
      codes[row] = row + skippedCount;
    }
    return codes;
  }

  /** Returns the row of each of the ascending {@code codes}, or -1 for one without a row. */
  int[] findRows(int[] codes) {
    int[] rows = new int[codes.length];
    int index = 0;
    int firstRow = 0;
    for (int position = 0; position < codes.length; position++) {
      int code = codes[position];
      for (; index < bounds.length && bounds[index + 1] <= code; index += 2) {
        firstRow += bounds[index + 1] - bounds[index];
      }
      rows[position] =
          index < bounds.length && bounds[index] <= code ? firstRow + code - bounds[index] : -1;
    }
    return rows;
  }
}
