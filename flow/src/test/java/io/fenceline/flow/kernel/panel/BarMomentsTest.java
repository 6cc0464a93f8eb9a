package io.fenceline.flow.kernel.panel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.flow.kernel.Moments;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BarMomentsTest {
  private static final int WIDTH = 600;
  private static final int[] SLOTS = IntStream.range(0, WIDTH).toArray();

  private final SplittableRandom random = new SplittableRandom(1);
  private final BarSummarizer summarizer = new BarSummarizer(2);

  @Test
  void revisionsGiveTheBitsOfANewSummaryInAnySlotOrder() {
    double[][] rows = generateRows(1);
    var revised = new BarMoments(2);
    revised.summarizeRows(rows, SLOTS, summarizer);
    int summaryCount = 0;
    int[] reversedSlots = IntStream.range(0, WIDTH).map(slot -> WIDTH - 1 - slot).toArray();
    for (int revision = 0; revision < 3_000; revision++) {
      // Low slots hold the pivots, and a rare large value changes a scale.
      int slot = random.nextInt(random.nextBoolean() ? 4 : WIDTH);
      double[] oldValues = {rows[0][slot], rows[1][slot]};
      rows[random.nextInt(2)][slot] =
          random.nextInt(4) == 0 ? Double.NaN : 1 / random.nextGaussian();
      if (!revised.reviseSlot(
          slot, oldValues, new double[] {rows[0][slot], rows[1][slot]}, Integer::compare)) {
        revised.summarizeRows(rows, SLOTS, summarizer);
        summaryCount++;
      }

      double[][] reversed =
          Arrays.stream(rows)
              .map(row -> Arrays.stream(reversedSlots).mapToDouble(each -> row[each]).toArray())
              .toArray(double[][]::new);
      assertThat(getComponents(revised)).isEqualTo(summarizeRows(reversed, reversedSlots));
    }
    assertThat(summaryCount).isBetween(100, 700);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-140, 1, 1e140})
  void agreesWithFloatingPointSums(double scale) {
    double[][] rows = generateRows(scale);

    double[] actual = summarizeRows(rows, SLOTS);

    double[] expected = new Moments(2).summarizeSample(rows, WIDTH);
    for (int component = 0; component < expected.length; component++) {
      assertThat(actual[component])
          .isCloseTo(expected[component], within(Math.abs(expected[component]) * 1e-12));
    }
  }

  private double[][] generateRows(double scale) {
    return new double[][] {
      random.doubles(WIDTH).map(x -> (1e6 + x) * scale).toArray(),
      random.doubles(WIDTH, -scale, scale).toArray()
    };
  }

  private double[] summarizeRows(double[][] rows, int[] sortedSlots) {
    var sums = new BarMoments(2);
    sums.summarizeRows(rows, sortedSlots, summarizer);
    return getComponents(sums);
  }

  private static double[] getComponents(BarMoments sums) {
    double[] components = new double[new Moments(2).getComponentCount()];
    sums.copyComponents(components);
    return components;
  }
}
