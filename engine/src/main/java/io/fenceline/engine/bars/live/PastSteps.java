package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.KeyAggregator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Computes the steps up to the time of some views from the versions in them, as bar blocks do from
 * segments. Unlike those, it reads only a key's last records before a bar, whatever {@code
 * max_age}.
 */
public final class PastSteps {
  /** Bounds the segments that are open together. */
  private static final int MAX_RANGE_ROW_COUNT = 1 << 26;

  /**
   * A range of this size spans few segments, so consecutive keys read them sequentially. That
   * halves the CPU time: journal/first-window.md. Very many keys need larger ranges.
   */
  private static final int PREFERRED_RANGE_ROW_COUNT = 1 << 23;

  private static final int MIN_RANGE_ROWS_PER_KEY = 1024;

  private static final int MAX_RANGE_BAR_COUNT = 1024;

  /**
   * A key with more rows than this many parts is folded in shorter ranges, which fit the buffers
   * that a reader reuses.
   */
  private static final int MAX_KEY_PART_COUNT = 64;

  private static final int MAX_TASK_COUNT = 64;
  private static final int MIN_TASK_KEY_COUNT = 32;

  /** A revision in a list that grows, and its copies while its step is built. */
  private static final int PENDING_REVISION_BYTE_COUNT = 48;

  private record KeyRange(int slot, BarRange range) {}

  private final AggregatorViews views;
  private final Map<Series, Demand> demands;
  private final int maxKeyRowCount;

  /** Bounds the keys times the bars of a range of one series. */
  private final long maxRangeCellCount;

  /** The revisions that it has found for steps that it has yet to pass on. */
  private final RevisionReservation pendingRevisions;

  private final long restatedTime;

  /** Earlier steps than {@code restatedTime} have the cells as of that time, and no revisions. */
  PastSteps(
      AggregatorViews views,
      Map<Series, Demand> demands,
      long maxRangeCellCount,
      long restatedTime) {
    this.restatedTime = restatedTime;
    this.maxRangeCellCount = maxRangeCellCount;
    this.views = views;
    this.demands = demands;
    pendingRevisions =
        new RevisionReservation(views.context().revisionHeap(), PENDING_REVISION_BYTE_COUNT);
    maxKeyRowCount = MAX_KEY_PART_COUNT * views.context().partRowCount();
  }

  /**
   * Passes on the steps from each series' first bar to the last that is sealed at {@code time}, in
   * order and with all revisions of those bars.
   *
   * @param recordings by dataset name, with at least every row that is known by {@code time}
   * @param maxRangeCellCount bounds the cells of each series that are folded at once
   * @throws FencelineException with {@code OVERLOADED} if the context's {@link HeapReserver}
   *     refuses the revisions
   */
  public static void computeSteps(
      AggregatorContext context,
      Map<Series, Demand> demands,
      ToLongFunction<Series> firstBars,
      Map<String, Recording> recordings,
      long time,
      long maxRangeCellCount,
      LiveAggregator.Listener listener) {
    AggregatorViews views =
        AggregatorViews.loadViews(context, demands, firstBars, recordings, time);
    var steps = new PastSteps(views, demands, maxRangeCellCount, Long.MIN_VALUE);
    Series.groupByScan(demands).forEach(group -> steps.computeSteps(group, firstBars, listener));
  }

  /** Passes on the steps of series of one scan as soon as their range is folded. */
  void computeSteps(
      List<Series> group, ToLongFunction<Series> firstBars, LiveAggregator.Listener listener) {
    Series first = group.getFirst();
    long endStep = findEndStep(first);
    List<UpdateSink> sinks =
        group.stream().map(each -> createSink(each, firstBars.applyAsLong(each), endStep)).toList();
    Queue<Workspace> workspaces = new ConcurrentLinkedQueue<>();
    long firstBar = sinks.stream().mapToLong(sink -> sink.firstStep).min().orElseThrow();
    while (firstBar < endStep) {
      int barCount = prepareRange(group, firstBar, endStep);
      foldRange(sinks, workspaces, createRange(first, firstBar, barCount, endStep), listener);
      firstBar += barCount;
    }
  }

  /** Returns the first releases of one or more bars from {@code firstBar} on, without revisions. */
  List<BarUpdate> computeFirstReleases(Series series, long firstBar) {
    series
        .findReaches()
        .forEach((input, reach) -> {
          // An input flow's older windows expire once a newer one hides them.
          if (input.upstream() == null
              && views.getDataset(input).getView().getExpiryTime()
                  > Schedule.subtractSaturating(series.getBarStart(firstBar), reach)) {
            throw new IllegalStateException(
                "The records of firstBar=%d have expired".formatted(firstBar));
          }
        });
    int barCount = prepareRange(List.of(series), firstBar, findEndStep(series));
    long endBar = firstBar + barCount;
    List<BarUpdate> updates = new ArrayList<>();
    foldRange(
        List.of(createSink(series, firstBar, endBar)),
        new ConcurrentLinkedQueue<>(),
        createRange(series, firstBar, barCount, endBar),
        (_, update) -> updates.add(update.removeRevisions()));
    return updates;
  }

  private UpdateSink createSink(Series series, long minBar, long endStep) {
    return new UpdateSink(
        series, minBar, endStep, count -> checkReserved(pendingRevisions.tryAddRevisions(count)));
  }

  private long findEndStep(Series series) {
    return series.findNextStep(views.getDataset(series.aggregate().input()).getView().getTime());
  }

  /** {@code idleWorkspaces} hold the revisions that earlier ranges have found for later steps. */
  private void foldRange(
      List<UpdateSink> sinks,
      Queue<Workspace> idleWorkspaces,
      BarRange range,
      LiveAggregator.Listener listener) {
    List<Series> group = sinks.stream().map(sink -> sink.series).toList();
    AggregatorKeys keys = views.context().keys();
    KeySelection selection = keys.selectKeys(requireNonNull(demands.get(group.getFirst())).keys());
    int[] slots = selection.listSlots(keys).stream().toArray();
    int taskCount = Math.clamp(slots.length / MIN_TASK_KEY_COUNT, 1, MAX_TASK_COUNT);
    Queue<KeyRange> sharedRanges = new ConcurrentLinkedQueue<>();
    List<Runnable> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      // Consecutive slots are mostly neighbors in the segments, and so share cache lines.
      int from = (int) ((long) slots.length * index / taskCount);
      int to = (int) ((long) slots.length * (index + 1) / taskCount);
      tasks.add(() -> {
        Workspace workspace =
            Objects.requireNonNullElseGet(idleWorkspaces.poll(), () -> new Workspace(group, sinks));
        workspace.foldKeys(Arrays.stream(slots, from, to), range, sharedRanges);
        idleWorkspaces.add(workspace);
      });
    }
    try {
      views.context().taskRunner().accept(tasks);
    } finally {
      views.endReads();
    }

    List<List<BarUpdate>> updates = new ArrayList<>();
    tasks.clear();
    for (int index = 0; index < sinks.size(); index++) {
      int sinkIndex = index;
      List<UpdateSink> sources =
          idleWorkspaces.stream().map(workspace -> workspace.sinks.get(sinkIndex)).toList();
      List<BarUpdate> target = new ArrayList<>();
      updates.add(target);
      tasks.add(() -> buildUpdates(sources, range, target));
    }
    if (taskCount > 1) {
      views.context().taskRunner().accept(tasks);
    } else {
      tasks.forEach(Runnable::run);
    }
    for (int index = 0; index < sinks.size(); index++) {
      for (BarUpdate update : updates.get(index)) {
        listener.addUpdate(sinks.get(index).series, update);
      }
    }
    checkReserved(
        pendingRevisions.tryResize(
            idleWorkspaces.stream()
                .flatMap(workspace -> workspace.sinks.stream())
                .mapToLong(UpdateSink::getRevisionCount)
                .sum()));
  }

  private static void checkReserved(boolean isReserved) {
    if (!isReserved) {
      throw new FencelineException(
          ErrorCode.OVERLOADED, "The host has no memory for the revisions of the past steps");
    }
  }

  /** Moves the steps of {@code range} from one series' sink in each workspace to {@code target}. */
  private void buildUpdates(List<UpdateSink> sources, BarRange range, List<BarUpdate> target) {
    UpdateSink first = sources.getFirst();
    var builder = new BarUpdateBuilder(0, first.minBar);
    long endBar = range.getFirstBar() + range.getBarCount();
    for (long step = Math.max(first.firstStep, range.getFirstBar()); step < endBar; step++) {
      builder.reset(step);
      for (UpdateSink source : sources) {
        source.moveCellsTo(builder, (int) (step - range.getFirstBar()));
      }
      target.add(builder.buildUpdate(first.series, views.strings()));
    }
  }

  /** Discovers the keys of the range that starts at {@code firstBar}, and returns its bar count. */
  private int prepareRange(List<Series> group, long firstBar, long endStep) {
    BarRange range = chooseRange(group.getFirst(), firstBar, endStep);
    discoverKeys(group, range);
    int keyCount = Math.max(1, views.context().keys().getSlotCount());
    return Math.clamp(maxRangeCellCount / keyCount, 1, range.getBarCount());
  }

  private BarRange chooseRange(Series series, long firstBar, long endStep) {
    int barCount = (int) Math.min(MAX_RANGE_BAR_COUNT, endStep - firstBar);
    long maxRowCount =
        Math.clamp(
            (long) MIN_RANGE_ROWS_PER_KEY * views.context().keys().getSlotCount(),
            PREFERRED_RANGE_ROW_COUNT,
            MAX_RANGE_ROW_COUNT);
    while (barCount > 1 && estimateRowCount(series, firstBar, barCount) > maxRowCount) {
      barCount /= 2;
    }
    return createRange(series, firstBar, barCount, endStep);
  }

  private BarRange createRange(Series series, long firstBar, int barCount, long endStep) {
    return new BarRange(
        series.schedule(),
        firstBar,
        barCount,
        Math.toIntExact(endStep - firstBar - barCount),
        restatedTime);
  }

  private double estimateRowCount(Series series, long firstBar, int barCount) {
    long startTime = series.getBarStart(firstBar);
    long endTime = series.schedule().getBarEnd(firstBar + barCount - 1);
    return series.findReaches().keySet().stream()
        .map(input -> views.getDataset(input).getRecording().segments())
        .mapToDouble(segments -> Recording.estimateRowCount(segments, startTime, endTime))
        .sum();
  }

  private void discoverKeys(List<Series> group, BarRange range) {
    for (Series series : group) {
      DatasetView view = views.getDataset(series.aggregate().input()).getView();
      view.getArchive()
          .discoverKeys(
              range.getStartTime(series.aggregate().maxAge()), range.getEndTime(), view.getTime());
    }
  }

  /** What one thread folds with. */
  private final class Workspace {
    private final BitSet slots = new BitSet();
    private final List<UpdateSink> sinks;
    private final KeyAggregator aggregator;
    private final Series first;
    private final List<DatasetView> datasets;
    private final long endStep;

    Workspace(List<Series> group, List<UpdateSink> targets) {
      first = group.getFirst();
      endStep = targets.getFirst().endStep;
      datasets =
          first.findReaches().keySet().stream()
              .map(input -> views.getDataset(input).getView())
              .toList();
      sinks =
          targets.stream().map(each -> createSink(each.series, each.minBar, each.endStep)).toList();
      aggregator = views.createAggregator(group, sinks, slots);
    }

    /** A busy key can have a fifth of all rows, so any thread may fold a part of its range. */
    void foldKeys(IntStream keySlots, BarRange range, Queue<KeyRange> sharedRanges) {
      sinks.forEach(sink -> sink.cellsStart = range.getFirstBar());
      slots.clear();
      keySlots.forEach(slot -> {
        if (isTooLarge(slot, range)) {
          splitRange(slot, range, sharedRanges);
        } else {
          slots.set(slot);
        }
      });
      foldSlots(range);
      for (KeyRange part = sharedRanges.poll(); part != null; part = sharedRanges.poll()) {
        slots.clear();
        slots.set(part.slot);
        foldSlots(part.range);
      }
    }

    private void splitRange(int slot, BarRange range, Queue<KeyRange> parts) {
      int firstCount = range.getBarCount() / 2;
      for (BarRange half :
          List.of(
              createRange(first, range.getFirstBar(), firstCount, endStep),
              createRange(
                  first,
                  range.getFirstBar() + firstCount,
                  range.getBarCount() - firstCount,
                  endStep))) {
        if (isTooLarge(slot, half)) {
          splitRange(slot, half, parts);
        } else {
          parts.add(new KeyRange(slot, half));
        }
      }
    }

    private boolean isTooLarge(int slot, BarRange range) {
      return range.getBarCount() > 1
          && datasets.stream()
              .anyMatch(view ->
                  view.hasMoreRows(
                      slot, range.getStartTime(0), range.getEndTime(), maxKeyRowCount));
    }

    private void foldSlots(BarRange range) {
      sinks.forEach(sink -> sink.rangeStart = range.getFirstBar());
      aggregator.foldKeys(slots, range);
    }
  }
}
