package io.fenceline.engine.staged;

/**
 * The revisions of a chunk take too much memory. It leaves a stage only if a shorter chunk would
 * not help, and the caller must then evaluate the plan without stages.
 */
public final class RevisionLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RevisionLimitException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
