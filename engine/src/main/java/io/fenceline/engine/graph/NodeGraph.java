package io.fenceline.engine.graph;

import static java.util.Objects.requireNonNull;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.GroupPairKernel;
import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.StringCoder;
import io.fenceline.flow.kernel.StringKernel;
import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.TimeSeriesKernel;
import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.model.PredictionKernel;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.plan.BarDemand;
import io.fenceline.flow.plan.FirstReleaseRank;
import io.fenceline.flow.plan.FirstReleaseSeparation;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Retentions;
import io.fenceline.flow.plan.RowStorage;
import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of all nodes of a plan, which move together from window to window. Not thread-safe.
 */
public final class NodeGraph {
  private final Plan original;
  private final GraphContext context;
  private final List<NodeState> states = new ArrayList<>();

  /** The states that are also evaluated at the steps between windows. */
  private final List<NodeState> stepStates = new ArrayList<>();

  /** By the plan's node id, the state that a window reads. */
  private final NodeState[] windowStates;

  private final int releaseHistory;

  private final List<GroupPairKernel> pairKernels = new ArrayList<>();
  private final int lookbackBars;

  private long lastStep = Long.MIN_VALUE;

  /** Creates the graph of a plan without states. */
  public NodeGraph(Plan plan, BarSource source) {
    this(plan, source, null);
  }

  /** The keys of {@code checkpoint} must be the first slots of {@code source}. */
  public NodeGraph(Plan original, BarSource source, @Nullable Checkpoint checkpoint) {
    this(original, source, checkpoint, null);
  }

  /** Creates the graph of a column whose output, a statistic, goes only to {@code sink}. */
  public static NodeGraph createReporting(Plan plan, BarSource source, GroupSink sink) {
    return new NodeGraph(plan, source, null, sink);
  }

  private NodeGraph(
      Plan original, BarSource source, @Nullable Checkpoint checkpoint, @Nullable GroupSink sink) {
    this.original = original;
    var separation = FirstReleaseSeparation.of(original);
    Plan plan = separation.plan();
    releaseHistory = findReleaseHistory(plan);
    lookbackBars = plan.getLookbackBars();
    context = new GraphContext(plan.getSchedule(), source);
    windowStates = new NodeState[original.getNodes().size()];
    int[] sourceIndexes = indexLeaves(original);
    int[] retentions = Retentions.computeRetentions(plan);
    RowStorage[] storage = RowStorage.chooseStorage(plan);
    BitSet periodicIds = BarDemand.findPeriodicNodes(plan);
    BitSet windowBarNumbers =
        periodicIds.isEmpty() ? null : BarDemand.findWindowBarNumbers(plan.getSchedule());
    for (Node node : plan.getNodes()) {
      int id = states.size();
      var spec =
          new NodeSpec(
              context,
              node,
              node.arguments().stream().map(states::get).toList(),
              plan.getTyping(id).global(),
              plan.getHistory(id),
              retentions[id],
              plan.getReach(id),
              periodicIds.get(id) && retentions[id] > 0 ? windowBarNumbers : null);
      int originalId = separation.originalIds()[id];
      states.add(
          switch (node) {
            case Node.State state ->
                new CarriedState(
                    spec,
                    requireNonNull(checkpoint).findLastBar(plan),
                    checkpoint.rows().get(state.index()));
            case Node.FirstRelease _ when storage[id] == RowStorage.RANKED -> {
              FirstReleaseRank rank = FirstReleaseRank.find(plan, id).orElseThrow();
              yield new FirstReleaseRankState(
                  spec, plan, rank.callIds(), (RankState) states.get(rank.rankId()));
            }
            case Node.CrossSection call
                when sink != null && id == plan.getOutputs().getFirst().node() ->
                new ReportedStatisticState(spec, call, sink);
            case Node.Prior(int index) ->
                new PriorState(spec, () -> states.get(plan.getStateIds().get(index)));
            default ->
                createState(
                    plan,
                    node,
                    spec,
                    storage[id],
                    sourceIndexes[originalId],
                    plan.getTyping(id).keyBound());
          });
      windowStates[originalId] = states.getLast();
      if (separation.stepIds().get(id)) {
        stepStates.add(states.getLast());
      }
    }
  }

  /** Returns the number of steps before a window's own whose values a release keeps. */
  public static int findReleaseHistory(Plan plan) {
    int history = plan.hasStates() ? plan.getSchedule().getMaxBarsPerWindow() - 1 : 0;
    for (int id = 0; id < plan.getNodes().size(); id++) {
      if (plan.getNodes().get(id) instanceof Node.FirstRelease) {
        history = Math.max(history, plan.getHistory(id));
      }
    }
    return history;
  }

  /** Returns, by node id, the index by which a {@link BarSource} knows an aggregate or a column. */
  public static int[] indexLeaves(Plan plan) {
    int[] indexes = new int[plan.getNodes().size()];
    int count = 0;
    for (int id = 0; id < indexes.length; id++) {
      indexes[id] = plan.getNodes().get(id) instanceof Node.Aggregate ? count++ : -1;
    }
    for (int id : plan.listColumnIds()) {
      indexes[id] = count++;
    }
    return indexes;
  }

  private NodeState createState(
      Plan plan,
      Node node,
      NodeSpec spec,
      RowStorage storage,
      int sourceIndex,
      boolean isKeyBound) {
    return switch (node) {
      case Node.Constant constant -> new ConstantState(spec, constant.value());
      case Node.Text text -> new ScalarState(spec, _ -> context.source.internString(text.value()));
      case Node.BarIndex _ -> new ScalarState(spec, bar -> (double) bar);
      case Node.BarOfSession _ -> new ScalarState(spec, context.schedule::getBarOfSession);
      case Node.BarDate date ->
          new ScalarState(spec, bar -> date.field().computeValue(context.schedule, bar));
      case Node.AtKey atKey -> ScalarState.createAtKey(spec, atKey.key());
      case Node.Key _ -> new KeyState(spec);
      case Node.Lookup _ -> new LookupState(spec);
      case Node.TableCall call -> new TableState(spec, call);
      case Node.StringCall call ->
          new ElementwiseState(
              spec,
              call.operator()
                  .createKernel(call.options(), StringKernel.class)
                  .bindStrings(
                      new StringCoder(
                          text -> (int) context.source.internString(text),
                          context.source::getString)));
      case Node.Aggregate _, Node.Column _ -> new AggregateState(spec, sourceIndex);
      case Node.Elementwise call -> {
        ElementwiseKernel kernel =
            call.operator().createKernel(Options.NONE, ElementwiseKernel.class);
        if (kernel instanceof GroupPairKernel pairKernel) {
          pairKernels.add(pairKernel);
        }
        yield storage == RowStorage.INLINED
            ? new InlinedState(spec, kernel)
            : new ElementwiseState(spec, kernel);
      }
      case Node.Predict call ->
          new ElementwiseState(
              spec,
              new PredictionKernel(
                  context.source::getString, call.scorers(), call.features().size()));
      case Node.TimeSeries call when storage == RowStorage.SHIFTED ->
          new LagState(spec, call.options().getInt("n"), call.options().getScope());
      case Node.TimeSeries call -> createTimeSeriesState(call, spec, isKeyBound);
      case Node.Panel call ->
          new PanelState(
              spec,
              call.operator().createKernel(call.options(), PanelKernel.class),
              call.options(),
              RowStorage.findCopiedArguments(plan, call));
      case Node.CrossSection call -> createCrossSectionState(call, spec);
      case Node.FirstRelease _ -> new FirstReleaseState(spec);
      case Node.AdjustmentFactor _ -> new AdjustmentFactorState(spec);
      case Node.State _, Node.Prior _ ->
          throw new IllegalArgumentException("A state needs a checkpoint");
    };
  }

  private static NodeState createTimeSeriesState(
      Node.TimeSeries call, NodeSpec spec, boolean isKeyBound) {
    Lookback lookback = Lookback.of(call.options());
    return switch (call.operator().createKernel(call.options(), TimeSeriesKernel.class)) {
      case ForwardFillKernel _ when lookback.scope() != Scope.TIME_OF_DAY && !spec.isGlobal() ->
          new ForwardFillState(spec, lookback);
      case ReductionKernel kernel when RunningExtremeState.isApplicable(spec, kernel, lookback) ->
          new RunningExtremeState(spec, kernel, lookback);
      case ReductionKernel kernel -> new ReductionState(spec, kernel, lookback);
      case QuantileKernel kernel -> new QuantileState(spec, kernel, lookback);
      case WindowKernel kernel -> new WindowState(spec, kernel, lookback.scope(), isKeyBound);
    };
  }

  private static NodeState createCrossSectionState(Node.CrossSection call, NodeSpec spec) {
    return switch (call.operator().createKernel(call.options(), Kernel.class)) {
      case RankKernel kernel -> new RankState(spec, call, kernel);
      case TopKernel kernel -> new TopState(spec, call, kernel);
      case PortfolioKernel kernel -> new PortfolioState(spec, kernel);
      case Kernel kernel -> new CrossSectionState(spec, call, (CrossSectionKernel) kernel);
    };
  }

  public Plan getPlan() {
    return original;
  }

  /** Moves to the window whose last bar is {@code windowBar}, which must be later than the last. */
  public void advanceTo(long windowBar) {
    if (windowBar <= lastStep) {
      throw new IllegalArgumentException(
          "windowBar=%s is not after lastStep=%s".formatted(windowBar, lastStep));
    }
    if (context.updateKeys()) {
      states.forEach(NodeState::widenRows);
    }
    for (long step = Math.max(lastStep + 1, windowBar - releaseHistory);
        step <= windowBar;
        step++) {
      runStep(step == windowBar ? states : stepStates, step, windowBar);
    }
    context.usedSlots.checkDeferredFailure();
    lastStep = windowBar;
    for (GroupPairKernel kernel : pairKernels) {
      kernel.expireCodes(windowBar, lookbackBars);
    }
  }

  /**
   * Each new bar passes through all nodes, so that a row is read while it is still in the cache.
   */
  private void runStep(List<NodeState> states, long step, long windowBar) {
    context.source.startStep(step, windowBar);
    long firstNewBar = step;
    for (NodeState state : states) {
      state.startStep(step, windowBar);
      firstNewBar = Math.min(firstNewBar, state.getFirstNewBar());
    }
    for (long bar = firstNewBar; bar <= step; bar++) {
      for (NodeState state : states) {
        state.appendBarIfNew(bar);
      }
      context.clearSharedSlopes();
    }
  }

  /** Returns a node's value for each slot at the current window. The row is reused later. */
  public double[] getRow(int nodeId) {
    return windowStates[nodeId].getRow(lastStep);
  }

  /** Returns a node's row of a retained bar, as it is at the current window. */
  public double[] getRow(int nodeId, long bar) {
    return windowStates[nodeId].getRow(bar);
  }

  /** Reports each cell of a node that the last step changed, and possibly others. */
  public void readChanges(int nodeId, BarSource.RevisionSink sink) {
    NodeState state = windowStates[nodeId];
    state.changes.forEachBar((slots, bar) -> {
      double[] row = state.getRow(bar);
      for (int index = 0; index < slots.getCount(); index++) {
        sink.accept(bar, slots.getSlot(index), row[slots.getSlot(index)]);
      }
    });
  }

  /** Returns the number of slots in a row, of which at least one has no key. */
  public int getWidth() {
    return context.keys.getWidth();
  }

  /** Returns the slots of all keys, in key order. */
  public int[] getSortedSlots() {
    return context.keys.getSortedSlots();
  }

  /** Lets other graphs reuse the rows. This one cannot advance afterwards. */
  public void releaseRows() {
    lastStep = Long.MAX_VALUE;
    context.releaseRows();
  }
}
