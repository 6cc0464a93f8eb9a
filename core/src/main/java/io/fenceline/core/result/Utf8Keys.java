package io.fenceline.core.result;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One window's keys at a time, as columnar formats hold them. Not thread-safe. */
public final class Utf8Keys {
  private @Nullable ResultKeys keys;
  private byte[] bytes = {};
  private int byteCount;
  private int[] endOffsets = {};

  public void setKeys(ResultKeys newKeys) {
    if (!newKeys.equals(keys)) {
      keys = newKeys;
      KeyTable table = keys.getTable();
      bytes = ByteArrays.grow(bytes, table.computeCapacity(keys.getCodes()), 0);
      endOffsets = IntArrays.grow(endOffsets, keys.getCount(), 0);
      byteCount = table.gatherBytes(keys.getCodes(), Character.BYTES, bytes, endOffsets);
    }
  }

  /** Returns the concatenated keys in UTF-8. */
  public ByteBuffer getBytes() {
    return ByteBuffer.wrap(bytes, 0, byteCount);
  }

  /** Fills {@code result} with each key's end in {@link #getBytes}, plus {@code shift}. */
  public void copyEndOffsets(int shift, int[] result, int keyCount) {
    int[] offsets = endOffsets;
    for (int row = 0; row < keyCount; row++) {
      result[row] = offsets[row] + shift;
    }
  }
}
