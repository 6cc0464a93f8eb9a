package io.fenceline.core.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Expresses encoded keys as byte ranges of a blob: runs of an earlier, similar list, and the keys
 * that it lacks. Listings and delistings change a few keys in most windows, and the keys of a
 * result with one column are as large as its values.
 */
final class KeyListPatch {
  static final int RANGE_BYTE_COUNT = 2 * Integer.BYTES;

  /** A range of the blob's bytes. */
  record Range(int offset, int length) {}

  /** A list of keys that is stored whole, at {@code offset} in the blob. */
  static final class Base {
    private final byte[] keys;
    private final int offset;
    private final IntArrayList keyStarts = IntArrayList.of(0);

    Base(byte[] keys, int offset) {
      this.keys = keys;
      this.offset = offset;
    }

    /** Returns the greatest boundary between keys that is at most {@code position}. */
    private int findKeyStart(int position) {
      while (keyStarts.topInt() < position) {
        keyStarts.add(findKeyEnd(keys, keyStarts.topInt()));
      }
      int index = Arrays.binarySearch(keyStarts.elements(), 0, keyStarts.size(), position);
      return keyStarts.getInt(index < 0 ? -index - 2 : index);
    }
  }

  private final List<Range> ranges = new ArrayList<>();
  private final ByteArrayOutputStream addedKeys = new ByteArrayOutputStream();

  private KeyListPatch() {}

  /**
   * Returns the patch, or null if it would exceed half the size of {@code keys}.
   *
   * @param addedOffset the offset at which the caller will store {@link #getAddedKeys}
   */
  static @Nullable KeyListPatch createPatch(Base base, byte[] keys, int addedOffset) {
    var patch = new KeyListPatch();
    int basePosition = 0;
    for (int position = 0; position < keys.length; ) {
      int commonLength = findCommonLength(base, basePosition, keys, position);
      if (commonLength > 0) {
        patch.addRange(base.offset + basePosition, commonLength);
        basePosition += commonLength;
        position += commonLength;
      } else if (basePosition < base.keys.length
          && compareKeys(base.keys, basePosition, keys, position) < 0) {
        basePosition = findKeyEnd(base.keys, basePosition);
      } else {
        int length = findKeyEnd(keys, position) - position;
        patch.addRange(addedOffset + patch.addedKeys.size(), length);
        patch.addedKeys.write(keys, position, length);
        position += length;
      }
      if (patch.addedKeys.size() + patch.ranges.size() * RANGE_BYTE_COUNT > keys.length / 2) {
        return null;
      }
    }
    return patch;
  }

  /** Returns the byte count of the whole keys that both lists have from their positions on. */
  private static int findCommonLength(Base base, int basePosition, byte[] keys, int position) {
    int equalLength =
        Arrays.mismatch(base.keys, basePosition, base.keys.length, keys, position, keys.length);
    if (equalLength >= 0 && position + equalLength < findKeyEnd(keys, position)) {
      return 0;
    }
    if (equalLength < 0 || equalLength == keys.length - position) {
      return keys.length - position;
    }
    return base.findKeyStart(basePosition + equalLength) - basePosition;
  }

  private static int compareKeys(byte[] left, int leftStart, byte[] right, int rightStart) {
    return Arrays.compareUnsigned(
        left,
        leftStart + Character.BYTES,
        findKeyEnd(left, leftStart),
        right,
        rightStart + Character.BYTES,
        findKeyEnd(right, rightStart));
  }

  private static int findKeyEnd(byte[] keys, int start) {
    return start
        + Character.BYTES
        + ((keys[start] & 0xff) | ((keys[start + 1] & 0xff) << Byte.SIZE));
  }

  private void addRange(int offset, int length) {
    if (!ranges.isEmpty() && ranges.getLast().offset + ranges.getLast().length == offset) {
      Range last = ranges.removeLast();
      ranges.add(new Range(last.offset, last.length + length));
    } else {
      ranges.add(new Range(offset, length));
    }
  }

  List<Range> getRanges() {
    return ranges;
  }

  byte[] getAddedKeys() {
    return addedKeys.toByteArray();
  }
}
