package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Kernel;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToIntFunction;

/** An operator on one or two strings, which is null if either is. */
public interface StringKernel extends Kernel {
  /**
   * Returns a number, the code of a string, or NaN. {@code second} equals {@code first} if the
   * operator has one argument.
   */
  double computeValue(String first, String second, ToIntFunction<String> encoder);

  /** Returns a kernel over the codes of {@code strings}, which caches its results. */
  default ElementwiseKernel bindStrings(StringCoder strings) {
    var results = new Long2DoubleOpenHashMap();
    LongToDoubleFunction function =
        codes ->
            computeValue(
                strings.decoder().apply((int) (codes >>> Integer.SIZE)),
                strings.decoder().apply((int) codes),
                strings.encoder());
    return (arguments, result, count) -> {
      double[] first = arguments[0];
      double[] second = arguments[arguments.length - 1];
      for (int index = 0; index < count; index++) {
        result[index] =
            Double.isNaN(first[index] + second[index])
                ? Double.NaN
                : results.computeIfAbsent(
                    ((long) first[index] << Integer.SIZE) | (long) second[index], function);
      }
    };
  }
}
