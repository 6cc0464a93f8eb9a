package io.fenceline.core.result;

import java.nio.ByteBuffer;

/**
 * A window's keys as columnar formats hold them.
 *
 * @param bytes the concatenated keys in UTF-8
 * @param endOffsets each key's end in {@code bytes}
 */
public record Utf8Keys(ByteBuffer bytes, int[] endOffsets) {
  public static Utf8Keys of(ResultKeys keys) {
    int[] endOffsets = new int[keys.getCount()];
    return new Utf8Keys(
        keys.getTable().gatherBytes(keys.getCodes(), Character.BYTES, endOffsets), endOffsets);
  }
}
