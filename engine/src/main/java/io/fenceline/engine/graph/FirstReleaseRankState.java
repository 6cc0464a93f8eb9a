package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.RankCodes;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.FirstReleaseRank;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FirstReleaseRank} that only panels read. It has no rows: a bar keeps only its ranks, and
 * its values are computed again.
 */
final class FirstReleaseRankState extends FirstReleaseState {
  /**
   * An element-wise node whose arguments are {@code constants}, or the previous result where they
   * are null.
   */
  private record Call(ElementwiseKernel kernel, List<@Nullable Double> constants) {}

  private final RankState ranks;
  private final List<Call> calls;

  /** By bar modulo their number. */
  private final RankCodes[] codesByBar;

  FirstReleaseRankState(NodeSpec spec, Plan plan, List<Integer> callIds, RankState ranks) {
    super(spec.withRetention(0));
    this.ranks = ranks;
    calls =
        callIds.stream()
            .map(id -> createCall(plan, (Node.Elementwise) plan.getNodes().get(id)))
            .toList();
    codesByBar = new RankCodes[spec.retention() + 1];
    Arrays.setAll(codesByBar, _ -> new RankCodes());
  }

  private static Call createCall(Plan plan, Node.Elementwise node) {
    return new Call(
        node.operator().createKernel(Options.NONE, ElementwiseKernel.class),
        node.arguments().stream()
            .<@Nullable Double>map(id ->
                plan.getNodes().get(id) instanceof Node.Constant constant ? constant.value() : null)
            .toList());
  }

  @Override
  void appendBar(long bar) {
    getCodes(bar).encodeRanks(ranks.getRow(bar), ranks.getNewestMemberCount());
  }

  private RankCodes getCodes(long bar) {
    return codesByBar[Math.floorMod(bar, codesByBar.length)];
  }

  @Override
  double[] readValues(long bar, Selection readerSelection) {
    // A panel reads whole rows.
    double[] values = selection.allocateRow();
    getCodes(bar).decodeRanks(values);
    return applyCalls(values);
  }

  @Override
  double[] readCells(CellList cells) {
    double[] values = selection.allocateRow();
    for (int index = 0; index < cells.getCount(); index++) {
      values[index] = getCodes(cells.getBar(index)).decodeRank(cells.getSlot(index));
    }
    return applyCalls(values);
  }

  private double[] applyCalls(double[] rankValues) {
    double[] values = rankValues;
    for (Call call : calls) {
      double[][] rows = new double[call.constants.size()][];
      for (int index = 0; index < rows.length; index++) {
        Double constant = call.constants.get(index);
        rows[index] = constant == null ? values : selection.getConstantRow(constant);
      }
      values = selection.allocateRow();
      call.kernel.apply(rows, values, selection.getCount());
    }
    return values;
  }
}
