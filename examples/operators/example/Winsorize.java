package example;

import io.fenceline.spi.CrossSectionOperator;
import io.fenceline.spi.Operator;
import java.util.Arrays;

/** {@code cs_winsorize(x, fraction)}: clamps that fraction of the members at each extreme. */
@Operator(name = "cs_winsorize", options = "fraction")
public final class Winsorize implements CrossSectionOperator {
  @Override
  public double[] computeValues(double[][] arguments, double[] options) {
    double fraction = options[0];
    if (fraction < 0 || fraction >= 0.5) {
      throw new IllegalArgumentException("fraction=" + fraction + " is outside [0, 0.5)");
    }
    double[] sorted = Arrays.stream(arguments[0]).sorted().toArray();
    int clampedCount = (int) (fraction * sorted.length);
    double low = sorted[clampedCount];
    double high = sorted[sorted.length - 1 - clampedCount];
    return Arrays.stream(arguments[0]).map(value -> Math.clamp(value, low, high)).toArray();
  }
}
