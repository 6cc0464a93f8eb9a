package io.fenceline.spi;

/**
 * A function of one bar's cross-section, called as {@code name(arguments..., options...)}. With
 * {@code by}, it is called for each group.
 */
public interface CrossSectionOperator {
  /**
   * Computes a value for each member: each key whose arguments are all non-null.
   *
   * @param arguments for each argument the values of at least one member, in key order
   * @param options the values of the declared options
   * @return the members' values in the same order; NaN or an infinity for null
   */
  double[] computeValues(double[][] arguments, double[] options);
}
