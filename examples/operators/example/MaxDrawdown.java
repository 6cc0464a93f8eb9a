package example;

import io.fenceline.spi.Operator;
import io.fenceline.spi.TimeSeriesOperator;

/** {@code ts_max_drawdown(price, n)}: the greatest relative decline from an earlier maximum. */
@Operator(name = "ts_max_drawdown", arguments = "price")
public final class MaxDrawdown implements TimeSeriesOperator {
  @Override
  public double computeValue(double[][] arguments, double[] options) {
    double maxPrice = 0;
    double maxDrawdown = 0;
    for (double price : arguments[0]) {
      if (!Double.isNaN(price)) {
        maxPrice = Math.max(maxPrice, price);
        maxDrawdown = Math.max(maxDrawdown, 1 - price / maxPrice);
      }
    }
    return maxDrawdown;
  }
}
