package io.fenceline.transport;

/** The factor of every timeout after which a silent peer counts as failed. */
public final class FailureDetection {
  /**
   * Tests that inject no fault raise it, so that a stalled machine does not change their outcome.
   */
  public static final String FACTOR_PROPERTY = "fenceline.failureDetectionFactor";

  public static final long FACTOR = Long.getLong(FACTOR_PROPERTY, 1);

  private FailureDetection() {}
}
