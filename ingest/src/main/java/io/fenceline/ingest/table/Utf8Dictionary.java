package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assigns codes to UTF-8 values. A repeated short value, like a symbol, allocates nothing. */
final class Utf8Dictionary {
  private final List<String> strings = new ArrayList<>();
  private final Map<String, Integer> codesByLongValue = new HashMap<>();
  private final Long2IntOpenHashMap codesByPackedValue = new Long2IntOpenHashMap(1 << 10, 0.25f);

  /** Returns the value's code, or -1 if it is not valid UTF-8. */
  int intern(byte[] bytes, int offset, int length) {
    if (length >= Long.BYTES) {
      String text = decodeValue(bytes, offset, length);
      return text == null ? -1 : codesByLongValue.computeIfAbsent(text, this::addString);
    }
    long packed = length;
    for (int index = 0; index < length; index++) {
      packed |= (bytes[offset + index] & 0xFFL) << (8 * index + 8);
    }
    int code = codesByPackedValue.getOrDefault(packed, -1);
    if (code < 0) {
      String text = decodeValue(bytes, offset, length);
      code = text == null ? -1 : addString(text);
      codesByPackedValue.put(packed, code);
    }
    return code;
  }

  /** Returns null if any of {@code values} is not valid UTF-8. */
  static String @Nullable [] decodeValues(byte[][] values) {
    String[] strings = new String[values.length];
    for (int index = 0; index < values.length; index++) {
      String text = decodeValue(values[index], 0, values[index].length);
      if (text == null) {
        return null;
      }
      strings[index] = text;
    }
    return strings;
  }

  String[] toArray() {
    return strings.toArray(String[]::new);
  }

  private int addString(String text) {
    strings.add(text);
    return strings.size() - 1;
  }

  private static @Nullable String decodeValue(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    boolean isValid =
        text.indexOf('\uFFFD') < 0
            || UTF_8.encode(text).equals(ByteBuffer.wrap(bytes, offset, length));
    return isValid ? text : null;
  }
}
