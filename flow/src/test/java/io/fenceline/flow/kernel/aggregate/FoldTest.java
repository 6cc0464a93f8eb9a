package io.fenceline.flow.kernel.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoldTest {
  @Test
  void sumIsTheExactSumRoundedOnce() {
    checkFold(SumFold.createSum(), FoldTest::sumExactly);
  }

  @Test
  void sumIsExactIfOnlyAPartialSumOverflows() {
    assertThat(SumFold.createSum().fold(new double[] {1e308, 1e308, -1e308}, 0, 3))
        .isEqualTo(1e308);
  }

  @Test
  void sumsOfManyCellsAndTheirRevisionsAreExact() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      // A new kernel tries prefix sums at once, and its second batch meets the first one's limit.
      SumFold kernel = SumFold.createSum();
      checkCells(kernel, FoldTest::sumExactly, random);
      checkCells(kernel, FoldTest::sumExactly, random);
    }
  }

  @Test
  void selectionsOfManyCellsFollowRevisions() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new SplittableRandom(seed);
      checkCells(EdgeFold.FIRST, values -> values.findFirst().orElseThrow(), random);
      checkCells(EdgeFold.LAST, values -> values.reduce((_, last) -> last).orElseThrow(), random);
      checkCells(ExtremeFold.createMinimum(), values -> values.min().orElseThrow(), random);
    }
  }

  @Test
  void extremesFollowReplacements() {
    checkFold(ExtremeFold.createMinimum(), values -> values.min().orElseThrow());
    checkFold(ExtremeFold.createMaximum(), values -> values.max().orElseThrow());
  }

  @Test
  void countFollowsReplacements() {
    checkFold(new CountFold(), values -> (double) values.count());
  }

  @Test
  void mergedPartialStatesEqualTheWholeFold() {
    List<MergeableFold> kernels =
        List.of(
            SumFold.createSum(),
            SumFold.createMean(),
            ExtremeFold.createMinimum(),
            ExtremeFold.createMaximum(),
            new CountFold(),
            EdgeFold.FIRST,
            EdgeFold.LAST);
    int undecidedCount = 0;
    for (int seed = 0; seed < 1500; seed++) {
      var random = new SplittableRandom(seed);
      DoubleSupplier numbers = chooseNumbers(random);
      double nullRate = random.nextDouble();
      int[] starts = random.ints(random.nextInt(2, 12), 0, 1 << random.nextInt(8)).toArray();
      Arrays.parallelPrefix(starts, Integer::sum);
      int partCount = starts.length - 1;
      double[] values =
          random
              .doubles(starts[partCount])
              .map(draw -> draw < nullRate ? Double.NaN : numbers.getAsDouble())
              .toArray();
      for (MergeableFold kernel : kernels) {
        double[] partials = new double[partCount * kernel.getPartialWidth()];
        for (int part = 0; part < partCount; part++) {
          kernel.writePartial(values, starts[part], starts[part + 1], partials, part);
        }

        OptionalDouble merged = kernel.mergePartials(partials, partCount);

        if (merged.isEmpty()) {
          undecidedCount++;
        } else {
          assertThat(format(merged.getAsDouble()))
              .as("seed %d", seed)
              .isEqualTo(format(kernel.fold(values, starts[0], starts[partCount])));
        }
      }
    }
    assertThat(undecidedCount).isBetween(1, 600);
  }

  /** Reuses one kernel, so that state left by an earlier fold would show. */
  private static void checkFold(
      AggregateKernel.Fold kernel, ToDoubleFunction<DoubleStream> oracle) {
    for (int seed = 0; seed < 1500; seed++) {
      var random = new SplittableRandom(seed);
      DoubleSupplier numbers = chooseNumbers(random);
      DoubleSupplier source = () -> random.nextInt(5) == 0 ? Double.NaN : numbers.getAsDouble();
      double[] values =
          DoubleStream.generate(source)
              .limit(1 + random.nextInt(1 << random.nextInt(11)))
              .toArray();
      double actual = kernel.fold(values, 0, values.length);
      for (int change = 0; change < 6; change++) {
        double expected = applyOracle(oracle, Arrays.stream(values));
        assertThat(format(actual))
            .as("seed %d, change %d", seed, change)
            .isEqualTo(format(expected));
        int index = random.nextInt(values.length);
        double newValue = source.getAsDouble();
        kernel.replace(values[index], newValue);
        values[index] = newValue;
        actual = kernel.refold(values, 0, values.length);
      }
    }
  }

  private static void checkCells(
      AggregateKernel.Fold kernel, ToDoubleFunction<DoubleStream> oracle, SplittableRandom random) {
    VersionedCells cells = generateCells(random);
    DoubleSupplier numbers = chooseNumbers(random);
    double nullRate = random.nextBoolean() ? 0 : 0.3;
    double[] values =
        DoubleStream.generate(
                () -> random.nextDouble() < nullRate ? Double.NaN : numbers.getAsDouble())
            .limit(cells.cellStarts[cells.cellCount])
            .toArray();
    double[] kernelValues = values.clone();
    double[] actual = new double[cells.resultCount];

    kernel.foldCells(kernelValues, cells, actual);

    double[] visible = values.clone();
    IntToDoubleFunction foldCell =
        cell ->
            applyOracle(
                oracle, Arrays.stream(visible, cells.cellStarts[cell], cells.cellStarts[cell + 1]));
    double[] expected = new double[cells.resultCount];
    IntStream.range(0, cells.cellCount)
        .forEach(cell -> expected[cell] = foldCell.applyAsDouble(cell));
    for (int change = 0; change < cells.changeCount; change++) {
      int row = cells.changeRows[change];
      visible[row] = cells.changeSigns[change] > 0 ? values[row] : Double.NaN;
      expected[cells.changeResults[change]] = foldCell.applyAsDouble(cells.changeCells[change]);
    }
    assertThat(Arrays.stream(actual).mapToObj(FoldTest::format).toList())
        .isEqualTo(Arrays.stream(expected).mapToObj(FoldTest::format).toList());
    assertThat(kernelValues).isEqualTo(values);
  }

  /** Each cell's first row is late, and each of its two revisions toggles two random rows. */
  private static VersionedCells generateCells(SplittableRandom random) {
    var cells = new VersionedCells();
    int count = random.nextInt(2, 4 << random.nextInt(8));
    cells.cellCount = count;
    cells.cellStarts = random.ints(count + 1, 1, 2 + 3000 / count).toArray();
    Arrays.parallelPrefix(cells.cellStarts, Integer::sum);
    cells.resultCount = 3 * count;
    cells.hiddenRowCount = count;
    cells.changeCount = 5 * count;
    cells.changeResults =
        IntStream.range(0, 5 * count)
            .map(each -> each < count ? each : count + (each - count) / 2)
            .toArray();
    cells.changeCells =
        Arrays.stream(cells.changeResults)
            .map(each -> each < count ? each : (each - count) / 2)
            .toArray();
    cells.changeRows = new int[cells.changeCount];
    cells.changeSigns = new int[cells.changeCount];
    var hiddenRows = new BitSet();
    for (int change = 0; change < cells.changeCount; change++) {
      int cell = cells.changeCells[change];
      int row =
          change < count
              ? cells.cellStarts[cell]
              : random.nextInt(cells.cellStarts[cell], cells.cellStarts[cell + 1]);
      cells.changeRows[change] = row;
      cells.changeSigns[change] = hiddenRows.get(row) ? 1 : -1;
      hiddenRows.flip(row);
    }
    return cells;
  }

  private static double applyOracle(ToDoubleFunction<DoubleStream> oracle, DoubleStream values) {
    double[] present = values.filter(Double::isFinite).toArray();
    return present.length == 0 ? Double.NaN : oracle.applyAsDouble(Arrays.stream(present));
  }

  private static double sumExactly(DoubleStream values) {
    return values.mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add).doubleValue();
  }

  private static String format(double value) {
    return Double.isFinite(value) ? Double.toHexString(value + 0.0) : "null";
  }

  private static DoubleSupplier chooseNumbers(SplittableRandom random) {
    int exponent = random.nextInt(-1070, 900);
    int spread = 1 + random.nextInt(120);
    double[] specialValues = {0, 1, -1, 0x1p53, 0x1p-53, 1e-40, 1e40, -1e40, 1.7e308, -1.7e308};
    return switch (random.nextInt(5)) {
      case 0 -> () -> random.nextInt(50_000) / 100.0 * random.nextInt(1000);
      case 1 -> () -> Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(spread));
      case 2 -> () -> Math.scalb(random.nextBoolean() ? 1.0 : -1.0, random.nextInt(spread));
      case 3 -> () -> Math.scalb(-random.nextDouble(0.99, 1), spread / 12);
      default -> () -> specialValues[random.nextInt(1 + spread % specialValues.length)];
    };
  }
}
