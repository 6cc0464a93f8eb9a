package io.fenceline.core.result;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One window's keys at a time, as columnar formats hold them. It copies the stretches that the
 * previous window had too, which is several times as fast as gathering each key. Not thread-safe.
 */
public final class Utf8Keys {
  /** Shorter stretches cost more than gathering their keys. */
  private static final int MIN_MEAN_STRETCH_LENGTH = 12;

  /** The windows that are gathered after one whose stretches were too short. */
  private static final int BACKOFF_WINDOW_COUNT = 16;

  private static final class KeyList {
    /** A copy, because the caller may reuse its array. */
    int[] codes = {};

    int[] endOffsets = {};
    byte[] bytes = {};
    int count;

    int getOffset(int row) {
      return row == 0 ? 0 : endOffsets[row - 1];
    }
  }

  private @Nullable ResultKeys keys;
  private KeyList current = new KeyList();
  private KeyList previous = new KeyList();
  private int backoffCount;

  public void setKeys(ResultKeys newKeys) {
    if (newKeys.equals(keys)) {
      return;
    }
    KeyTable table = newKeys.getTable();
    boolean isSameTable = keys != null && keys.getTable().equals(table);
    keys = newKeys;
    KeyList list = previous;
    previous = current;
    current = list;
    int[] codes = newKeys.getCodes();
    list.count = codes.length;
    list.codes = IntArrays.grow(list.codes, codes.length, 0);
    list.endOffsets = IntArrays.grow(list.endOffsets, codes.length, 0);
    list.bytes = ByteArrays.grow(list.bytes, table.computeCapacity(codes), 0);
    System.arraycopy(codes, 0, list.codes, 0, codes.length);
    if (backoffCount > 0 || !isSameTable || !copyStretches(table)) {
      backoffCount = Math.max(0, backoffCount - 1);
      table.gatherBytes(codes, Character.BYTES, list.bytes, list.endOffsets);
    }
  }

  /** Returns the concatenated keys in UTF-8. */
  public ByteBuffer getBytes() {
    return ByteBuffer.wrap(current.bytes, 0, current.getOffset(current.count));
  }

  /** Fills {@code result} with each key's end in {@link #getBytes}, plus {@code shift}. */
  public void copyEndOffsets(int shift, int[] result, int keyCount) {
    int[] offsets = current.endOffsets;
    for (int row = 0; row < keyCount; row++) {
      result[row] = offsets[row] + shift;
    }
  }

  /** Returns false if too many keys differ. It finds all stretches if the codes ascend. */
  private boolean copyStretches(KeyTable table) {
    KeyList source = previous;
    KeyList target = current;
    int stepBudget = target.count / MIN_MEAN_STRETCH_LENGTH;
    for (int row = 0, sourceRow = 0; row < target.count; ) {
      if (stepBudget-- == 0) {
        backoffCount = BACKOFF_WINDOW_COUNT;
        return false;
      }
      int code = target.codes[row];
      while (sourceRow < source.count && source.codes[sourceRow] < code) {
        sourceRow++;
      }
      int offset = target.getOffset(row);
      int length =
          Arrays.mismatch(target.codes, row, target.count, source.codes, sourceRow, source.count);
      if (length == 0) {
        target.endOffsets[row++] = offset + table.copyKey(code, target.bytes, offset);
        continue;
      }
      length = length < 0 ? target.count - row : length;
      int sourceOffset = source.getOffset(sourceRow);
      int byteCount = source.endOffsets[sourceRow + length - 1] - sourceOffset;
      System.arraycopy(source.bytes, sourceOffset, target.bytes, offset, byteCount);
      System.arraycopy(source.endOffsets, sourceRow, target.endOffsets, row, length);
      shiftOffsets(target.endOffsets, row, row + length, offset - sourceOffset);
      row += length;
      sourceRow += length;
    }
    return true;
  }

  private static void shiftOffsets(int[] offsets, int start, int end, int shift) {
    for (int row = start; row < end; row++) {
      offsets[row] += shift;
    }
  }
}
