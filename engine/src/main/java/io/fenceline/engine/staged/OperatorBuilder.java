package io.fenceline.engine.staged;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.graph.Sessions;
import io.fenceline.engine.staged.StageDemands.Demand;
import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.Parts;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.WindowKernels;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Creates the operators of a stage for one thread. Not thread-safe. */
final class OperatorBuilder {
  /** Computing up to this many times the needed bars costs less than copying an argument. */
  private static final double MAX_AXIS_EXCESS = 1.25;

  private record AxisKey(Demand demand, BarAxis axis) {}

  private record TreeKey(BarAxis axis, BarAxis inputAxis, Lookback lookback, int maxFitAge) {}

  /** The operators, each after its inputs. */
  final List<TileOperator> operators = new ArrayList<>();

  private final Plan plan;
  private final Schedule schedule;
  private final Sessions sessions;
  private final TileSource source;
  private final int[] sourceIndexes;

  /** A scalar or a lag has no entry, since it is computed on the axis of each reader. */
  private final Map<Demand, TileOperator> operatorsByDemand = new HashMap<>();

  private final Map<AxisKey, TileOperator> operatorsByAxis = new HashMap<>();
  private final Map<TreeKey, MergeTree> trees = new HashMap<>();

  OperatorBuilder(StageDemands demands, TileSource source) {
    plan = demands.plan;
    schedule = plan.getSchedule();
    sessions = new Sessions(schedule);
    this.source = source;
    sourceIndexes = NodeGraph.indexLeaves(plan);
    for (Demand demand : demands.listDemands()) {
      Node node = plan.getNodes().get(demand.nodeId);
      if (demand.isSegmented) {
        operatorsByDemand.put(
            demand, addOperator(new SegmentedOperator(demand.createLayout(demand.getAxis()))));
      } else if (isLag(node)) {
        // Its argument can be a scalar or a lag too, and a chain of those must not recurse.
        getOperator(demand.arguments.getFirst());
      } else if (findScalar(node) == null) {
        operatorsByDemand.put(demand, addOperator(createOperator(demand, node)));
      }
    }
  }

  /** Returns an operator that has the node's values on {@code axis}, where they are demanded. */
  TileOperator alignOperator(Demand demand, BarAxis axis) {
    TileOperator operator = operatorsByDemand.get(demand);
    if (operator == null || !operator.layout.axis().equals(axis)) {
      var key = new AxisKey(demand, axis);
      operator = operatorsByAxis.get(key);
      if (operator == null) {
        operator = addOperator(createOnAxis(demand, axis));
        operatorsByAxis.put(key, operator);
      }
    }
    return operator;
  }

  TileOperator getOperator(Demand demand) {
    TileOperator operator = operatorsByDemand.get(demand);
    return operator == null ? alignOperator(demand, demand.getAxis()) : operator;
  }

  private TileOperator addOperator(TileOperator operator) {
    operators.add(operator);
    return operator;
  }

  private static boolean isLag(Node node) {
    return node instanceof Node.TimeSeries call
        && StageCuts.createKernel(call) instanceof WindowKernels.Lag;
  }

  private @Nullable LongToDoubleFunction findScalar(Node node) {
    return switch (node) {
      case Node.Constant constant -> _ -> constant.value();
      case Node.Text text -> {
        double code = internText(text);
        yield _ -> code;
      }
      case Node.BarIndex _ -> bar -> (double) bar;
      case Node.BarOfSession _ -> sessions::getBarOfSession;
      case Node.BarDate date -> bar -> date.field().computeValue(schedule, bar);
      default -> null;
    };
  }

  private double internText(Node.Text text) {
    synchronized (source.getStrings()) {
      return source.internString(text.value());
    }
  }

  private TileOperator createOnAxis(Demand demand, BarAxis axis) {
    Node node = plan.getNodes().get(demand.nodeId);
    LongToDoubleFunction scalar = findScalar(node);
    if (scalar != null) {
      return new ScalarOperator(demand.createLayout(axis), scalar);
    }
    if (node instanceof Node.TimeSeries call && isLag(call) && !demand.isSegmented) {
      return createShift(
          demand.createLayout(axis), demand.arguments.getFirst(), call.options().getInt("n"), call);
    }
    return new GatherOperator(
        demand.createLayout(axis), requireNonNull(operatorsByDemand.get(demand)), axis.bars);
  }

  private TileOperator createShift(
      SeriesLayout layout, Demand argument, int age, Node.TimeSeries call) {
    return new GatherOperator(
        layout, getOperator(argument), StageDemands.shiftBars(sessions, layout.axis(), age, call));
  }

  /** Returns the axis of an argument if that has few more bars than are needed. */
  private BarAxis chooseInputAxis(Demand demand) {
    BarAxis needed = demand.getInputAxis();
    return demand.arguments.stream()
        .filter(operatorsByDemand::containsKey)
        .map(argument -> getOperator(argument).layout.axis())
        .filter(axis -> axis.getCount() <= MAX_AXIS_EXCESS * needed.getCount())
        .min(Comparator.comparingInt(BarAxis::getCount))
        .orElse(needed);
  }

  private TileOperator[] alignArguments(Demand demand, BarAxis axis) {
    return demand.arguments.stream()
        .map(argument -> alignOperator(argument, axis))
        .toArray(TileOperator[]::new);
  }

  private TileOperator createOperator(Demand demand, Node node) {
    SeriesLayout layout = demand.createLayout(demand.getAxis());
    if (node.arguments().isEmpty()) {
      return new LeafOperator(
          layout, source, sourceIndexes[demand.nodeId], plan.getTyping(demand.nodeId).global());
    }
    if (demand.table != null) {
      return new StatisticOperator(
          layout,
          demand.table,
          demand.arguments.isEmpty()
              ? addOperator(new ScalarOperator(layout, _ -> 0))
              : alignOperator(demand.arguments.getFirst(), layout.axis()));
    }
    if (node instanceof Node.FirstRelease) {
      return new GatherOperator(
          new SeriesLayout(layout.axis(), layout.clock(), 0),
          getOperator(demand.arguments.getFirst()),
          layout.axis().bars);
    }
    BarAxis axis = chooseInputAxis(demand);
    TileOperator[] inputs = alignArguments(demand, axis);
    SeriesLayout inputLayout = demand.createLayout(axis);
    return switch (node) {
      case Node.AdjustmentFactor _ -> new AdjustmentOperator(inputLayout, inputs[0]);
      case Node.Elementwise call ->
          new ElementwiseOperator(
              inputLayout,
              call.operator().createKernel(Options.NONE, ElementwiseKernel.class),
              inputs);
      case Node.TimeSeries call when StageCuts.isShift(call) ->
          new ElementwiseOperator(
              inputLayout,
              ArithmeticKernels::subtract,
              inputs[0],
              addOperator(
                  createShift(
                      inputLayout, demand.arguments.getFirst(), call.options().getInt("n"), call)));
      case Node.TimeSeries call -> createLookback(demand, call, inputs);
      default -> throw new IllegalArgumentException("A stage cannot compute node=" + node);
    };
  }

  private TileOperator createLookback(
      Demand demand, Node.TimeSeries call, TileOperator[] arguments) {
    Lookback lookback = Lookback.of(call.options());
    boolean isForecast = call.options().contains("horizon");
    var spec =
        new LookbackOperator.Spec(
            demand.createLayout(demand.getAxis()),
            listObservedInputs(demand, call, arguments, isForecast),
            lookback,
            demand.getObservations(),
            demand.isPeriodic ? sessions : null);
    return switch (StageCuts.createKernel(call)) {
      case ForwardFillKernel _ when !call.isByTimeOfDay() ->
          new ForwardFillOperator(
              spec,
              Arrays.stream(arguments[0].layout.axis().bars)
                  .map(bar -> sessions.findFirstBarInScope(bar, lookback))
                  .toArray());
      case ReductionKernel kernel ->
          new ReductionOperator(spec, openTree(spec, call), kernel, arguments.length, isForecast);
      case QuantileKernel kernel -> new QuantileOperator(spec, kernel);
      case WindowKernels.Rank kernel -> new RankOperator(spec, kernel);
      default -> throw new IllegalArgumentException("A stage cannot compute node=" + call);
    };
  }

  private MergeTree openTree(LookbackOperator.Spec spec, Node.TimeSeries call) {
    Lookback lookback = spec.lookback();
    BarAxis inputAxis = spec.inputs()[0].layout.axis();
    return trees.computeIfAbsent(
        new TreeKey(
            spec.layout().axis(), inputAxis, lookback, call.options().getMaxFitAge(schedule)),
        _ -> new MergeTree(lookback, spec.observations(), inputAxis));
  }

  /** Returns the inputs of a {@link ReductionOperator}, which for most calls are the arguments. */
  private TileOperator[] listObservedInputs(
      Demand demand, Node.TimeSeries call, TileOperator[] arguments, boolean isForecast) {
    var layout =
        new SeriesLayout(
            arguments[0].layout.axis(),
            demand.getClock(),
            demand.retention + plan.getReach(demand.nodeId));
    int horizon = Lookback.of(call.options()).horizon();
    List<TileOperator> inputs = new ArrayList<>(List.of(arguments));
    for (int index = 1; index < arguments.length && horizon > 0; index++) {
      inputs.set(
          index, addOperator(createShift(layout, demand.arguments.get(index), horizon, call)));
    }
    if (arguments.length > 2) {
      inputs.add(
          addOperator(
              new ElementwiseOperator(
                  layout, Parts::findNulls, inputs.toArray(TileOperator[]::new))));
    }
    if (isForecast) {
      inputs.addAll(List.of(arguments));
    }
    return inputs.toArray(TileOperator[]::new);
  }
}
