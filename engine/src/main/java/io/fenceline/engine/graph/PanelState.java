package io.fenceline.engine.graph;

import static java.util.Objects.requireNonNull;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.WeightedRegressions;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.panel.BarSummarizer;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Options;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The pooled forecast: merges the moments of each bar's cross-section, from the oldest bar on. */
final class PanelState extends DerivedState {
  private static final int FORECAST = -1;

  private final PanelKernel kernel;
  private final int coefficientPosition;
  private final Lookback lookback;
  private final Moments moments;
  private final Regression.Model model;
  private final BarSummarizer summarizer;
  private final BitSet copiedArguments;

  // By bar modulo their length: the bar, its components, whether they are current, and its sums.
  private final long[] bars;
  private final double[][] samples;
  private final boolean[] isCurrent;
  private final @Nullable PanelBar[] sums;

  private final CellList targetCells = new CellList();
  private final CellList regressorCells = new CellList();

  // The newest fit and its last bar, until one of its bars changes.
  private @Nullable Regression fit;
  private long fittedBar = Long.MIN_VALUE;

  PanelState(NodeSpec spec, PanelKernel kernel, Options options, BitSet copiedArguments) {
    super(spec);
    this.kernel = kernel;
    lookback = Lookback.of(options);
    moments = new Moments(arguments.length - (kernel == PanelKernel.WEIGHTED_SUMS ? 1 : 0));
    model = Regression.Model.of(options);
    summarizer = new BarSummarizer(arguments.length);
    this.copiedArguments = copiedArguments;
    coefficientPosition = options.contains("i") ? options.getInt("i") : FORECAST;
    bars = new long[retention + spec.getMaxFitAge() + lookback.barCount()];
    samples = new double[bars.length][moments.getComponentCount()];
    isCurrent = new boolean[bars.length];
    sums = new PanelBar[bars.length];
  }

  @Override
  void widenRows() {
    super.widenRows();
    Arrays.fill(isCurrent, false);
    Arrays.fill(sums, null);
  }

  @Override
  void invalidateCaches() {
    for (int index = 0; index < arguments.length; index++) {
      int argument = index;
      forEachChangedObservation(
          argument, lookback.horizon(), (slots, bar) -> markStale(argument, slots, bar));
    }
  }

  private void markStale(int argument, SlotSet slots, long bar) {
    if (bar <= fittedBar) {
      fittedBar = Long.MIN_VALUE;
    }
    int index = Math.floorMod(bar, bars.length);
    PanelBar barSums = sums[index];
    if (bars[index] == bar) {
      isCurrent[index] = false;
      if (barSums != null) {
        barSums.markStale(argument, slots);
      }
    }
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void prepareRow(long bar) {
    long lastBar = findLastFittedBar(bar);
    if (fittedBar != lastBar) {
      fit = fitRegression(lastBar);
      fittedBar = lastBar;
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    if (fit == null) {
      Rows.fillValues(result, Double.NaN);
    } else if (coefficientPosition == FORECAST) {
      fit.predictFromFirstSample(readArguments(bar, 0), result, result.length);
    } else {
      result[0] = Nulls.toFiniteOrNull(fit.computeCoefficients(coefficientPosition)[0]);
    }
  }

  /** Returns null if there are too few rows. */
  private @Nullable Regression fitRegression(long lastBar) {
    double[][] barSamples = new double[lookback.barCount()][];
    long bar = lastBar - barSamples.length + 1;
    reviseStaleCells(bar, lastBar);
    for (int position = 0, index = Math.floorMod(bar, bars.length);
        position < barSamples.length;
        position++) {
      barSamples[position] = getSample(index, bar++);
      index = index + 1 == bars.length ? 0 : index + 1;
    }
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

  /** Reads the cells of all bars at once, so that their cache misses overlap. */
  private void reviseStaleCells(long firstBar, long lastBar) {
    int capacity = context.keySelection.getMaxSparseCount();
    targetCells.clear();
    regressorCells.clear();
    for (long bar = Math.max(firstBar, context.schedule.getFirstBar() + lookback.horizon());
        bar <= lastBar;
        bar++) {
      int index = Math.floorMod(bar, bars.length);
      PanelBar barSums = sums[index];
      if (isCurrent[index] || bars[index] != bar || barSums == null || barSums.areAllStale()) {
        continue;
      }
      IntArrayList slots = barSums.getStaleSlots();
      while (!slots.isEmpty()) {
        if (targetCells.getCount() == capacity) {
          reviseListedCells();
        }
        regressorCells.addCell(bar - lookback.horizon(), slots.topInt());
        targetCells.addCell(bar, slots.popInt());
      }
    }
    reviseListedCells();
  }

  private void reviseListedCells() {
    int count = targetCells.getCount();
    context.keySelection.selectCells(count);
    double[][] cellValues = new double[arguments.length][];
    Arrays.setAll(
        cellValues, index -> arguments[index].readCells(index == 0 ? targetCells : regressorCells));
    double[] values = new double[arguments.length];
    double[] oldValues = new double[arguments.length];
    for (int cell = 0; cell < count; cell++) {
      for (int index = 0; index < values.length; index++) {
        values[index] = cellValues[index][cell];
      }
      requireNonNull(sums[Math.floorMod(targetCells.getBar(cell), bars.length)])
          .reviseSlot(targetCells.getSlot(cell), values, oldValues);
    }
    targetCells.clear();
    regressorCells.clear();
  }

  private double[] getSample(int index, long bar) {
    if (bars[index] != bar || !isCurrent[index]) {
      if (kernel == PanelKernel.INTEGER_SUMS) {
        refreshSums(index, bar);
      } else {
        samples[index] = summarizeMembers(readRows(bar));
      }
      isCurrent[index] = true;
      bars[index] = bar;
    }
    return samples[index];
  }

  /**
   * Returns the arguments of the observations of {@code bar}, for all keys even if this node is
   * global.
   */
  private double[][] readRows(long bar) {
    Selection keys = context.keySelection;
    keys.selectAll();
    double[][] rows = new double[arguments.length][];
    Arrays.setAll(
        rows,
        index ->
            bar - lookback.horizon() < context.schedule.getFirstBar()
                ? keys.getNullRow()
                : arguments[index].readValues(index == 0 ? bar : bar - lookback.horizon(), keys));
    return rows;
  }

  private double[] summarizeMembers(double[][] rows) {
    context.members.setRows(rows);
    double[][] values = context.members.gatherAllValues();
    int count = context.members.getCount();
    return kernel == PanelKernel.WEIGHTED_SUMS
        ? WeightedRegressions.summarizeSample(values, count)
        : moments.summarizeSample(values, count);
  }

  private void refreshSums(int index, long bar) {
    PanelBar barSums = sums[index];
    if (barSums == null) {
      barSums = new PanelBar(context, arguments.length, copiedArguments);
      sums[index] = barSums;
    }
    if (barSums.areAllStale() || bars[index] != bar) {
      barSums.summarizeRows(readRows(bar), summarizer);
    }
    barSums.copyComponents(samples[index]);
  }
}
