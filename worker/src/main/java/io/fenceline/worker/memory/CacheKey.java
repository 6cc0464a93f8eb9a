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
}
