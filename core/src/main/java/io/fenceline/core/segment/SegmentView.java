package io.fenceline.core.segment;

/** Selects the versions that {@link Segment#open} presents, and the time that each of them has. */
public enum SegmentView {
  /** The versions that some view includes, each with its visible time. */
  VISIBLE,
  /** All versions, each with the known time that its source stated. */
  STATED,
  /** All versions, each with its visible time and with the {@link TimeColumns}. */
  COMPLETE
}
