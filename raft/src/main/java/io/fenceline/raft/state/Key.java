package io.fenceline.raft.state;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * An immutable composite key whose bytes sort as its components do. The first byte is a table tag
 * from 1 to 254; {@link Replica} owns tag 0.
 */
public final class Key {
  private final byte[] bytes;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  public static Key of(int tableTag) {
    return new Key(new byte[] {(byte) tableTag});
  }

  public Key add(long number) {
    return new Key(extend(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array());
  }

  public Key add(ContentHash hash) {
    return new Key(extend(ContentHash.BYTE_COUNT).put(hash.toBytes()).array());
  }

  /** Adds {@code text} and a terminating NUL, which {@code text} must not contain. */
  public Key add(String text) {
    return addTextPrefix(text + '\0');
  }

  /** Adds unterminated text, to match every text component that starts with it. */
  public Key addTextPrefix(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return new Key(extend(encoded.length).put(encoded).array());
  }

  /** Returns the least key above all keys that start with this one. */
  public Key getPrefixEnd() {
    int length = bytes.length;
    while (bytes[length - 1] == -1) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new Key(end);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  private ByteBuffer extend(int byteCount) {
    return ByteBuffer.allocate(bytes.length + byteCount).put(bytes);
  }
}
