package io.fenceline.core;

/** Stable error codes, shared by the internal protocol, the HTTP API and every client. */
public enum ErrorCode {
  INVALID_ARGUMENT(Category.USER),
  INVALID_INPUT(Category.USER),
  COMPILE_ERROR(Category.USER),
  SCHEMA_MISMATCH(Category.USER),
  NOT_FOUND(Category.USER),
  ALREADY_EXISTS(Category.USER),
  LIMIT_EXCEEDED(Category.USER),
  BEYOND_FRONTIER(Category.USER),
  BEHIND_FRONTIER(Category.USER),
  OUTSIDE_CALENDAR(Category.USER),
  DATASET_NOT_LIVE(Category.USER),
  OPERATOR_REJECTED(Category.USER),
  OPERATOR_FAILED(Category.USER),

  UNAUTHENTICATED(Category.ACCESS),
  PERMISSION_DENIED(Category.ACCESS),

  INVALID_STATE(Category.CONFLICT),
  STALE_FENCE_TOKEN(Category.CONFLICT),
  STALE_STORE_EPOCH(Category.CONFLICT),
  LEASE_HELD(Category.CONFLICT),
  INVALID_RECEIPT(Category.CONFLICT),
  OUT_OF_ORDER(Category.CONFLICT),
  SEQUENCE_CONFLICT(Category.CONFLICT),
  CANCELLED(Category.CONFLICT),

  UNAVAILABLE(Category.RESOURCE),
  NOT_LEADER(Category.RESOURCE),
  /** The outcome of the request is unknown: it may still take effect. */
  TIMEOUT(Category.RESOURCE),
  OVERLOADED(Category.RESOURCE),
  QUOTA_EXCEEDED(Category.RESOURCE),
  DISK_FULL(Category.RESOURCE),
  /** The reachable stores lack the blob, but an unreachable one may have it. */
  BLOB_UNAVAILABLE(Category.RESOURCE),

  BLOB_NOT_FOUND(Category.INTERNAL),
  CORRUPT_DATA(Category.INTERNAL),
  UNSUPPORTED_FORMAT(Category.INTERNAL),
  HASH_MISMATCH(Category.INTERNAL),
  TASK_DEADLINE_EXCEEDED(Category.INTERNAL),
  RUN_FAILED(Category.INTERNAL),
  INTERNAL(Category.INTERNAL);

  /** The kind of cause, which decides exit codes, HTTP statuses and retries. */
  public enum Category {
    /** The request or its data is invalid. */
    USER,
    /** The caller lacks a credential or a permission. */
    ACCESS,
    /** The request is valid, but the current state rejects it. */
    CONFLICT,
    /** A transient condition: the same request can succeed later. */
    RESOURCE,
    /** A failure inside the cluster. */
    INTERNAL
  }

  private final Category category;

  ErrorCode(Category category) {
    this.category = category;
  }

  public Category getCategory() {
    return category;
  }

  /** Returns whether a compaction or a roll-up may have retired the blob that was read. */
  public boolean isMissingBlob() {
    return this == BLOB_NOT_FOUND || this == BLOB_UNAVAILABLE;
  }

  public boolean isRetryable() {
    return category == Category.RESOURCE;
  }
}
