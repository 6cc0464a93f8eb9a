package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Maps a range of windows to the block groups that it reads.
 *
 * <p>Ranges are aligned to the absolute bar index, and halved until they hold few enough rows. So
 * every task and flow over the same segments arrives at the same ranges, and they share blocks.
 * Only a flow whose blocks would exceed {@link #TARGET_BYTE_COUNT} gets shorter ranges, and omits
 * the aggregates that it does not read in a range.
 */
public final class BarBlockPlanner {
  private static final long TARGET_ROW_COUNT = 2_500_000;

  /** Bounds the blocks of all of a plan's aggregates in one range. */
  private static final long TARGET_BYTE_COUNT = 64 << 20;

  /** Bounds the heap of one scan's groups, which take about 300 bytes each. */
  private static final int MAX_GROUP_COUNT = 1 << 18;

  /** A scan holds 16 bytes for a revision, so this allows for one in every 16 rows. */
  private static final int REVISION_BYTES_PER_ROW = 1;

  /** Horizons are 512, 8192 and so on, so that most lookbacks share blocks. */
  private static final int MIN_HORIZON = 512;

  private static final int HORIZON_GROWTH_FACTOR = 16;
  private static final int MAX_COVERING_HORIZON = 8192;

  /** A block omits the segments that follow 2, 8, 32 and so on steps after its last bar. */
  private static final int MIN_READ_HORIZON = 2;

  private static final int READ_HORIZON_GROWTH_FACTOR = 4;

  private final Schedule schedule;
  private final List<Node.Aggregate> planAggregates;
  private final List<Node.Aggregate> aggregates;
  private final ToLongFunction<Node.Aggregate> firstNeededBars;
  private final Map<Input, Long> reaches;
  private final long firstNeededBar;
  private final long lastNeededBar;
  private final int maxLookback;
  private final int horizon;

  /**
   * At least the lookback. No window reads a segment that becomes known later, such as a feed's
   * late rows, so it must not change a block's id.
   */
  private final int readHorizon;

  private final int keyCount;
  private final KeyBucket bucket;

  /** Whether all aggregates share the longest lookback, so that each range is scanned only once. */
  private final boolean sharesLookback;

  /** Whether a bar can have cells without having records. */
  private final boolean hasAges;

  /** Whether a revision is so large that blocks hold only those that the lookback reads. */
  private final boolean hasLongStrings;

  private final List<BarBlockGroup> groups = new ArrayList<>();

  private BarBlockPlanner(
      Plan plan,
      List<Node.Aggregate> aggregates,
      Map<String, List<SegmentRef>> manifests,
      KeyBucket bucket,
      long firstWindow,
      long lastWindow) {
    this.bucket = bucket;
    this.aggregates = aggregates;
    keyCount = findMaxKeyCount(manifests, aggregates);
    hasLongStrings = LongStrings.areRead(aggregates, manifests);
    schedule = plan.getSchedule();
    planAggregates = plan.getAggregates();
    reaches = new InputUsage(aggregates).getReaches();
    hasAges = aggregates.stream().anyMatch(BarBlockPlanner::isAge);
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    IntSummaryStatistics statistics = aggregates.stream().mapToInt(lookbacks).summaryStatistics();
    long unreadBarCount = statistics.getMax() * statistics.getCount() - statistics.getSum();
    sharesLookback = unreadBarCount * keyCount <= TARGET_BYTE_COUNT / Double.BYTES;
    long firstStep = schedule.getLastBarOfWindow(firstWindow);
    firstNeededBars = aggregate -> firstStep - lookbacks.applyAsInt(aggregate);
    maxLookback = statistics.getMax();
    firstNeededBar = firstStep - maxLookback;
    lastNeededBar = schedule.getLastBarOfWindow(lastWindow);
    int roundedLookback = MIN_HORIZON;
    while (roundedLookback < statistics.getMax()) {
      roundedLookback = Math.multiplyExact(roundedLookback, HORIZON_GROWTH_FACTOR);
    }
    horizon = hasLongStrings ? maxLookback : roundedLookback;
    long readLookback = MIN_READ_HORIZON;
    while (readLookback < maxLookback) {
      readLookback *= READ_HORIZON_GROWTH_FACTOR;
    }
    readHorizon = (int) Math.min(horizon, readLookback);
  }

  /**
   * Lists the groups for the windows [firstWindow, lastWindow] with their lookback, ordered by
   * their first bar. A range without segments, or that no window reads, has no group.
   *
   * @param manifests the segments by dataset name, complete up to the last window's as-of time
   */
  public static List<BarBlockGroup> planGroups(
      Plan plan,
      Map<String, List<SegmentRef>> manifests,
      KeyBucket bucket,
      long firstWindow,
      long lastWindow) {
    List<BarBlockGroup> groups = new ArrayList<>();
    int size = BarBlock.MAX_BAR_COUNT;
    // Without a calendar, bar 1 starts at the epoch, so ranges end at round times like segments.
    int origin = plan.getSchedule().getCalendar() == null ? 1 : 0;
    for (List<Node.Aggregate> aggregates : InputUsage.groupByScan(plan.getAggregates())) {
      var planner =
          new BarBlockPlanner(plan, aggregates, manifests, bucket, firstWindow, lastWindow);
      long start = Math.floorDiv(planner.firstNeededBar - origin, size) * size + origin;
      while (start <= planner.lastNeededBar) {
        planner.planRange(start, size, manifests);
        start =
            Math.floorDiv(planner.findNextNeededBar(start + size) - origin, size) * size + origin;
      }
      groups.addAll(planner.groups);
    }
    groups.sort(Comparator.comparingLong(group -> group.extent().firstBar()));
    return groups;
  }

  /** Lists the groups of all keys. */
  public static List<BarBlockGroup> planGroups(
      Plan plan, Map<String, List<SegmentRef>> manifests, long firstWindow, long lastWindow) {
    return planGroups(plan, manifests, KeyBucket.ALL, firstWindow, lastWindow);
  }

  /** Skips the bars from {@code bar} on that lie between the lookbacks of two windows. */
  private long findNextNeededBar(long bar) {
    if (bar > lastNeededBar || bar <= schedule.getFirstBar()) {
      return bar;
    }
    long window = schedule.findWindowAtOrBefore(schedule.getBarStart(bar)) + 1;
    return Math.max(bar, schedule.getLastBarOfWindow(window) - maxLookback);
  }

  private void planRange(long start, int size, Map<String, List<SegmentRef>> candidates) {
    long firstBar = Math.max(start, schedule.getFirstBar());
    long lastBar = Math.min(start + size - 1, schedule.getLastBar());
    if (Math.max(firstBar, firstNeededBar) > Math.min(lastBar, lastNeededBar)) {
      return;
    }
    var range = new BarRange(schedule, firstBar, (int) (lastBar - firstBar + 1), readHorizon);
    Map<String, List<SegmentRef>> segments = selectSegments(range, candidates);
    if (segments.getOrDefault(aggregates.getFirst().input().name(), List.of()).isEmpty()) {
      return;
    }
    if (size > 1 && exceedsTargets(range, segments)) {
      planRange(start, size / 2, segments);
      planRange(start + size / 2, size / 2, segments);
    } else {
      var extent =
          new BarBlockGroup.Extent(
              firstBar, range.getBarCount(), chooseHorizon(lastBar, segments), bucket, segments);
      groups.add(
          new BarBlockGroup(
              sharesLookback ? aggregates : selectNeededAggregates(aggregates, range),
              schedule,
              extent));
    }
    if (groups.size() > MAX_GROUP_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "One evaluation reads more than %d blocks of '%s'; use longer bars or shorter windows"
              .formatted(MAX_GROUP_COUNT, aggregates.getFirst().input().getLabel()));
    }
  }

  /**
   * Returns the least horizon that covers all versions in {@code segments}, which then suits every
   * lookback. It is the plan's own if there is none.
   */
  private int chooseHorizon(long lastBar, Map<String, List<SegmentRef>> segments) {
    long maxKnownTime =
        segments.values().stream()
            .flatMap(List::stream)
            .mapToLong(segment -> segment.statistics().maxKnownTime())
            .max()
            .orElseThrow();
    if (hasLongStrings
        && new BarRange(schedule, lastBar, 1, horizon).getLastAsOfTime() < maxKnownTime) {
      return horizon;
    }
    for (int candidate = MIN_HORIZON;
        candidate <= MAX_COVERING_HORIZON;
        candidate *= HORIZON_GROWTH_FACTOR) {
      if (new BarRange(schedule, lastBar, 1, candidate).getLastAsOfTime() >= maxKnownTime) {
        return candidate;
      }
    }
    return horizon;
  }

  private boolean exceedsTargets(BarRange range, Map<String, List<SegmentRef>> segments) {
    double rowCount = estimateRowCount(range, segments);
    int blockCount =
        (sharesLookback ? planAggregates : selectNeededAggregates(planAggregates, range)).size();
    double byteCount = blockCount * estimateBlockBytes(keyCount, range, rowCount, hasAges);
    return rowCount > TARGET_ROW_COUNT
        || byteCount > TARGET_BYTE_COUNT
        || (hasLongStrings && LongStrings.needsShorterRange(range, segments, TARGET_BYTE_COUNT));
  }

  /** Estimates the size of the blocks that {@code group} would have for all keys. */
  public static long estimateWholeByteCount(BarBlockGroup group) {
    BarRange range = group.createRange();
    Map<String, List<SegmentRef>> segments = group.extent().segments();
    int keyCount = findMaxKeyCount(segments, group.aggregates());
    double rowCount = estimateRowCount(range, segments);
    return group.aggregates().stream()
        .mapToLong(each -> (long) estimateBlockBytes(keyCount, range, rowCount, isAge(each)))
        .sum();
  }

  static int findMaxKeyCount(
      Map<String, List<SegmentRef>> segments, List<Node.Aggregate> aggregates) {
    return segments.getOrDefault(aggregates.getFirst().input().name(), List.of()).stream()
        .mapToInt(segment -> segment.statistics().keyCount())
        .max()
        .orElse(0);
  }

  /** Estimates the size of all blocks of {@code group}, which have {@code keys}. */
  static long estimateByteCount(BarBlockGroup group, StringTable keys) {
    BarRange range = group.createRange();
    double rowCount =
        estimateRowCount(range, group.extent().segments()) / group.extent().bucket().count();
    return group.aggregates().stream()
        .mapToLong(aggregate ->
            keys.memory().byteSize()
                + (long) keys.size() * range.getBarCount() / Byte.SIZE
                + (long) estimateBlockBytes(keys.size(), range, rowCount, isAge(aggregate)))
        .sum();
  }

  /** Returns the revisions that {@link #estimateByteCount} allows for. */
  static long estimateRevisionCount(BarBlockGroup group) {
    double rowCount =
        estimateRowCount(group.createRange(), group.extent().segments())
            / group.extent().bucket().count();
    return (long)
        (group.aggregates().size()
            * rowCount
            * REVISION_BYTES_PER_ROW
            / ScanRevisions.REVISION_BYTE_COUNT);
  }

  private static double estimateBlockBytes(
      int keyCount, BarRange range, double rowCount, boolean hasAges) {
    double cellCount = (double) keyCount * range.getBarCount();
    return Double.BYTES * (hasAges ? cellCount : Math.min(cellCount, keyCount + rowCount))
        + REVISION_BYTES_PER_ROW * rowCount;
  }

  private List<Node.Aggregate> selectNeededAggregates(
      List<Node.Aggregate> candidates, BarRange range) {
    long endBar = range.getFirstBar() + range.getBarCount();
    return candidates.stream().filter(each -> firstNeededBars.applyAsLong(each) < endBar).toList();
  }

  private static boolean isAge(Node.Aggregate aggregate) {
    return aggregate.operator().createKernel(Options.NONE, AggregateKernel.class)
        == AggregateKernel.Latest.AGE;
  }

  private Map<String, List<SegmentRef>> selectSegments(
      BarRange range, Map<String, List<SegmentRef>> candidates) {
    Map<String, List<SegmentRef>> selected = new TreeMap<>();
    reaches.forEach((input, reach) ->
        selected.put(
            input.name(),
            candidates.getOrDefault(input.name(), List.of()).stream()
                .filter(segment -> canAffectRange(segment.statistics(), range, reach))
                .sorted(Comparator.comparingLong(segment -> segment.statistics().minOrdinal()))
                .toList()));
    return selected;
  }

  private static boolean canAffectRange(SegmentStatistics statistics, BarRange range, long reach) {
    return statistics.overlapsEventTimes(range.getStartTime(reach), range.getEndTime())
        && statistics.minKnownTime() <= range.getLastAsOfTime();
  }

  /** Assumes that a segment's rows are spread evenly over its event times. */
  private static double estimateRowCount(BarRange range, Map<String, List<SegmentRef>> segments) {
    double rowCount = 0;
    for (List<SegmentRef> datasetSegments : segments.values()) {
      for (SegmentRef segment : datasetSegments) {
        double first = (double) segment.statistics().minEventTime();
        double last = (double) segment.statistics().maxEventTime();
        double overlap =
            Math.min(last, (double) range.getEndTime())
                - Math.max(first, (double) range.getStartTime(0));
        rowCount += segment.statistics().rowCount() * Math.max(0, overlap + 1) / (last - first + 1);
      }
    }
    return rowCount;
  }
}
