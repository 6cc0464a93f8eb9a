package io.fenceline.engine.columns;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.FragmentBlocks;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.engine.bars.block.LongStrings;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Collects the blocks that a fragment reads. Confined to one thread. */
public final class FragmentLoader {
  /** Bounds the blocks that are planned at once, after those of the first window. */
  private static final int MAX_PREFIX_BAR_COUNT = 1 << 20;

  /** Bounds the versions of models in those blocks, which a source keeps on the heap. */
  private static final long MAX_PREFIX_STRING_BYTE_COUNT = MemoryUse.MODEL_VERSIONS.getLimit();

  /** The steps for which a column that is not shared is computed: those that a run can read. */
  public record Bounds(long firstBar, long lastBar) {
    public static final Bounds NONE = new Bounds(Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);
  }

  /** The source of the windows up to {@code lastWindow}. */
  public record LoadedSource(BlockBarSource source, long lastWindow) {}

  private final BlockProvider provider;
  private final SegmentSource segments;
  private final long frontier;

  /** {@code segments} hold all that the inputs have up to their {@code frontier}. */
  public FragmentLoader(BlockProvider provider, SegmentSource segments, long frontier) {
    this.provider = provider;
    this.segments = segments;
    this.frontier = frontier;
  }

  /** Loads the windows from {@code firstWindow} to at most {@code maxLastWindow}. */
  public LoadedSource loadPrefix(
      Fragment fragment, long firstWindow, long maxLastWindow, Bounds bounds) {
    return loadPrefix(fragment, firstWindow, firstWindow, maxLastWindow, bounds);
  }

  /** As the other, but it waits for the bars up to {@code minLastWindow} however long they take. */
  public LoadedSource loadPrefix(
      Fragment fragment, long firstWindow, long minLastWindow, long maxLastWindow, Bounds bounds) {
    Schedule schedule = fragment.plan().getSchedule();
    long maxLastBar =
        Math.min(
            schedule.getLastBarOfWindow(maxLastWindow),
            schedule.getLastBarOfWindow(firstWindow) + MAX_PREFIX_BAR_COUNT);
    var range = new ColumnRange(firstWindow, findWindow(schedule, maxLastBar), KeyBucket.ALL);
    return loadSource(fragment, range, Math.min(minLastWindow, range.lastWindow()), bounds);
  }

  /** Loads what a block of {@code column} is computed from. */
  public BlockBarSource loadColumnSource(Column column, ColumnRange range, Bounds bounds) {
    long firstWindow = range.findFirstEvaluatedWindow(column.fragment().plan());
    return loadSource(
            column.fragment(),
            new ColumnRange(firstWindow, range.lastWindow(), range.bucket()),
            range.lastWindow(),
            bounds)
        .source();
  }

  private LoadedSource loadSource(
      Fragment fragment, ColumnRange range, long minLastWindow, Bounds bounds) {
    Plan plan = fragment.plan();
    Schedule schedule = plan.getSchedule();
    List<Integer> columnIds = plan.listColumnIds();
    List<LongFunction<FragmentBlocks.ColumnBlocks>> columns = new ArrayList<>();
    for (int index = 0; index < columnIds.size(); index++) {
      columns.add(
          requestColumn(
              fragment.columns().get(index),
              schedule,
              plan.getHistory(columnIds.get(index)),
              range,
              bounds));
    }
    List<BarBlockGroup> groups =
        segments.planGroups(plan, range.bucket(), range.firstWindow(), range.lastWindow());
    long lastRequiredBar = schedule.getLastBarOfWindow(minLastWindow);
    List<List<BarBlock>> barBlocks =
        provider.loadBarBlocks(limitStrings(groups, lastRequiredBar), lastRequiredBar);
    long lastWindow =
        barBlocks.size() == groups.size()
            ? range.lastWindow()
            : schedule.findWindowAtOrBefore(
                schedule.getBarStart(groups.get(barBlocks.size()).extent().firstBar()));
    var blocks =
        new FragmentBlocks(
            groups.subList(0, barBlocks.size()),
            barBlocks,
            columns.stream()
                .map(column -> column.apply(schedule.getLastBarOfWindow(lastWindow)))
                .toList());
    return new LoadedSource(new BlockBarSource(plan, blocks, range.bucket()), lastWindow);
  }

  /**
   * Returns the prefix of {@code groups} whose strings fit {@link #MAX_PREFIX_STRING_BYTE_COUNT}.
   */
  private static List<BarBlockGroup> limitStrings(
      List<BarBlockGroup> groups, long lastRequiredBar) {
    long byteCount = 0;
    for (int index = 0; index < groups.size(); index++) {
      if (groups.get(index).extent().firstBar() > lastRequiredBar) {
        byteCount += LongStrings.estimateByteCount(groups.get(index));
        if (byteCount > MAX_PREFIX_STRING_BYTE_COUNT) {
          return groups.subList(0, index);
        }
      }
    }
    return groups;
  }

  /** Returns what waits for the blocks of each bucket, up to a given bar. */
  private LongFunction<FragmentBlocks.ColumnBlocks> requestColumn(
      Column column,
      Schedule readerSchedule,
      int history,
      ColumnRange readerRange,
      Bounds readerBounds) {
    Schedule schedule = column.fragment().plan().getSchedule();
    long firstWindow =
        findWindow(
            schedule, readerSchedule.getLastBarOfWindow(readerRange.firstWindow()) - history);
    // A column with revisions also evaluates the step before its block.
    Bounds bounds =
        switch (column.purpose()) {
          case SHARING -> Bounds.NONE;
          case JOINT -> readerBounds;
          case SPLITTING, REDUCING, MASKING ->
              new Bounds(readerBounds.firstBar() - history - 1, readerBounds.lastBar());
        };
    if (column.purpose() == Column.Purpose.MASKING) {
      return lastBar -> {
        var range = new ColumnRange(firstWindow, findWindow(schedule, lastBar), KeyBucket.ALL);
        List<BarBlock> blocks =
            provider.computeColumnBlocks(column, range, loadColumnSource(column, range, bounds));
        return new FragmentBlocks.ColumnBlocks(List.of(blocks), firstWindow, range.lastWindow());
      };
    }
    long lastWindow =
        findWindow(schedule, readerSchedule.getLastBarOfWindow(readerRange.lastWindow()));
    long minWindow = Math.min(firstWindow, findWindow(schedule, bounds.firstBar()));
    long maxWindow =
        Math.max(
            lastWindow,
            Math.min(
                schedule.findLastSealedWindow(frontier), findWindow(schedule, bounds.lastBar())));
    int size = column.blockWindowCount();
    // Each block repeats the warm-up, so a run's own column has as few as possible.
    long origin = column.purpose() == Column.Purpose.SHARING ? 0 : minWindow;
    long firstStart = firstWindow - Math.floorMod(firstWindow - origin, size);
    List<List<Supplier<BarBlock>>> buckets = new ArrayList<>();
    for (int index = 0; index < column.bucketCount(); index++) {
      var bucket = new KeyBucket(index, column.bucketCount());
      if (bucket.overlaps(readerRange.bucket())) {
        buckets.add(new ArrayList<>());
        for (long start = firstStart; start <= lastWindow; start += size) {
          var range =
              new ColumnRange(
                  Math.max(start, minWindow), Math.min(start + size - 1, maxWindow), bucket);
          buckets.getLast().add(provider.requestColumnBlock(column, range, bounds));
        }
      }
    }
    return lastBar -> {
      long blockCount = Math.floorDiv(findWindow(schedule, lastBar) - firstStart, size) + 1;
      return new FragmentBlocks.ColumnBlocks(
          buckets.stream()
              .map(blocks -> blocks.stream().limit(blockCount).map(Supplier::get).toList())
              .toList(),
          firstWindow,
          findWindow(schedule, lastBar));
    };
  }

  /** Returns the last window that ends by {@code bar}, or the nearest that the schedule has. */
  private static long findWindow(Schedule schedule, long bar) {
    long time = schedule.getBarEnd(Math.clamp(bar, schedule.getFirstBar(), schedule.getLastBar()));
    return Math.max(schedule.getFirstWindow(), schedule.findWindowAtOrBefore(time));
  }
}
