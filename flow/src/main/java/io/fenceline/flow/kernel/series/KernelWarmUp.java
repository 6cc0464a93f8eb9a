package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Decimals;
import io.fenceline.flow.kernel.ExactSum;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.LogarithmKernel;
import io.fenceline.flow.kernel.LogicKernels;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.NativeRows;
import io.fenceline.flow.kernel.PresenceBits;
import io.fenceline.flow.kernel.Quantile;
import io.fenceline.flow.kernel.RankCodes;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.panel.BarMoments;
import io.fenceline.flow.kernel.panel.BarSummarizer;
import io.fenceline.flow.operator.Scope;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Makes the JIT compile the vector kernels before a task needs them. Until then they are a hundred
 * times slower, and again after each branch that is taken for the first time. So this takes every
 * branch, on short rows. journal/vector-kernels.md has the measurements.
 */
public final class KernelWarmUp {
  /** Exceeds the optimizing compiler's thresholds, with the loops in each call. */
  private static final int ROUND_COUNT = 2_500;

  private static final int WIDTH = 2 * Lanes.MAX_COUNT;
  private static final int MAX_COMPONENT_COUNT = new Moments(3).getComponentCount();

  private static final int[] LEVELS = {0, 3, 3, 0, 0, 0, 0, 0, 0, 0, 0};

  private static final int[] INDEXES = {0, 1};
  private static final long[] WORDS = {-3, 0};
  private static final int[] LAYOUTS = {0xff, 8 << 8 | 0x7e};

  private KernelWarmUp() {}

  public static void runKernels() {
    IntConsumer kernels = prepareKernels();
    for (int round = 0; round < ROUND_COUNT; round++) {
      kernels.accept(round);
    }
  }

  /** Returns what runs each kernel for one round. Once compiled, it allocates no vector. */
  static IntConsumer prepareKernels() {
    double[] row =
        IntStream.range(0, WIDTH)
            .mapToDouble(index -> index % 5 == 0 ? Double.NaN : index)
            .toArray();
    double[] descending =
        IntStream.range(0, WIDTH).mapToDouble(index -> -Math.min(index, WIDTH - 2)).toArray();
    double[][] arguments = {row, row, row};
    double[][] state = new double[MAX_COMPONENT_COUNT][WIDTH];

    Parts simpleParts = createParts(1, row);
    List<Parts> momentParts = List.of(simpleParts, createParts(2, row), createParts(3, row));
    List<ReductionKernel> kernels =
        List.of(
            new ForwardFillKernel(),
            new ExponentialDecayKernel(1),
            new LinearDecayKernel(1),
            new ShapeKernel(true, true),
            new ExtremeAgeKernel(1));
    List<SimpleReduction> simpleKernels = List.of(SimpleReduction.values());
    MomentKernel moments = MomentKernel.forStatistic(MomentStatistic.VARIANCE);
    List<TileParts> tileParts = new ArrayList<>();
    kernels.forEach(kernel -> tileParts.add(createTileParts(1, kernel, true, row)));
    simpleKernels.forEach(kernel -> tileParts.add(createTileParts(1, kernel, true, row)));
    IntStream.rangeClosed(1, 3)
        .forEach(count -> tileParts.add(createTileParts(count, moments, true, row)));
    tileParts.add(createTileParts(2, moments, false, row));
    var presence = new PresenceBits();
    int[] codes = new int[WIDTH];
    MemorySegment memory = Arena.ofAuto().allocate(4L * WIDTH * Double.BYTES);
    double[] compressedValues = new double[4 * WIDTH + NativeRows.SPARE_COUNT];
    int[] compressedCodes = new int[compressedValues.length];
    var barMoments = new BarMoments(arguments.length);
    var summarizer = new BarSummarizer(arguments.length);
    var network = new SortingNetwork(11);
    long[][] ordinals = new long[11][WIDTH];
    var bands = new BandedSamples(new Quantile(0.5), arguments, 2);
    bands.setWidth(WIDTH);
    var sorted = new SortedSamples(new Quantile(0.5), arguments);
    sorted.setWidth(WIDTH);
    List<MomentStatistic> statistics = List.of(MomentStatistic.values());
    var lookback = new Lookback(2, 1, 0, Scope.ALL);
    Workspace workspace = Workspace.createScalar();
    var exactSum = new ExactSum();
    var logarithm = new LogarithmKernel();
    var rankCodes = new RankCodes();
    var single = new Moments(1);
    double[][] variables = {descending, descending};
    var regression =
        new Regression(
            new Regression.Model(true, 0, true),
            new Moments(2),
            Moments.createState(new Moments(2).summarizeSample(variables, WIDTH)),
            workspace);
    double[][] tails = {
      new double[WIDTH - 3], new double[WIDTH - 2], new double[WIDTH - 1], new double[WIDTH]
    };
    return round -> {
      boolean skipsNulls = round % 4 < 2;
      SimpleReduction simple = simpleKernels.get(round % simpleKernels.size());
      simple.mergeParts(simpleParts, skipsNulls, state, 0, WIDTH);

      network.sortColumns(ordinals);
      SortedSamples.shiftRows(ordinals, 0, 8, ordinals[9], ordinals[10]);
      WindowKernels.Rank.addComparisons(row, state, 8, state[8], state[9], WIDTH);
      runTileKernels(row, state, round % 2);
      for (TileParts parts : tileParts) {
        parts.queueMerge(round % 2, LEVELS.length, 0);
        parts.queueMerge(0, LEVELS.length - 8 * (round % 2), 0);
        parts.runMerges();
      }
      Rows.fillValues(state[0], 0.1);
      exactSum.setValues(state[0], WIDTH);
      MomentStatistic statistic = statistics.get(round % statistics.size());
      lookback.applyMinCount(
          statistic.computeValues(state, workspace, round % 5 > 0),
          row,
          state[0],
          Lanes.MAX_COUNT - round % 2);
      Rows.divideRows(row, row, state[0], WIDTH - round % 2);
      single.summarizeSample(variables, 2 + round % (WIDTH - 2));
      regression.predictFromFirstSample(variables, state[0], WIDTH - round % 2);
      if (Lanes.IS_WIDE) {
        int length = 4 * WIDTH - round % 2;
        NativeRows.compressDoubles(memory, 0, length, WORDS, compressedValues);
        NativeRows.compressInts(memory, 0, length, WORDS, compressedCodes);
      }
      rankCodes.encodeRanks(row, WIDTH);
      rankCodes.decodeRanks(state[0]);
      TopKernel.findBoundary(row, state[0], round % 2);
      kernels.forEach(kernel -> kernel.mergeParts(simpleParts, skipsNulls, state, 0, WIDTH));
      momentParts.forEach(parts -> moments.mergeParts(parts, skipsNulls, state, 0, WIDTH));
      for (int count = WIDTH - 3; count <= WIDTH; count++) {
        SimpleReduction.nullifyEmptySums(state[1], WIDTH);
        Rows.canonicalizeValues(tails[WIDTH - count]);
        barMoments.summarizeRows(arguments, new int[] {1}, summarizer);
        logarithm.apply(arguments, state[0], count);
        LogicKernels.selectBranch(arguments, state[0], count);
        LogicKernels.coalesce(arguments, state[0], count);
        Rows.fillValues(state[0], 0, count, 0);
        Rows.findNonDescending(round % 2 == 0 ? row : descending, count % 2, count);
        Rows.findNonDescending(descending, WIDTH - 4, WIDTH);
        Rows.findAscending(round % 2 == 0 ? row : descending, count % 2, count);
        Rows.findAscending(row, WIDTH - 4, WIDTH);
        ForwardFillKernel.foldBar(row, 1, 0, state[0], state[1], state[2]);
        Rows.findValue(row, count % 2, count);
        Decimals.encodeValues(row, 1 + round % 2 / 4.0, codes, count);
        Decimals.decodeValues(codes, 100, state[0], 0, count);
        sorted.replaceValues(row, row);
        bands.countOutsideBands(row, row, 0, WIDTH);
        presence.findValues(arguments);
        presence.compressRow(row, state[0]);
        presence.expandRow(state[0], state[1]);
      }
    };
  }

  private static void runTileKernels(double[] tile, double[][] scratch, int index) {

    Tiles.expandVectors(tile, WORDS, LAYOUTS, scratch, index);
    Tiles.fillLanes(scratch[0], index, tile, 1, 0);
    Tiles.reviseLanes(scratch[0], tile, 1, INDEXES, tile, index, 2, scratch[1], 0);
    Tiles.broadcastValues(tile, INDEXES, index, 2, scratch[0]);
    Tiles.copyVector(tile, index, scratch[0], 0);
    Tiles.replaceVector(tile, index, scratch[0], index);
    ForwardFillKernel.fillVectors(tile, index, 2, INDEXES, scratch[0], scratch[1]);
    WindowKernels.Rank.compareVectors(tile, index, INDEXES, 0, 2, scratch, 0);
    Rows.fillValues(scratch[0], index, WIDTH, Double.NaN);
    Rows.findNumber(scratch[0], index, WIDTH);
    Rows.findNumber(tile, 0, WIDTH);
  }

  private static TileParts createTileParts(
      int argumentCount, ReductionKernel kernel, boolean skipsNulls, double[] tile) {
    var list = new TilePartList();
    Arrays.stream(LEVELS).forEach(level -> list.addPart(1, level));
    var parts = new TileParts(list, argumentCount, kernel, skipsNulls);
    parts.setRows(new double[][] {tile, tile, tile, tile}, new double[MAX_COMPONENT_COUNT][WIDTH]);
    return parts;
  }

  private static Parts createParts(int argumentCount, double[] row) {
    var parts = new RowParts(argumentCount, MAX_COMPONENT_COUNT);
    for (int level : LEVELS) {
      int part = parts.addPart(level);
      for (int index = 0; index < MAX_COMPONENT_COUNT; index++) {
        parts.setRow(part, index, row);
      }
    }
    return parts;
  }
}
