package io.fenceline.store;

/**
 * A store's settings.
 *
 * @param capacityByteCount the most blob bytes that the store holds, however large its disk is
 */
public record StoreOptions(long capacityByteCount) {
  public static final StoreOptions DEFAULT = new StoreOptions(Long.MAX_VALUE);
}
