package io.fenceline.core.result;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A window's keys as columnar formats hold them.
 *
 * @param bytes the concatenated keys in UTF-8
 * @param endOffsets each key's end in {@code bytes}
 */
public record Utf8Keys(byte[] bytes, int[] endOffsets) {

  public static Utf8Keys of(ResultKeys keys) {
    byte[] encoded = keys.getEncoded();
    ByteBuffer lengths = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN);
    byte[] bytes = new byte[encoded.length - Character.BYTES * keys.getCount()];
    int[] endOffsets = new int[keys.getCount()];
    int offset = 0;
    for (int row = 0; row < endOffsets.length; row++) {
      int encodedOffset = offset + Character.BYTES * row;
      int length = lengths.getChar(encodedOffset);
      System.arraycopy(encoded, encodedOffset + Character.BYTES, bytes, offset, length);
      offset += length;
      endOffsets[row] = offset;
    }
    return new Utf8Keys(bytes, endOffsets);
  }
}
