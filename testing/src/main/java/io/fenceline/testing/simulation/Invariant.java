package io.fenceline.testing.simulation;

/** What every simulated execution must satisfy. The numbers are those of the promises. */
public enum Invariant {
  /** 1: a (flow, window) has one version, and every read returns it. */
  SINGLE_PUBLISHED_VERSION,
  /** 1: a window whose commit was acknowledged is visible to every later read. */
  ACKNOWLEDGED_RESULT_STAYS_VISIBLE,
  /** 1 and 6: each store that signed for a referenced blob holds the bytes with its hash. */
  COMMITTED_BLOB_IS_INTACT,
  /** 2: no commit, append or receipt is granted to a token that has expired or been replaced. */
  STALE_TOKEN_IS_REJECTED,
  /**
   * 3: in every mode, a window's value is a function of exactly the input known at its as-of time.
   */
  RESULT_IS_POINT_IN_TIME,
  /** 3: a lease comes with its run's logged spec, whatever submissions were announced and lost. */
  ASSIGNMENT_HAS_LOGGED_SPEC,
  /** 4: a read returns only windows that a commit published. */
  STAGED_OUTPUT_IS_INVISIBLE,
  /**
   * 4: an interrupted task is republished or failed within 60 s, plus any time without a leader.
   */
  RECOVERY_MEETS_DEADLINE,
  /** 5: a task publishes its windows in order, and a subscriber sees no gap or repeat. */
  STREAM_HAS_NO_GAP,
  /** 6: each acknowledged batch is recorded once, with its acknowledged known time. */
  INPUT_IS_RECORDED_EXACTLY_ONCE,
  /** 6: replicas hold equal bytes, however they batch entries and whenever they restart. */
  REPLICAS_AGREE,
  /** Once the faults stop, every run ends and no lease remains. */
  EVERY_RUN_ENDS,
  /** Once the faults stop, stores hold only referenced blobs. */
  GARBAGE_IS_COLLECTED,
  /** No state machine throws, and no valid request is rejected. */
  NO_UNEXPECTED_ERROR
}
