package io.fenceline.protocol.catalog;

/**
 * The version of a dataset's entry in the registry {@link #NAMESPACE} at which a commit's keys were
 * compared with the stored ones. Any other version is a {@code SEQUENCE_CONFLICT}.
 *
 * @param isAdvanced whether the commit increments it, because it adds a key that others must see
 */
public record KeySetVersion(long version, boolean isAdvanced) {
  public static final String NAMESPACE = "key-spelling";
}
