package io.fenceline.testing.generator;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Seeded bars without stage 1. A fraction of the cells is revised once, 1 to {@link #MAX_AGE} bars
 * later. Rows repeat with a prime period, so that memory does not grow with the bar count. A {@code
 * latest} aggregate holds fixed groups, and a {@code product} one split in each bar.
 */
public final class SyntheticBars implements BarSource {
  /** Twice the longest lookback of the benchmark, whose sample would otherwise hardly change. */
  private static final int PERIOD = 509;

  private static final int MAX_AGE = 60;
  private static final int GROUP_COUNT = 11;

  private final List<String> operatorNames;
  private final double[] groups;
  private final String[] keys;
  private final long[] firstBars;
  private int visibleKeyCount;
  private final double[][] rows = new double[PERIOD][];

  /** A revision is its slot times {@link #MAX_AGE}, plus its age minus 1. */
  private final List<IntArrayList> revisionsByStep =
      Stream.generate(IntArrayList::new).limit(PERIOD).toList();

  public SyntheticBars(Plan plan, int keyCount, double revisedFraction, double nullFraction) {
    operatorNames = plan.getAggregates().stream().map(each -> each.operator().getName()).toList();
    groups = IntStream.range(0, keyCount).mapToDouble(slot -> 1 + slot % GROUP_COUNT).toArray();
    visibleKeyCount = keyCount;
    firstBars = new long[keyCount];
    var random = new SplittableRandom(1);
    keys =
        IntStream.range(0, keyCount)
            .mapToObj(slot -> "S" + (100_000 + slot))
            .toArray(String[]::new);
    for (int bar = 0; bar < PERIOD; bar++) {
      rows[bar] =
          random
              .doubles(keyCount, 50, 150)
              .map(value -> random.nextDouble() < nullFraction ? Double.NaN : value)
              .toArray();
      for (int slot = 0; slot < keyCount; slot++) {
        if (random.nextDouble() < revisedFraction) {
          int age = 1 + random.nextInt(MAX_AGE);
          revisionsByStep.get((bar + age) % PERIOD).add(slot * MAX_AGE + age - 1);
        }
      }
    }
  }

  private static int getPhase(int aggregateIndex, long bar) {
    return Math.floorMod(bar + 37L * aggregateIndex, PERIOD);
  }

  @Override
  public int getKeyCount() {
    return visibleKeyCount;
  }

  /**
   * Shows {@code count} keys, like a live source. Those that appear are null before {@code
   * firstBar}.
   */
  public void setVisibleKeyCount(int count, long firstBar) {
    Arrays.fill(firstBars, Math.min(count, visibleKeyCount), keys.length, firstBar);
    visibleKeyCount = count;
  }

  @Override
  public String getKey(int slot) {
    return keys[slot];
  }

  @Override
  public StringDictionary getStrings() {
    throw new UnsupportedOperationException("Synthetic bars have no strings");
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    switch (operatorNames.get(aggregateIndex)) {
      case "latest" -> System.arraycopy(groups, 0, row, 0, visibleKeyCount);
      case "product" -> {
        Arrays.fill(row, 0, visibleKeyCount, Double.NaN);
        int slot = Math.floorMod(bar * PERIOD, keys.length);
        if (slot < visibleKeyCount) {
          row[slot] = 2;
        }
      }
      default -> System.arraycopy(rows[getPhase(aggregateIndex, bar)], 0, row, 0, visibleKeyCount);
    }
    for (int slot = visibleKeyCount - 1; slot >= 0 && bar < firstBars[slot]; slot--) {
      row[slot] = Double.NaN;
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    if (List.of("latest", "product").contains(operatorNames.get(aggregateIndex))) {
      return;
    }
    IntArrayList revisions = revisionsByStep.get(getPhase(aggregateIndex, step));
    double[] values = rows[getPhase(aggregateIndex, step)];
    for (int index = 0; index < revisions.size(); index++) {
      int slot = revisions.getInt(index) / MAX_AGE;
      long bar = step - 1 - revisions.getInt(index) % MAX_AGE;
      if (slot < visibleKeyCount && bar >= Math.max(minBar, firstBars[slot])) {
        sink.accept(bar, slot, values[index % values.length]);
      }
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] restated) {
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, restated);
    for (long bar = firstBar; bar <= step; bar++) {
      readBar(aggregateIndex, bar, restated[(int) (bar - firstBar)]);
      readRevisions(aggregateIndex, bar, firstBar, sink);
    }
  }
}
