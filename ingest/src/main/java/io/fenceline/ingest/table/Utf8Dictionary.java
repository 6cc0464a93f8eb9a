package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.StringDictionary;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;

/** Assigns codes to UTF-8 values. A repeated short value, like a symbol, allocates nothing. */
final class Utf8Dictionary {
  private final StringDictionary strings = new StringDictionary();
  private final Long2IntOpenHashMap codesByPackedValue = new Long2IntOpenHashMap(1 << 10, 0.25f);

  /** Returns the value's code, or -1 if it is not valid UTF-8. */
  int intern(byte[] bytes, int offset, int length) {
    if (length >= Long.BYTES) {
      return decodeValue(bytes, offset, length);
    }
    long packed = length;
    for (int index = 0; index < length; index++) {
      packed |= (bytes[offset + index] & 0xFFL) << (8 * index + 8);
    }
    int code = codesByPackedValue.getOrDefault(packed, -1);
    if (code < 0) {
      code = decodeValue(bytes, offset, length);
      codesByPackedValue.put(packed, code);
    }
    return code;
  }

  String[] toArray() {
    return strings.toArray();
  }

  private int decodeValue(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    boolean isValid =
        text.indexOf('\uFFFD') < 0
            || UTF_8.encode(text).equals(ByteBuffer.wrap(bytes, offset, length));
    return isValid ? strings.intern(text) : -1;
  }
}
