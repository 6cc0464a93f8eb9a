package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.QuantileSamples;
import io.fenceline.flow.operator.Scope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Applies a {@link QuantileKernel} to a sample for each slot. Moving a sample by one bar, or
 * revising one of its bars, replaces one value.
 */
final class QuantileState extends DerivedState {
  private static final long NOT_LOADED = Long.MIN_VALUE / 2;

  private final Lookback lookback;

  /** The samples' values by bar modulo n, because the argument forgets those that it replaces. */
  private final double[][] sampledRows;

  private final QuantileSamples samples;
  private final IntArrayList movedSlots = new IntArrayList();
  private final IntArrayList reloadedSlots = new IntArrayList();

  // The values that one sample exchanges in a move, by age.
  private final double[] removedValues;
  private final double[] addedValues;

  /** For each slot, the newest bar of its sample. */
  private long[] sampleBars = {};

  QuantileState(NodeSpec spec, QuantileKernel kernel, Lookback lookback) {
    super(spec);
    this.lookback = lookback;
    sampledRows = new double[lookback.barCount()][1];
    removedValues = new double[lookback.barCount()];
    addedValues = new double[lookback.barCount()];
    samples = kernel.createSamples(sampledRows);
  }

  @Override
  Scope getScope() {
    return lookback.scope();
  }

  @Override
  void widenRows() {
    super.widenRows();
    int oldWidth = sampleBars.length;
    int width = selection.getWidth();
    widenRows(sampledRows, width);
    samples.setWidth(width);
    sampleBars = Arrays.copyOf(sampleBars, width);
    Arrays.fill(sampleBars, oldWidth, width, NOT_LOADED);
  }

  @Override
  void invalidateCaches() {
    if (lookback.scope() == Scope.TIME_OF_DAY) {
      return;
    }
    int[] denseBarCount = {0};
    arguments[0].changes.forEachBar(
        lookback.barCount(), (slots, _) -> denseBarCount[0] += slots.isFull() ? 1 : 0);
    if (denseBarCount[0] > samples.estimateLoadCost()) {
      Arrays.fill(sampleBars, NOT_LOADED);
    } else {
      boolean haveOneBar =
          denseBarCount[0] > 0
              && Arrays.equals(
                  sampleBars, 0, sampleBars.length - 1, sampleBars, 1, sampleBars.length);
      forEachChangedObservation(0, (slots, bar) -> reviseSamples(slots, bar, haveOneBar));
    }
  }

  /** {@code haveOneBar} tells that all samples end at the same bar. */
  private void reviseSamples(SlotSet slots, long bar, boolean haveOneBar) {
    double[] row = arguments[0].getRow(bar);
    double[] sampled = getSampledRow(bar);
    long lastBar = findLastReachedBar(bar);
    if (slots.isFull() && haveOneBar) {
      if (bar <= sampleBars[0] && sampleBars[0] <= lastBar) {
        replaceRow(sampled, row);
      }
      return;
    }
    for (int index = 0; index < slots.getCount(); index++) {
      int slot = slots.getSlot(index);
      if (bar <= sampleBars[slot] && sampleBars[slot] <= lastBar) {
        replaceValue(slot, sampled, sampled[slot], row[slot]);
      }
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    boolean isLoaded = moveSamples(bar);
    double[] current = arguments[0].getRow(bar);
    double[] sampled = getSampledRow(bar);
    if (selection.isDense()) {
      if (!isLoaded) {
        replaceRow(sampled, current);
      }
      Arrays.fill(sampleBars, bar);
      for (int slot = 0; slot < sampleBars.length; slot++) {
        result[slot] = computeQuantile(slot);
      }
      return;
    }
    // Gathering first overlaps the cache misses.
    double[] removed = selection.gatherRow(sampled);
    double[] added = selection.gatherRow(current);
    for (int index = 0; index < selection.getCount(); index++) {
      int slot = selection.getSlot(index);
      replaceValue(slot, sampled, removed[index], added[index]);
      sampleBars[slot] = bar;
      result[index] = computeQuantile(slot);
    }
  }

  private double computeQuantile(int slot) {
    return samples.getSize(slot) < lookback.minCount() ? Double.NaN : samples.computeQuantile(slot);
  }

  /**
   * Brings the selected samples to {@code bar}, except possibly for the value of that bar itself.
   * Returns true if it has loaded all samples, with that value.
   */
  private boolean moveSamples(long bar) {
    // The time-of-day lookbacks of consecutive bars share no value.
    long firstBar =
        lookback.scope() == Scope.TIME_OF_DAY ? Long.MAX_VALUE : findFirstBarInScope(bar, lookback);
    long lastBar = findLastReachedBar(bar);
    long minBar = bar;
    long maxBar = bar;
    movedSlots.clear();
    reloadedSlots.clear();
    for (int index = 0; index < selection.getCount(); index++) {
      int slot = selection.getSlot(index);
      long sampleBar = sampleBars[slot];
      if (sampleBar < firstBar || sampleBar > lastBar) {
        reloadedSlots.add(slot);
      } else if (sampleBar != bar - 1) {
        movedSlots.add(slot);
        minBar = Math.min(minBar, sampleBar);
        maxBar = Math.max(maxBar, sampleBar);
      }
    }
    boolean isLongMove =
        movedSlots.size() > selection.getMaxSparseCount()
            && maxBar - minBar > samples.estimateLoadCost();
    if (isLongMove || reloadedSlots.size() > selection.getWidth() / 2) {
      for (int age = 0; age < lookback.barCount(); age++) {
        System.arraycopy(
            getArgumentRow(bar, age), 0, getSampledRow(bar - age), 0, selection.getWidth());
      }
      samples.loadSamples();
      return true;
    }
    if (!reloadedSlots.isEmpty()) {
      loadSamples(reloadedSlots.toIntArray(), bar);
    }
    replaceAges(bar, 1, (int) (bar - minBar));
    replaceAges(bar, lookback.barCount() - (int) (maxBar - bar), lookback.barCount());
    return false;
  }

  private void loadSamples(int[] slots, long bar) {
    for (int age = 0; age < lookback.barCount(); age++) {
      double[] row = getArgumentRow(bar, age);
      double[] sampled = getSampledRow(bar - age);
      for (int slot : slots) {
        sampled[slot] = row[slot];
      }
    }
    for (int slot : slots) {
      samples.loadSample(slot);
    }
  }

  /** Gives the samples of {@link #movedSlots} the values of the ages [startAge, endAge). */
  private void replaceAges(long bar, int startAge, int endAge) {
    if (movedSlots.size() <= selection.getMaxSparseCount()) {
      movedSlots.forEach(slot -> replaceAgesOfSlot(slot, bar, startAge, endAge));
      return;
    }
    // All slots are selected, and the other samples already have these values.
    for (int age = startAge; age < endAge; age++) {
      replaceRow(getSampledRow(bar - age), getArgumentRow(bar, age));
    }
  }

  private void replaceAgesOfSlot(int slot, long bar, int startAge, int endAge) {
    // A separate loop overlaps the cache misses.
    for (int age = startAge; age < endAge; age++) {
      removedValues[age] = getSampledRow(bar - age)[slot];
      addedValues[age] = getArgumentRow(bar, age)[slot];
    }
    for (int age = startAge; age < endAge; age++) {
      replaceValue(slot, getSampledRow(bar - age), removedValues[age], addedValues[age]);
    }
  }

  private void replaceRow(double[] sampled, double[] row) {
    samples.replaceValues(sampled, row);
    System.arraycopy(row, 0, sampled, 0, row.length);
  }

  private void replaceValue(int slot, double[] sampled, double removed, double added) {
    if (Double.doubleToRawLongBits(removed) != Double.doubleToRawLongBits(added)) {
      samples.replaceValue(slot, removed, added);
      sampled[slot] = added;
    }
  }

  private double[] getArgumentRow(long bar, int age) {
    return arguments[0].getRow(findBarOfAge(bar, age, lookback.scope()));
  }

  private double[] getSampledRow(long bar) {
    return sampledRows[Math.floorMod(bar, sampledRows.length)];
  }
}
