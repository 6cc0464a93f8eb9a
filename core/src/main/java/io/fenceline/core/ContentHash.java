package io.fenceline.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** An immutable SHA-256 digest. Its text form is 64 lowercase hexadecimal digits. */
public final class ContentHash implements Comparable<ContentHash> {
  public static final int BYTE_COUNT = 32;
  public static final ContentHash ZERO = new ContentHash(new byte[BYTE_COUNT]);

  private final byte[] digest;

  private ContentHash(byte[] digest) {
    if (digest.length != BYTE_COUNT) {
      throw new IllegalArgumentException(
          "digest has %d bytes, expected %d".formatted(digest.length, BYTE_COUNT));
    }
    this.digest = digest;
  }

  public static ContentHash of(byte[] content) {
    return of(content, 0, content.length);
  }

  public static ContentHash of(byte[] content, int offset, int length) {
    MessageDigest digest = createDigest();
    digest.update(content, offset, length);
    return fromDigest(digest);
  }

  /** Hashes the UTF-8 bytes of {@code text}. */
  public static ContentHash of(String text) {
    return of(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Starts an incremental hash, which {@link #fromDigest} finishes. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }

  /** Finishes and resets {@code digest}. */
  public static ContentHash fromDigest(MessageDigest digest) {
    return new ContentHash(digest.digest());
  }

  /** Inverts {@link #toBytes}. */
  public static ContentHash fromBytes(byte[] digest) {
    return new ContentHash(digest.clone());
  }

  /** Inverts {@link #toString}. */
  @JsonCreator
  public static ContentHash parse(String text) {
    try {
      return new ContentHash(HexFormat.of().parseHex(text));
    } catch (IllegalArgumentException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid id '%s': expected 64 hexadecimal digits".formatted(text),
          e);
    }
  }

  public byte[] toBytes() {
    return digest.clone();
  }

  /** Returns the first 8 bytes, big-endian, for sharding and placement. */
  public long toLong() {
    long prefix = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      prefix = (prefix << 8) | (digest[index] & 0xff);
    }
    return prefix;
  }

  @Override
  public int compareTo(ContentHash other) {
    return Arrays.compareUnsigned(digest, other.digest);
  }

  /** Compares in constant time, because signatures and token hashes are digests too. */
  @Override
  public boolean equals(Object other) {
    return other instanceof ContentHash hash && MessageDigest.isEqual(digest, hash.digest);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(toLong());
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().formatHex(digest);
  }
}
