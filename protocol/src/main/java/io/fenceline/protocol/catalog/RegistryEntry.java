package io.fenceline.protocol.catalog;

import io.fenceline.core.Codec;

/**
 * A small named value in the catalog: a user, flow name, calendar, operator jar or source.
 *
 * @param version 1 at creation, and one more after each change
 */
public record RegistryEntry(String key, long version, byte[] value) {
  /** The expected version that requires the key to be absent. */
  public static final long ABSENT = 0;

  /** The expected version that makes a write unconditional. */
  public static final long ANY_VERSION = -1;

  public static final int MAX_VALUE_BYTE_COUNT = 4 << 20;

  public <V> V decodeValue(Class<V> type) {
    return Codec.decode(value, type);
  }
}
