package io.fenceline.spi;

/**
 * A function of one key's last n bars, called as {@code name(arguments..., n, options...)}. Like
 * the built-in operators it takes {@code min_count} and {@code scope}.
 */
public interface TimeSeriesOperator {
  /**
   * Computes the value at the current bar. Called only if all arguments are non-null in at least
   * {@code min_count} of the bars.
   *
   * @param arguments for each argument its n values, oldest first, with NaN for null
   * @param options the values of the declared options
   * @return the value; NaN or an infinity for null
   */
  double computeValue(double[][] arguments, double[] options);
}
