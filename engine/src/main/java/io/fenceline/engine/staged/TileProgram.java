package io.fenceline.engine.staged;

import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.staged.StageDemands.Demand;
import io.fenceline.engine.staged.StageDemands.Root;
import io.fenceline.flow.kernel.Tiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Takes one tile after another through all operators of a stage, each over all its bars. A series
 * is reused as soon as its last reader has run, so that few are in the cache. Not thread-safe.
 */
final class TileProgram {
  /** An operator, with its distinct inputs that vary and the number of its readers. */
  private record Instruction(TileOperator operator, TileOperator[] inputs, int readerCount) {}

  private final TileBuffers buffers;
  private final TileBuffers segmentBuffers = new TileBuffers();
  private final List<Instruction> instructions = new ArrayList<>();
  private final List<LeafOperator> leaves = new ArrayList<>();
  private final List<SegmentedOperator> segmented = new ArrayList<>();
  private final List<TileProgram> segments = new ArrayList<>();
  private final List<TileWriter> writers = new ArrayList<>();
  private final int maxBarCount;

  /** {@code writerFactory} creates the writer of a root from the operator that has its bars. */
  TileProgram(
      StageDemands demands,
      TileSource source,
      TileBuffers buffers,
      BiFunction<Root, TileOperator, TileWriter> writerFactory) {
    this.buffers = buffers;
    var builder = new OperatorBuilder(demands, source);
    for (Root root : demands.roots) {
      writers.add(writerFactory.apply(root, builder.alignOperator(root.demand(), root.axis())));
    }
    List<TileOperator> operators = new ArrayList<>(builder.operators);
    // Each writer follows its input at once, which frees that series.
    writers.forEach(writer -> operators.add(operators.indexOf(writer.inputs[0]) + 1, writer));
    maxBarCount = operators.stream().mapToInt(each -> each.layout.getBarCount()).max().orElse(0);
    addInstructions(operators);
    for (StageDemands segment : demands.segments) {
      segments.add(
          new TileProgram(
              segment,
              source,
              segmentBuffers,
              (root, input) -> {
                Demand joined = demands.getDemand(root.demand());
                return ((SegmentedOperator) builder.getOperator(joined)).createWriter(input);
              }));
    }
  }

  private void addInstructions(List<TileOperator> operators) {
    Map<TileOperator, Integer> readerCounts = new HashMap<>();
    for (TileOperator operator : operators) {
      listVaryingInputs(operator).forEach(input -> readerCounts.merge(input, 1, Integer::sum));
    }
    for (TileOperator operator : operators) {
      if (operator.isInvariant) {
        computeInvariant(operator);
        continue;
      }
      if (operator instanceof LeafOperator leaf) {
        leaves.add(leaf);
      } else if (operator instanceof SegmentedOperator joiner) {
        segmented.add(joiner);
      }
      instructions.add(
          new Instruction(
              operator,
              listVaryingInputs(operator).toArray(TileOperator[]::new),
              readerCounts.getOrDefault(operator, 0)));
    }
  }

  private static List<TileOperator> listVaryingInputs(TileOperator operator) {
    return Arrays.stream(operator.inputs).distinct().filter(input -> !input.isInvariant).toList();
  }

  private void computeInvariant(TileOperator operator) {
    operator.output.values = buffers.acquireTile(operator.layout.getBarCount() + 1);
    operator.output.readerCount = Integer.MAX_VALUE;
    if (operator instanceof LeafOperator leaf) {
      leaf.loadGroup(new int[] {0}, new double[][] {operator.output.values});
    }
    operator.computeTile(buffers);
    operator.output.extractScalars();
  }

  /**
   * Computes the keys {@code slots}, which are the tiles from {@code firstTile} on, and runs {@code
   * onProgress} every few milliseconds.
   */
  void computeGroup(int[] slots, int firstTile, Runnable onProgress) {
    int tileCount = Math.ceilDiv(slots.length, Tiles.WIDTH);
    segmented.forEach(joiner -> joiner.startGroup(tileCount, buffers));
    segments.forEach(segment -> segment.computeGroup(slots, 0, onProgress));
    for (int index = 0; index < leaves.size(); index++) {
      LeafOperator leaf = leaves.get(index);
      onProgress.run();
      leaf.loadGroup(slots, buffers.getLeafTiles(index, tileCount, leaf.layout.getBarCount() + 1));
    }
    writers.forEach(writer -> writer.moveToTile(firstTile));
    for (int tile = 0; tile < tileCount; tile++) {
      if (tile % 8 == 0) {
        onProgress.run();
      }
      instructions.forEach(this::runInstruction);
    }
  }

  private void runInstruction(Instruction instruction) {
    TileOperator operator = instruction.operator;
    if (hasPooledSeries(operator)) {
      operator.output = buffers.acquireSeries(maxBarCount + 1);
    }
    operator.output.revisionCount = 0;
    operator.output.readerCount = instruction.readerCount;
    operator.computeTile(buffers);
    for (TileOperator input : instruction.inputs) {
      if (--input.output.readerCount == 0 && hasPooledSeries(input)) {
        buffers.releaseSeries(input.output);
      }
    }
  }

  private static boolean hasPooledSeries(TileOperator operator) {
    return operator.inputs.length > 0 && !(operator instanceof TileWriter);
  }

  void releaseTiles() {
    buffers.releaseTiles();
    segmentBuffers.releaseTiles();
  }
}
