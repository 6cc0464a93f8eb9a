package io.fenceline.reference.generator;

/** Selects whether a generated case tolerates different orders of floating-point operations. */
public enum Precision {
  /**
   * Every operator's arguments are small multiples of 1/8. A rounding difference then cannot change
   * a rank, a tie or a comparison, so two correct evaluators agree within a tolerance.
   */
  QUANTIZED,
  /** Values use all 53 bits and include outliers, so any change of order changes a hash. */
  FULL
}
