package io.fenceline.engine.evaluation;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/**
 * Seeded versioned bars from bar 0 on, without stage 1. Each aggregate draws its own distribution
 * of values, nulls and revisions. Keys are listed and delisted, and a key's first step can revise
 * bars before it.
 */
final class RandomBars {
  private static final List<String> STRINGS = List.of("a", "b", "c", "d", "e", "z");
  private static final double[] EXTREME_VALUES = {
    0.0, -0.0, 1e-310, 1e160, -1e160, Double.MAX_VALUE, -Double.MAX_VALUE
  };

  private record Revision(int bar, int key, double value) {}

  /** A bar's first release by key, and the revisions of earlier bars. */
  private record Step(double[] release, List<Revision> revisions) {}

  private final SplittableRandom random;
  private final double[] maxAges;
  private final String[] keyNames;
  private final int[] listingSteps;
  private final int[] delistingSteps;
  private final List<List<Step>> stepsByAggregate;

  RandomBars(Plan plan, int keyCount, int barCount, SplittableRandom random) {
    this(plan, keyCount, barCount, random, 1, 5, 70);
  }

  /** The age of each aggregate's revisions is at most one of {@code maxAges}. */
  RandomBars(Plan plan, int keyCount, int barCount, SplittableRandom random, double... maxAges) {
    this.random = random;
    this.maxAges = maxAges;
    keyNames =
        IntStream.range(0, keyCount).mapToObj(key -> "K" + (100_000 + key)).toArray(String[]::new);
    int spread = (int) (choose(1, 10, 1000) * barCount);
    listingSteps = random.ints(keyCount, -spread, barCount).toArray();
    delistingSteps = random.ints(keyCount, 0, barCount + spread).toArray();
    stepsByAggregate =
        plan.getAggregates().stream().map(aggregate -> generateSteps(aggregate, barCount)).toList();
  }

  /** Returns a source that has all keys, in key order. */
  Source createBatchSource() {
    var source = new Source(Comparator.naturalOrder());
    source.keyCount = keyNames.length;
    return source;
  }

  /** Returns a source to which {@link Source#addKeysThrough} appends keys as they are listed. */
  Source createLiveSource() {
    return new Source(Comparator.comparingInt(key -> listingSteps[key]));
  }

  private List<Step> generateSteps(Node.Aggregate aggregate, int barCount) {
    DoubleSupplier values = chooseDistribution(aggregate);
    double changedFraction = choose(0.002, 0.1, 1, 1, 1);
    double revisedFraction = choose(0, 0.002, 0.02, 0.02, 0.1, 0.6);
    int maxAge = (int) choose(maxAges);
    double[] current = new double[keyNames.length];
    List<Step> steps = new ArrayList<>();
    for (int step = 0; step < barCount; step++) {
      double[] release = new double[keyNames.length];
      List<Revision> revisions = new ArrayList<>();
      for (int key = 0; key < release.length; key++) {
        if (step == 0 || random.nextDouble() < changedFraction) {
          current[key] = values.getAsDouble();
        }
        boolean isListed = step >= listingSteps[key];
        release[key] = isListed && step < delistingSteps[key] ? current[key] : Double.NaN;
        int bar = step - 1 - random.nextInt(maxAge);
        if (isListed && bar >= 0 && random.nextDouble() < revisedFraction) {
          revisions.add(new Revision(bar, key, reviseValue(steps.get(bar).release, key, values)));
        }
      }
      steps.add(new Step(release, revisions));
    }
    return steps;
  }

  /**
   * Small corrections move a value past few others. Integers stay integers, and a copy makes a tie.
   */
  private double reviseValue(double[] release, int key, DoubleSupplier values) {
    if (random.nextInt(40) == 0) {
      return choose(release);
    }
    double value = release[key];
    return Math.abs(value - Math.rint(value)) > 0 && random.nextInt(8) > 0
        ? value * random.nextDouble(0.99, 1.01)
        : values.getAsDouble();
  }

  private DoubleSupplier chooseDistribution(Node.Aggregate aggregate) {
    if (aggregate.operator().getName().equals("product")) {
      return addNulls(() -> choose(2, 1.5, 0.1, 0), choose(0.5, 0.99, 0.9995));
    }
    DoubleSupplier values =
        switch (aggregate.getResultType() == ValueType.STRING ? 0 : random.nextInt(8)) {
          case 0 -> () -> random.nextInt(STRINGS.size());
          case 1 -> () -> random.nextInt(-200, 200);
          case 2 -> () -> 1e9 + random.nextDouble();
          case 3 -> () -> random.nextInt(300) == 0 ? choose(EXTREME_VALUES) : random.nextDouble();
          default -> () -> random.nextDouble(-2, 3);
        };
    return addNulls(values, choose(0, 0, 0.001, 0.02, 0.6));
  }

  private DoubleSupplier addNulls(DoubleSupplier values, double nullFraction) {
    return () -> random.nextDouble() < nullFraction ? Double.NaN : values.getAsDouble();
  }

  private double choose(double... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** The bars in one order of slots. Not thread-safe. */
  final class Source implements TileSource {
    private final int[] keysBySlot;
    private final int[] slotsByKey = new int[keyNames.length];
    private final StringDictionary strings = new StringDictionary();
    private int keyCount;

    private Source(Comparator<Integer> keyOrder) {
      STRINGS.forEach(strings::intern);
      keysBySlot =
          IntStream.range(0, keyNames.length)
              .boxed()
              .sorted(keyOrder)
              .mapToInt(Integer::intValue)
              .toArray();
      for (int slot = 0; slot < keysBySlot.length; slot++) {
        slotsByKey[keysBySlot[slot]] = slot;
      }
    }

    void addKeysThrough(long step) {
      while (keyCount < keysBySlot.length && listingSteps[keysBySlot[keyCount]] <= step) {
        keyCount++;
      }
    }

    @Override
    public int getKeyCount() {
      return keyCount;
    }

    @Override
    public String getKey(int slot) {
      return keyNames[keysBySlot[slot]];
    }

    @Override
    public StringDictionary getStrings() {
      return strings;
    }

    @Override
    public void readBar(int aggregateIndex, long bar, double[] row) {
      List<Step> steps = stepsByAggregate.get(aggregateIndex);
      for (int slot = 0; slot < keyCount; slot++) {
        row[slot] = bar < 0 ? Double.NaN : steps.get((int) bar).release[keysBySlot[slot]];
      }
    }

    @Override
    public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
      if (step < 0) {
        return;
      }
      for (Revision revision : stepsByAggregate.get(aggregateIndex).get((int) step).revisions) {
        if (revision.bar >= minBar) {
          sink.accept(revision.bar, slotsByKey[revision.key], revision.value);
        }
      }
    }

    @Override
    public List<int[]> listKeyPartitions() {
      int count = 1 + keyNames.length % 3;
      return IntStream.range(0, count)
          .mapToObj(first ->
              IntStream.iterate(first, slot -> slot < keyCount, slot -> slot + count).toArray())
          .toList();
    }

    @Override
    public BitSet findStoredSlots(int aggregateIndex) {
      var slots = new BitSet();
      for (Step step : stepsByAggregate.get(aggregateIndex)) {
        step.revisions.forEach(revision -> slots.set(slotsByKey[revision.key]));
        IntStream.range(0, step.release.length)
            .filter(key -> !Double.isNaN(step.release[key]))
            .forEach(key -> slots.set(slotsByKey[key]));
      }
      return slots;
    }

    @Override
    public void readTiles(
        int aggregateIndex,
        long[] bars,
        long lastStep,
        int[] slots,
        double[][] tiles,
        TileRevisionSink sink) {
      List<Step> steps = stepsByAggregate.get(aggregateIndex);
      for (int position = 0; position < Lanes.padLength(slots.length); position++) {
        for (int index = 0; index < bars.length; index++) {
          tiles[position / Tiles.WIDTH][index * Tiles.WIDTH + position % Tiles.WIDTH] =
              bars[index] < 0 || position >= slots.length
                  ? Double.NaN
                  : steps.get((int) bars[index]).release[keysBySlot[slots[position]]];
        }
      }
      int[] positions = new int[keyNames.length];
      Arrays.fill(positions, -1);
      for (int position = 0; position < slots.length; position++) {
        positions[keysBySlot[slots[position]]] = position;
      }
      for (int step = 0; step <= lastStep; step++) {
        for (Revision revision : steps.get(step).revisions) {
          int position = positions[revision.key];
          if (position >= 0) {
            sink.accept(step, revision.bar, position, revision.value);
          }
        }
      }
    }

    @Override
    public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
      for (long bar = firstBar; bar <= step; bar++) {
        readBar(aggregateIndex, bar, rows[(int) (bar - firstBar)]);
        readRevisions(aggregateIndex, bar, firstBar, RevisionSink.overwriteRows(firstBar, rows));
      }
    }
  }
}
