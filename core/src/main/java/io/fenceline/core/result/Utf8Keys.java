package io.fenceline.core.result;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A window's keys as columnar formats hold them.
 *
 * @param bytes the concatenated keys in UTF-8
 * @param endOffsets each key's end in {@code bytes}
 */
public record Utf8Keys(byte[] bytes, int[] endOffsets) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public static Utf8Keys of(ResultKeys keys) {
    byte[] encoded = keys.getEncoded();
    byte[] bytes = new byte[encoded.length - Character.BYTES * keys.getCount()];
    int[] endOffsets = new int[keys.getCount()];
    int offset = 0;
    for (int row = 0; row < endOffsets.length; row++) {
      int start = offset + Character.BYTES * (row + 1);
      int length = (encoded[start - 2] & 0xFF) | (encoded[start - 1] & 0xFF) << Byte.SIZE;
      if (length <= Long.BYTES && offset + Long.BYTES <= bytes.length) {
        // The next keys overwrite the excess bytes.
        WORDS.set(bytes, offset, (long) WORDS.get(encoded, start));
      } else {
        System.arraycopy(encoded, start, bytes, offset, length);
      }
      offset += length;
      endOffsets[row] = offset;
    }
    return new Utf8Keys(bytes, endOffsets);
  }
}
