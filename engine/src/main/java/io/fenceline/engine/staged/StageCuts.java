package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.GroupPairKernel;
import io.fenceline.flow.kernel.series.FallibleWindowKernel;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.WindowKernels;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Revisions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the per-key expressions that stages compute. The row graph reads them as columns. */
final class StageCuts {

  /**
   * A node that a stage computes.
   *
   * @param isReleased whether the row graph reads it at each step under a release, and not only at
   *     windows
   */
  record Cut(int nodeId, int retention, int history, boolean isReleased) {}

  private final Plan plan;

  /** The nodes whose whole cones have tile operators. */
  private final BitSet supportedIds = new BitSet();

  /** The nodes with a lookback in their cones that is worth a stage. */
  private final BitSet costlyIds = new BitSet();

  /** The nodes that read a statistic other than through a key's lookback, which needs no stage. */
  private final BitSet directReaderIds = new BitSet();

  private final BitSet statefulIds = new BitSet();

  private StageCuts(Plan plan) {
    this.plan = plan;
    for (int id = 0; id < plan.getNodes().size(); id++) {
      Node node = plan.getNodes().get(id);
      statefulIds.set(
          id,
          node instanceof Node.State
              || node instanceof Node.Prior
              || node.arguments().stream().anyMatch(statefulIds::get));
      if (node instanceof Node.CrossSection call) {
        supportedIds.set(id, !statefulIds.get(id) && isGroupStatistic(call));
        directReaderIds.set(id);
        continue;
      }
      supportedIds.set(
          id, isSupported(node) && node.arguments().stream().allMatch(supportedIds::get));
      boolean isLookback =
          node instanceof Node.TimeSeries call && !isShift(call) && !plan.getTyping(id).global();
      directReaderIds.set(
          id, !isLookback && node.arguments().stream().anyMatch(directReaderIds::get));
      // The row graph computes a released statistic only once, for all its readers.
      if (node instanceof Node.FirstRelease && directReaderIds.get(id)) {
        supportedIds.clear(id);
      }
      costlyIds.set(id, isLookback || node.arguments().stream().anyMatch(costlyIds::get));
    }
  }

  /** Returns the topmost such expressions that retain at most {@code maxRetention} bars. */
  static List<Cut> findCuts(Plan plan, int maxRetention) {
    return tracksUsedKeys(plan) ? List.of() : new StageCuts(plan).findTopCuts(maxRetention);
  }

  /** Such a plug-in fails only for the keys that have a value in some leaf of the row graph. */
  private static boolean tracksUsedKeys(Plan plan) {
    return IntStream.range(0, plan.getNodes().size())
        .anyMatch(id ->
            plan.getNodes().get(id) instanceof Node.TimeSeries call
                && !plan.getTyping(id).keyBound()
                && createKernel(call) instanceof FallibleWindowKernel);
  }

  static Kernel createKernel(Node.TimeSeries call) {
    return call.operator().createKernel(call.options(), Kernel.class);
  }

  static boolean isShift(Node.TimeSeries call) {
    Kernel kernel = createKernel(call);
    return kernel instanceof WindowKernels.Lag || kernel instanceof WindowKernels.Difference;
  }

  /** Tells whether a {@link StatisticTable} can hold the node. */
  private boolean isGroupStatistic(Node.CrossSection call) {
    return call.operator().createKernel(call.options(), Kernel.class)
            instanceof CrossSectionKernel.Statistic
        && call.by().stream()
            .allMatch(id ->
                supportedIds.get(id)
                    && plan.getTyping(id).keyBound()
                    && plan.getTyping(id).type() == ValueType.STRING);
  }

  private static boolean isSupported(Node node) {
    return switch (node) {
      case Node.Constant _, Node.Text _, Node.BarIndex _, Node.BarOfSession _, Node.BarDate _ ->
          true;
      case Node.Aggregate _, Node.Column _, Node.FirstRelease _, Node.AdjustmentFactor _ -> true;
      case Node.Elementwise call ->
          !(call.operator().createKernel(Options.NONE, Kernel.class) instanceof GroupPairKernel);
      case Node.TimeSeries call ->
          switch (createKernel(call)) {
            case ReductionKernel _, QuantileKernel _, WindowKernels.Rank _ -> true;
            default -> isShift(call);
          };
      default -> false;
    };
  }

  private List<Cut> findTopCuts(int maxRetention) {
    int count = plan.getNodes().size();
    int[] retentions = new int[count];
    int[] histories = new int[count];
    var atWindows = new BitSet();
    var atSteps = new BitSet();
    // With one bar in a window, the row graph evaluates all nodes at all steps.
    boolean hasOnlyWindows = plan.getSchedule().getMaxBarsPerWindow() == 1;
    plan.streamRootIds().forEach(hasOnlyWindows ? atSteps::set : atWindows::set);
    plan.getOutputs().forEach(output -> retentions[output.node()] = plan.getOutputRetention());
    System.arraycopy(retentions, 0, histories, 0, count);
    plan.getStateIds().forEach(atSteps::set);
    List<Cut> cuts = new ArrayList<>();
    for (int id = count - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (!atWindows.get(id) && !atSteps.get(id)) {
        continue;
      }
      if (atWindows.get(id) != atSteps.get(id) && canCut(id, retentions[id], maxRetention)) {
        cuts.add(new Cut(id, retentions[id], histories[id], atSteps.get(id)));
        continue;
      }
      boolean isRelease = node instanceof Node.Release;
      int history =
          node instanceof Node.State
              ? plan.getSchedule().getMaxBarsPerWindow() - 1
              : histories[id] + plan.getReach(id);
      for (int argument : node.arguments()) {
        histories[argument] = Math.max(histories[argument], history);
        retentions[argument] =
            Math.max(retentions[argument], isRelease ? 0 : retentions[id] + plan.getReach(id));
        atSteps.set(argument, atSteps.get(argument) || atSteps.get(id) || isRelease);
        atWindows.set(argument, atWindows.get(argument) || (atWindows.get(id) && !isRelease));
      }
    }
    return cuts;
  }

  /** A column has no value for the keys that a source lacks, and no strings. */
  private boolean canCut(int id, int retention, int maxRetention) {
    Typing typing = plan.getTyping(id);
    return supportedIds.get(id)
        && costlyIds.get(id)
        && !directReaderIds.get(id)
        && typing.type() == ValueType.NUMBER
        && typing.keyBound()
        && !typing.global()
        && retention <= maxRetention
        && (retention == 0 || plan.getRevisions(id) != Revisions.DENSE);
  }
}
