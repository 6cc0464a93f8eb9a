package io.fenceline.engine.staged;

/** The revisions of a chunk take too much memory, so that the chunk needs fewer steps. */
final class RevisionLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RevisionLimitException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
