package io.fenceline.protocol.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The user who changes a dataset.
 *
 * @param makesPrivate whether the dataset becomes private with the change
 * @param maxOwnerByteCount what the datasets of its owner may store after an import; null for no
 *     limit
 * @param stopsStreams whether a new generation stops the streams of the old one, which otherwise
 *     fail
 */
public record Author(
    String user,
    boolean isAdmin,
    boolean makesPrivate,
    @Nullable Long maxOwnerByteCount,
    boolean stopsStreams) {
  public Author(String user, boolean isAdmin, boolean makesPrivate) {
    this(user, isAdmin, makesPrivate, null, false);
  }

  public Author withImportOptions(@Nullable Long maxOwnerByteCount, boolean stopsStreams) {
    return new Author(user, isAdmin, makesPrivate, maxOwnerByteCount, stopsStreams);
  }
}
