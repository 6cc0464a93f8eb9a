package io.fenceline.core;

/**
 * Names a blob by the attempt that staged it, so that a zombie's orphan and its successor's equal
 * bytes are different blobs. An id never names two contents.
 *
 * @param groupId the group that granted the lease and decides whether the blob is kept
 * @param resource the leased resource: a task, stream, import, producer or compaction. A suffix
 *     after {@code #} can add the content's hash or a placement key
 * @param part the blob's number within the attempt
 */
public record BlobId(GroupId groupId, String resource, long fenceToken, long part) {
  /** Precedes the run's id in the resource of an eviction. */
  public static final String EVICTION_PREFIX = "eviction-";

  /** Tells whether the blob has the hashes that replace the rows of evicted windows. */
  public boolean isOfEviction() {
    return resource.startsWith(EVICTION_PREFIX);
  }

  @Override
  public String toString() {
    return groupId + "/" + resource + "/" + fenceToken + "/" + part;
  }
}
