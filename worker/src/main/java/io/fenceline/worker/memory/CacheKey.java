package io.fenceline.worker.memory;

import io.fenceline.core.ContentHash;

/** Identifies cached content, which never changes. */
public record CacheKey(Kind kind, ContentHash id) {
  /** What the content is. */
  public enum Kind {
    SEGMENT,
    BLOCK
  }

  String getFileName() {
    return kind + "-" + id;
  }

  /** Another release on the same host can give the same id to other content. */
  String getHostFileName() {
    return getFileName() + "-" + CacheKey.class.getPackage().getImplementationVersion();
  }
}
