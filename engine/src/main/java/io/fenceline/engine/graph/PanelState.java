package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.WeightedRegressions;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.panel.BarMoments;
import io.fenceline.flow.kernel.panel.BucketSummarizer;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The pooled forecast: merges the moments of each bar's cross-section, from the oldest bar on. */
final class PanelState extends DerivedState {
  private static final int FORECAST = -1;

  private final PanelKernel kernel;
  private final int coefficientPosition;
  private final Lookback lookback;
  private final Moments moments;
  private final Regression.Model model;
  private final BucketSummarizer summarizer;

  // By bar modulo their length: the bar, its components unless they are stale, and its sums.
  private final long[] bars;
  private final double[][] samples;
  private final @Nullable BarMoments[] sums;

  // The newest fit and its last bar, until one of its bars changes.
  private @Nullable Regression fit;
  private long fittedBar = Long.MIN_VALUE;

  PanelState(NodeSpec spec, PanelKernel kernel, Options options) {
    super(spec);
    this.kernel = kernel;
    lookback = Lookback.of(options);
    moments = new Moments(arguments.length - (kernel == PanelKernel.WEIGHTED_SUMS ? 1 : 0));
    model = Regression.Model.of(options);
    summarizer = new BucketSummarizer(arguments.length);
    coefficientPosition = options.contains("i") ? options.getInt("i") : FORECAST;
    bars = new long[retention + spec.getMaxFitAge() + lookback.barCount()];
    samples = new double[bars.length][];
    sums = new BarMoments[bars.length];
  }

  @Override
  void widenRows() {
    super.widenRows();
    Arrays.fill(samples, null);
    Arrays.fill(sums, null);
  }

  @Override
  void invalidateCaches() {
    forEachChangedObservation(lookback.horizon(), this::markStale);
  }

  private void markStale(SlotSet slots, long bar) {
    if (bar <= fittedBar) {
      fittedBar = Long.MIN_VALUE;
    }
    int index = Math.floorMod(bar, bars.length);
    BarMoments barSums = sums[index];
    if (bars[index] != bar) {
      return;
    }
    Arrays.fill(samples, index, index + 1, null);
    if (barSums != null && slots.isFull()) {
      barSums.markAllStale();
    } else if (barSums != null) {
      for (int position = 0; position < slots.getCount(); position++) {
        barSums.markStale(slots.getSlot(position), context.keys::compareSlots);
      }
    }
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    long lastBar = findLastFittedBar(bar);
    if (fittedBar != lastBar) {
      fit = fitRegression(lastBar);
      fittedBar = lastBar;
    }
    if (fit == null) {
      Arrays.fill(result, Double.NaN);
    } else if (coefficientPosition == FORECAST) {
      fit.predictFromFirstSample(getKeyRows(bar, 0), result, result.length);
    } else {
      result[0] = Nulls.toFiniteOrNull(fit.computeCoefficients(coefficientPosition)[0]);
    }
  }

  /** Returns null if there are too few rows. */
  private @Nullable Regression fitRegression(long lastBar) {
    double[][] barSamples = new double[lookback.barCount()][];
    Arrays.setAll(barSamples, index -> getSample(lastBar - barSamples.length + 1 + index));
    boolean isWeighted = kernel == PanelKernel.WEIGHTED_SUMS;
    double[] merged =
        isWeighted
            ? WeightedRegressions.mergeSamples(moments, barSamples)
            : mergeSamples(barSamples);
    return merged[isWeighted ? merged.length - 1 : 0] < lookback.minCount()
        ? null
        : new Regression(model, moments, Moments.createState(merged), Workspace.createScalar());
  }

  private double[] mergeSamples(double[][] barSamples) {
    double[] merged = new double[moments.getComponentCount()];
    for (double[] sample : barSamples) {
      moments.mergeSample(merged, sample);
    }
    return merged;
  }

  private double[] getSample(long bar) {
    int index = Math.floorMod(bar, bars.length);
    if (bars[index] != bar || samples[index] == null) {
      double[][] rows = getKeyRows(bar, lookback.horizon());
      samples[index] =
          kernel == PanelKernel.INTEGER_SUMS
              ? refreshSums(index, bar, rows)
              : summarizeMembers(rows);
      bars[index] = bar;
    }
    return samples[index];
  }

  private double[] summarizeMembers(double[][] rows) {
    context.members.setRows(rows);
    double[][] values = context.members.gatherAllValues();
    int count = context.members.getCount();
    return kernel == PanelKernel.WEIGHTED_SUMS
        ? WeightedRegressions.summarizeSample(values, count)
        : moments.summarizeSample(values, count);
  }

  private double[] refreshSums(int index, long bar, double[][] rows) {
    BarMoments barSums = sums[index];
    if (barSums == null) {
      barSums = new BarMoments(arguments.length, context.keys.getWidth());
      sums[index] = barSums;
    } else if (bars[index] != bar) {
      barSums.markAllStale();
    }
    barSums.refreshSums(rows, context.keys.getSortedSlots(), summarizer);
    return barSums.getComponents();
  }
}
