package io.fenceline.engine.staged;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.graph.Sessions;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.WindowKernels;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The bars and steps at which one chunk of a stage needs each node. A node under {@code
 * first_release} has a second demand, at the steps of the release's bars, unless the stage itself
 * runs at each step. It is immutable once it is complete.
 */
final class StageDemands {
  /** What the readers on one clock need of one node. */
  final class Demand {
    final int nodeId;
    final boolean isReleased;
    final List<Demand> arguments = new ArrayList<>();
    int retention;

    /** Whether a step reads only the bars with its own number in their sessions. */
    boolean isPeriodic;

    /** Whether the {@link #segments} compute it, so that it has no arguments here. */
    boolean isSegmented;

    /** Set for a statistic, before any program is built. */
    @Nullable StatisticTable table;

    private final BitSet bars = new BitSet();
    private @Nullable BarAxis axis;
    private @Nullable BarAxis inputAxis;
    private @Nullable Observations observations;

    private Demand(int nodeId, boolean isReleased) {
      this.nodeId = nodeId;
      this.isReleased = isReleased;
      isPeriodic = !isReleased && schedule.getCalendar() != null;
    }

    BarAxis getAxis() {
      return requireNonNull(axis);
    }

    /** Returns the bars that it reads, before a lag or a horizon shifts them. */
    BarAxis getInputAxis() {
      return requireNonNull(inputAxis);
    }

    SeriesLayout createLayout(BarAxis layoutAxis) {
      return new SeriesLayout(layoutAxis, getClock(), retention);
    }

    BarAxis getClock() {
      return requireNonNull(isReleased ? releaseClock : windowClock);
    }

    Observations getObservations() {
      return requireNonNull(observations);
    }
  }

  /** The bars that a reader outside the program needs of a node. */
  record Root(Demand demand, BarAxis axis) {}

  final Plan plan;
  final List<Root> roots = new ArrayList<>();

  /** Their roots are the parts of the demands that are segmented. */
  final List<StageDemands> segments = new ArrayList<>();

  private final Schedule schedule;
  private final Sessions sessions;
  private final long origin;
  private final long lastStep;

  /** By node id, the demand at windows and then the one under releases. */
  private final @Nullable Demand[] demands;

  private final List<BarAxis> axes = new ArrayList<>();
  private final BitSet releaseSteps = new BitSet();
  private @Nullable BarAxis windowClock;
  private @Nullable BarAxis releaseClock;

  /** Starts the demands of the steps [firstStep, lastStep]. */
  StageDemands(Plan plan, long firstStep, long lastStep) {
    this.plan = plan;
    this.lastStep = lastStep;
    schedule = plan.getSchedule();
    sessions = new Sessions(schedule);
    origin = Math.max(schedule.getFirstBar(), firstStep - plan.getLookbackBars());
    demands = new Demand[2 * plan.getNodes().size()];
  }

  /** Adds the demand of a reader outside the program. */
  void addRoot(int nodeId, boolean isReleased, long[] bars, int retention, boolean isPeriodic) {
    Demand demand = openDemand(nodeId, isReleased);
    addBars(demand, bars, retention, isPeriodic);
    roots.add(new Root(demand, internAxis(bars)));
  }

  /** Derives the demands of all other nodes, if the roots of each clock are read at these steps. */
  void complete(long[] windowSteps, long[] releasedSteps, Segmentation segmentation) {
    completeDemands(windowSteps, releasedSteps, segmentation);
    List<Demand> joined = listDemands().stream().filter(demand -> demand.isSegmented).toList();
    long firstBar =
        joined.stream().mapToLong(each -> each.getAxis().bars[0]).min().orElse(Long.MAX_VALUE);
    for (long start = firstBar, end; start <= lastStep; start = end) {
      end = segmentation.findSegmentEnd(start);
      addSegment(joined, start, end);
    }
  }

  private void addSegment(List<Demand> joined, long start, long end) {
    long lastRead = end - 1 + joined.stream().mapToInt(each -> each.retention).max().orElse(0);
    long[] windowSteps = selectSteps(requireNonNull(windowClock), start, lastRead);
    long[] releasedSteps = selectSteps(requireNonNull(releaseClock), start, lastRead);
    var segment = new StageDemands(plan, start, lastStep);
    for (Demand demand : joined) {
      BarAxis axis = demand.getAxis();
      long[] bars = Arrays.copyOfRange(axis.bars, axis.findCeiling(start), axis.findCeiling(end));
      if (bars.length > 0) {
        segment.addRoot(
            demand.nodeId, demand.isReleased, bars, demand.retention, demand.isPeriodic);
      }
    }
    if (!segment.roots.isEmpty()) {
      segment.completeDemands(windowSteps, releasedSteps, null);
      segments.add(segment);
    }
  }

  /** Returns the steps from {@code firstBar} through the first that is at least {@code lastBar}. */
  private static long[] selectSteps(BarAxis clock, long firstBar, long lastBar) {
    return Arrays.copyOfRange(
        clock.bars,
        clock.findCeiling(firstBar),
        Math.min(clock.getCount(), clock.findCeiling(lastBar) + 1));
  }

  private void completeDemands(
      long[] windowSteps, long[] releasedSteps, @Nullable Segmentation segmentation) {
    for (int index = demands.length - 1; index >= 0; index--) {
      Demand demand = demands[index];
      if (demand != null) {
        demand.axis = internAxis(listBars(demand.bars));
        demand.isSegmented =
            segmentation != null
                && segmentation.isSegmented(demand.nodeId, demand.axis, demand.retention);
        if (!demand.isSegmented) {
          addArguments(demand);
        }
      }
    }
    windowClock = new BarAxis(windowSteps);
    releaseClock =
        new BarAxis(
            LongStream.concat(Arrays.stream(listBars(releaseSteps)), Arrays.stream(releasedSteps))
                .sorted()
                .distinct()
                .toArray());
  }

  /** Returns the demand of the node and clock of {@code other}, which is that of a segment. */
  Demand getDemand(Demand other) {
    return openDemand(other.nodeId, other.isReleased);
  }

  /** Returns the number of vectors that a group holds for each of its tiles. */
  long countLeafBars() {
    long count = segments.stream().mapToLong(StageDemands::countLeafBars).max().orElse(0);
    for (Demand demand : listDemands()) {
      boolean isLeaf = demand.arguments.isEmpty() && !plan.getTyping(demand.nodeId).global();
      count += isLeaf ? demand.getAxis().getCount() : 0;
    }
    return count;
  }

  /** Returns the demands, each after those of its arguments. */
  List<Demand> listDemands() {
    return Arrays.stream(demands).filter(Objects::nonNull).toList();
  }

  private Demand openDemand(int nodeId, boolean isReleased) {
    int index = 2 * nodeId + (isReleased ? 1 : 0);
    if (demands[index] == null) {
      demands[index] = new Demand(nodeId, isReleased);
    }
    return requireNonNull(demands[index]);
  }

  private void addArguments(Demand demand) {
    Node node = plan.getNodes().get(demand.nodeId);
    demand.inputAxis = findInputAxis(demand, node);
    boolean isRelease = node instanceof Node.FirstRelease;
    if (isRelease) {
      releaseSteps.or(demand.bars);
    }
    int reach = plan.getReach(demand.nodeId);
    int retention = isRelease ? 0 : demand.retention + reach;
    boolean isPeriodic =
        demand.isPeriodic
            && (reach == 0 || node.isByTimeOfDay())
            && !(node instanceof Node.AdjustmentFactor || node instanceof Node.CrossSection);
    // A table has a statistic's values, so a tile needs only its keys' groups.
    List<Integer> argumentIds =
        node instanceof Node.CrossSection call
            ? call.by().stream().boxed().toList()
            : node.arguments();
    for (int argumentId : argumentIds) {
      Demand argument = openDemand(argumentId, demand.isReleased || isRelease);
      if (!(node instanceof Node.TimeSeries call)) {
        addBars(argument, demand.inputAxis.bars, retention, isPeriodic);
      } else {
        // A forecast reads its regressors at its horizon, and also at its own bars.
        if (!(StageCuts.createKernel(call) instanceof WindowKernels.Lag)) {
          addBars(argument, demand.inputAxis.bars, retention, isPeriodic);
        }
        int age =
            StageCuts.isShift(call)
                ? call.options().getInt("n")
                : Lookback.of(call.options()).horizon();
        addBars(argument, shiftBars(sessions, demand.inputAxis, age, call), retention, isPeriodic);
      }
      demand.arguments.add(argument);
    }
  }

  /** Returns the bar of {@code age} in the scope of {@code call}, for each of {@code axis}. */
  static long[] shiftBars(Sessions sessions, BarAxis axis, int age, Node.TimeSeries call) {
    long[] bars = new long[axis.getCount()];
    var scope = call.options().getScope();
    for (int index = 0; index < bars.length; index++) {
      bars[index] = sessions.findBarOfAge(axis.bars[index], age, scope);
    }
    return bars;
  }

  private BarAxis findInputAxis(Demand demand, Node node) {
    var bars = new BitSet();
    if (node instanceof Node.AdjustmentFactor) {
      int end = 0;
      for (long bar : demand.getAxis().bars) {
        int start = Math.max(end, (int) (bar - origin));
        end = (int) (Math.min(lastStep, bar + demand.retention) - origin) + 1;
        bars.set(start, end);
      }
    } else if (node instanceof Node.TimeSeries call && !StageCuts.isShift(call)) {
      demand.observations =
          new Observations(
              schedule,
              demand.getAxis().bars,
              Lookback.of(call.options()),
              call.options().getMaxFitAge(schedule) > 0);
      setBars(bars, demand.observations.bars);
    } else {
      return demand.getAxis();
    }
    return internAxis(listBars(bars));
  }

  private void addBars(Demand demand, long[] bars, int retention, boolean isPeriodic) {
    setBars(demand.bars, bars);
    demand.retention = Math.max(demand.retention, retention);
    demand.isPeriodic &= isPeriodic;
  }

  /** All nodes are null before the calendar's first bar. */
  private void setBars(BitSet set, long[] bars) {
    long firstBar = schedule.getFirstBar();
    for (long bar : bars) {
      if (bar >= firstBar) {
        set.set(Math.toIntExact(bar - origin));
      }
    }
  }

  private long[] listBars(BitSet set) {
    long[] bars = new long[set.cardinality()];
    for (int index = 0, bit = -1; index < bars.length; index++) {
      bit = set.nextSetBit(bit + 1);
      bars[index] = origin + bit;
    }
    return bars;
  }

  /** Series with the same axis object need no copy between them. */
  private BarAxis internAxis(long[] bars) {
    for (BarAxis axis : axes) {
      if (Arrays.equals(axis.bars, bars)) {
        return axis;
      }
    }
    axes.add(new BarAxis(bars));
    return axes.getLast();
  }
}
