package io.fenceline.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a window's rows, in key order. They are kept in their stored form, and consecutive
 * windows with equal keys share one instance, so that it is hashed and stored once. Thread-safe.
 */
public final class ResultKeys {
  private final byte[] encoded;
  private final int count;
  private volatile @Nullable ContentHash hash;
  private volatile @Nullable List<String> decoded;

  /** {@code encoded} is the concatenation of {@code count} results of {@link #encodeKey}. */
  public ResultKeys(byte[] encoded, int count) {
    this.encoded = encoded;
    this.count = count;
  }

  public static ResultKeys of(List<String> keys) {
    var bytes = new ByteArrayOutputStream();
    keys.forEach(key -> bytes.writeBytes(encodeKey(key)));
    return new ResultKeys(bytes.toByteArray(), keys.size());
  }

  /** Returns the key's byte count as a little-endian uint16, and its UTF-8 bytes. */
  public static byte[] encodeKey(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    Objects.checkIndex(bytes.length, 1 << Character.SIZE);
    return ByteBuffer.allocate(Character.BYTES + bytes.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putChar((char) bytes.length)
        .put(bytes)
        .array();
  }

  public int getCount() {
    return count;
  }

  public List<String> toList() {
    List<String> keys = decoded;
    if (keys == null) {
      ByteBuffer buffer = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN);
      String[] strings = new String[count];
      for (int row = 0; row < count; row++) {
        int length = buffer.getChar();
        strings[row] = new String(encoded, buffer.position(), length, UTF_8);
        buffer.position(buffer.position() + length);
      }
      keys = List.of(strings);
      decoded = keys;
    }
    return keys;
  }

  byte[] getEncoded() {
    return encoded;
  }

  ContentHash getHash() {
    ContentHash result = hash;
    if (result == null) {
      result = ContentHash.of(encoded);
      hash = result;
    }
    return result;
  }
}
