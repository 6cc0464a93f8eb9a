package io.fenceline.benchmarks.operators;

import io.fenceline.core.Times;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RecordExpression;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Seeded bars of a market without stage 1: random walks, listings, sectors and splits. In intraday
 * bars, activity follows Zipf's law. 2% of the cells are revised, in all columns at once, after a
 * log-uniform delay. Rows repeat with a prime period, so that memory does not grow with the range.
 */
final class MarketBars implements BarSource {
  private static final int PERIOD = 401;
  private static final double REVISED_FRACTION = 0.02;
  private static final int SECTOR_COUNT = 11;
  private static final int BARS_PER_SPLIT_AND_KEY = 10_000;

  private record Revision(int slot, int age, double factor) {}

  private final List<Node.Aggregate> aggregates;
  private final StringDictionary strings = new StringDictionary();
  private final int keyCount;
  private final double[][][] rows;
  private final List<List<Revision>> revisionsByStep = new ArrayList<>();

  MarketBars(Plan plan, int keyCount) {
    this.keyCount = keyCount;
    aggregates = plan.getAggregates();
    boolean isDaily = plan.getSchedule().getBarDuration() >= Times.DAY;
    var random = new SplittableRandom(1);
    double[][] prices = generatePrices(isDaily, random);
    rows =
        aggregates.stream()
            .map(aggregate -> generateRows(aggregate, prices))
            .toArray(double[][][]::new);
    // 90 days of daily bars, or 5 sessions of minute bars.
    int maxAge = isDaily ? 62 : 1950;
    for (int step = 0; step < PERIOD; step++) {
      revisionsByStep.add(new ArrayList<>());
      for (int slot = 0; slot < keyCount; slot++) {
        int age =
            random.nextDouble() < REVISED_FRACTION
                ? (int) Math.pow(maxAge, random.nextDouble())
                : 0;
        if (age > 0 && !Double.isNaN(prices[Math.floorMod(step - age, PERIOD)][slot])) {
          double factor = random.nextInt(10) == 0 ? Double.NaN : 1 + random.nextGaussian() / 1000;
          revisionsByStep.getLast().add(new Revision(slot, age, factor));
        }
      }
    }
  }

  private double[][] generatePrices(boolean isDaily, SplittableRandom random) {
    double[][] prices = new double[PERIOD][keyCount];
    for (int slot = 0; slot < keyCount; slot++) {
      double price = 30 * Math.exp(random.nextGaussian());
      double activity = isDaily ? 0.999 : 0.2 / random.nextDouble();
      int firstBar = random.nextInt(20) == 0 ? random.nextInt(PERIOD) : 0;
      for (int bar = 0; bar < PERIOD; bar++) {
        price *= Math.exp(random.nextGaussian() * (isDaily ? 0.02 : 0.001));
        prices[bar][slot] = bar >= firstBar && random.nextDouble() < activity ? price : Double.NaN;
      }
    }
    return prices;
  }

  private double[][] generateRows(Node.Aggregate aggregate, double[][] prices) {
    String column =
        aggregate.value() instanceof RecordExpression.Column(String name, _) ? name : "volume";
    var random = new SplittableRandom(column.hashCode());
    double[][] result = new double[PERIOD][keyCount];
    for (int bar = 0; bar < PERIOD; bar++) {
      for (int slot = 0; slot < keyCount; slot++) {
        double price = prices[bar][slot];
        result[bar][slot] =
            switch (column) {
              case "sector" -> 1 + Math.floorMod(HashCommon.mix(slot), SECTOR_COUNT);
              case "is_listed" -> 1;
              case "ratio" -> random.nextInt(BARS_PER_SPLIT_AND_KEY) == 0 ? 2 : Double.NaN;
              case "high" -> price * (1 + random.nextDouble() / 50);
              case "low" -> price * (1 - random.nextDouble() / 50);
              case "volume" -> Math.rint(100 * price * Math.exp(random.nextGaussian()));
              default -> price * (1 + random.nextGaussian() / 1000);
            };
      }
    }
    return result;
  }

  @Override
  public int getKeyCount() {
    return keyCount;
  }

  @Override
  public String getKey(int slot) {
    return "S" + (100_000 + slot);
  }

  @Override
  public StringDictionary getStrings() {
    return strings;
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    System.arraycopy(rows[aggregateIndex][Math.floorMod(bar, PERIOD)], 0, row, 0, keyCount);
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    if (aggregates.get(aggregateIndex).input().name().endsWith("bars")) {
      for (Revision revision : revisionsByStep.get(Math.floorMod(step, PERIOD))) {
        long bar = step - revision.age;
        if (bar >= minBar) {
          double value = rows[aggregateIndex][Math.floorMod(bar, PERIOD)][revision.slot];
          sink.accept(bar, revision.slot, value * revision.factor);
        }
      }
    }
  }
}
