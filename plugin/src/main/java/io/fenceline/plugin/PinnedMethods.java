package io.fenceline.plugin;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleConsumer;
import java.util.function.IntBinaryOperator;
import java.util.function.IntConsumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Fixed implementations of JDK methods whose order of evaluation, rounding or choice among ties is
 * unspecified. Each replaces the method with its name whose receiver is its first parameter, and
 * gives the result that JDK 25 gives. Changing one changes published bytes.
 */
public final class PinnedMethods {
  private PinnedMethods() {}

  /** Kahan's compensated sum, in encounter order. */
  private static final class CompensatedSum {
    private double total;
    private double error;
    private double plainTotal;
    private long count;

    CompensatedSum(DoubleStream stream) {
      stream.forEachOrdered(this::addValue);
    }

    private void addValue(double value) {
      double corrected = value - error;
      double nextTotal = total + corrected;
      error = (nextTotal - total) - corrected;
      total = nextTotal;
      plainTotal += value;
      count++;
    }

    /** An infinite term makes the error NaN. */
    double getTotal() {
      return Double.isNaN(total - error) && Double.isInfinite(plainTotal)
          ? plainTotal
          : total - error;
    }
  }

  public static double sum(DoubleStream stream) {
    return new CompensatedSum(stream).getTotal();
  }

  public static OptionalDouble average(DoubleStream stream) {
    var sum = new CompensatedSum(stream);
    return sum.count == 0 ? OptionalDouble.empty() : OptionalDouble.of(sum.getTotal() / sum.count);
  }

  /** Every reduction folds from the left. */
  public static <T> T reduce(Stream<T> stream, T identity, BinaryOperator<T> operator) {
    T result = identity;
    for (T value : stream.toList()) {
      result = operator.apply(result, value);
    }
    return result;
  }

  public static <T> Optional<T> reduce(Stream<T> stream, BinaryOperator<T> operator) {
    List<T> values = stream.toList();
    return values.isEmpty()
        ? Optional.empty()
        : Optional.of(reduce(values.stream().skip(1), values.getFirst(), operator));
  }

  public static <T> void forEach(Stream<T> stream, Consumer<? super T> action) {
    stream.forEachOrdered(action);
  }

  public static double reduce(DoubleStream stream, double identity, DoubleBinaryOperator operator) {
    double[] result = {identity};
    stream.forEachOrdered(value -> result[0] = operator.applyAsDouble(result[0], value));
    return result[0];
  }

  public static OptionalDouble reduce(DoubleStream stream, DoubleBinaryOperator operator) {
    return reduce(stream.boxed(), operator::applyAsDouble)
        .map(OptionalDouble::of)
        .orElse(OptionalDouble.empty());
  }

  public static void forEach(DoubleStream stream, DoubleConsumer action) {
    stream.forEachOrdered(action);
  }

  public static int reduce(IntStream stream, int identity, IntBinaryOperator operator) {
    int[] result = {identity};
    stream.forEachOrdered(value -> result[0] = operator.applyAsInt(result[0], value));
    return result[0];
  }

  public static OptionalInt reduce(IntStream stream, IntBinaryOperator operator) {
    return reduce(stream.boxed(), operator::applyAsInt)
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  public static void forEach(IntStream stream, IntConsumer action) {
    stream.forEachOrdered(action);
  }

  public static long reduce(LongStream stream, long identity, LongBinaryOperator operator) {
    long[] result = {identity};
    stream.forEachOrdered(value -> result[0] = operator.applyAsLong(result[0], value));
    return result[0];
  }

  public static OptionalLong reduce(LongStream stream, LongBinaryOperator operator) {
    return reduce(stream.boxed(), operator::applyAsLong)
        .map(OptionalLong::of)
        .orElse(OptionalLong.empty());
  }

  public static void forEach(LongStream stream, LongConsumer action) {
    stream.forEachOrdered(action);
  }

  /** Every minimum and maximum is the first of equal elements. */
  public static <T> Optional<T> min(Stream<T> stream, Comparator<? super T> comparator) {
    return reduce(stream, (best, value) -> comparator.compare(best, value) <= 0 ? best : value);
  }

  public static <T> Optional<T> max(Stream<T> stream, Comparator<? super T> comparator) {
    return reduce(stream, (best, value) -> comparator.compare(best, value) >= 0 ? best : value);
  }

  public static <T> T min(Collection<T> values, Comparator<? super T> comparator) {
    return reduce(
            values.stream(), (best, value) -> comparator.compare(value, best) < 0 ? value : best)
        .orElseThrow();
  }

  public static <T> T max(Collection<T> values, Comparator<? super T> comparator) {
    return reduce(
            values.stream(), (best, value) -> comparator.compare(value, best) > 0 ? value : best)
        .orElseThrow();
  }

  @SuppressWarnings("ExtendsObject") // The erased signature must equal that in Collections.
  public static <T extends Object & Comparable<? super T>> T min(Collection<T> values) {
    return min(values, Comparator.<T>naturalOrder());
  }

  @SuppressWarnings("ExtendsObject") // The erased signature must equal that in Collections.
  public static <T extends Object & Comparable<? super T>> T max(Collection<T> values) {
    return max(values, Comparator.<T>naturalOrder());
  }

  public static int binarySearch(double[] values, double key) {
    return binarySearch(values, 0, values.length, key);
  }

  /** Of equal elements, it finds the first that the bisection tests. */
  public static int binarySearch(double[] values, int fromIndex, int toIndex, double key) {
    Objects.checkFromToIndex(fromIndex, toIndex, values.length);
    int start = fromIndex;
    int end = toIndex;
    while (start < end) {
      int middle = (start + end - 1) >>> 1;
      int order = Double.compare(values[middle], key);
      if (order == 0) {
        return middle;
      }
      start = order < 0 ? middle + 1 : start;
      end = order < 0 ? end : middle;
    }
    return ~start;
  }
}
