package io.fenceline.engine.staged;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.staged.KeyTiles.Group;
import io.fenceline.engine.staged.StageCuts.Cut;
import io.fenceline.engine.staged.StageDemands.Root;
import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The cuts of a plan that the row graph reads at the same steps. It computes them for a chunk of
 * those steps at a time. Not thread-safe.
 */
final class Stage {
  private static final long NO_STEP = Long.MIN_VALUE;

  /** The leaves of a group of tiles are read together, which makes the reads sequential. */
  static final long GROUP_BYTE_COUNT = Math.min(24 << 20, MemoryUse.STAGE_ROWS.getLimit() / 4);

  /** Bounds the sets of bars with which a chunk is planned. */
  private static final int MAX_CHUNK_SPAN = 1 << 22;

  private static final int MAX_GROUP_TILE_COUNT = 64;

  final List<Cut> cuts;
  private final Plan plan;
  private final Schedule schedule;
  private final TileSource source;
  private final StagedSource.Context context;

  private final JobRunner runner;
  private final long lastWindow;

  /** The number of steps before each window at which the row graph reads it. */
  private final int stepHistory;

  private final TileBuffers rows = new TileBuffers();
  private final List<StagedColumn> columns = new ArrayList<>();
  private BarAxis steps = new BarAxis(new long[0]);
  private long previousStep = NO_STEP;
  private final int minStepCount;
  private int maxStepCount;

  Stage(
      StagedSource.Context context,
      List<Cut> cuts,
      int stepHistory,
      int minStepCount,
      int maxStepCount) {
    this.cuts = cuts;
    this.stepHistory = stepHistory;
    this.minStepCount = minStepCount;
    this.maxStepCount = maxStepCount;
    plan = context.staged().plan;
    schedule = plan.getSchedule();
    source = context.source();
    this.context = context;

    runner = context.runner();
    lastWindow = context.lastWindow();
  }

  StagedColumn getColumn(int index) {
    return columns.get(index);
  }

  /** Continues after the last step of the stage of an earlier source. */
  void continueStage(Stage earlier) {
    previousStep = earlier.previousStep;
  }

  /** Makes the columns cover {@code step}, which the row graph reads on its way to a window. */
  void moveToStep(long step, long windowBar) {
    while (steps.findIndex(step) == BarAxis.NO_INDEX) {
      long window = schedule.findWindowAtOrBefore(schedule.getBarEnd(windowBar));
      long[] newSteps = listBars(window, stepHistory, step, step + MAX_CHUNK_SPAN, maxStepCount);
      try {
        computeChunk(newSteps, window);
        steps = new BarAxis(newSteps);
      } catch (RevisionLimitException e) {
        // Even one step can exceed the limit, with the releases in its lookback.
        if (newSteps.length / 2 < minStepCount) {
          throw e;
        }
        maxStepCount = Math.ceilDiv(newSteps.length, 2);
      }
    }
    previousStep = step;
  }

  /**
   * Lists the first {@code maxCount} bars in [minBar, maxBar] that are at most {@code history}
   * before a window from {@code firstWindow} on.
   */
  private long[] listBars(long firstWindow, int history, long minBar, long maxBar, int maxCount) {
    var bars = new LongArrayList();
    long bar = Math.max(minBar, schedule.getFirstBar());
    for (long window = firstWindow;
        window <= Math.max(firstWindow, lastWindow) && bar <= maxBar && bars.size() < maxCount;
        window++) {
      long windowBar = schedule.getLastBarOfWindow(window);
      for (bar = Math.max(bar, windowBar - history);
          bar <= Math.min(windowBar, maxBar) && bars.size() < maxCount;
          bar++) {
        bars.add(bar);
      }
    }
    return bars.toLongArray();
  }

  private void computeChunk(long[] newSteps, long firstWindow) {
    releaseRows();
    long lastStep = newSteps[newSteps.length - 1];
    var demands = new StageDemands(plan, newSteps[0], lastStep);

    for (Cut cut : cuts) {
      long firstBar = newSteps[0] - cut.retention();
      demands.addRoot(
          cut.nodeId(),
          cut.isReleased(),
          listBars(firstWindow, cut.history(), firstBar, lastStep, Integer.MAX_VALUE),
          cut.retention(),
          cut.retention() == 0);
    }
    // The revisions since the previous chunk are the differences from its last step.
    var clock = LongArrayList.of(newSteps.clone());
    if (previousStep != NO_STEP && cuts.stream().anyMatch(cut -> cut.retention() > 0)) {
      clock.addFirst(previousStep);
    }
    demands.complete(
        clock.toLongArray(),
        cuts.getFirst().isReleased() ? clock.toLongArray() : new long[0],
        context.segmentation());
    int groupTileCount =
        Math.clamp(
            GROUP_BYTE_COUNT / (1 + demands.countLeafBars() * Tiles.VECTOR_BYTE_COUNT),
            1,
            MAX_GROUP_TILE_COUNT);
    var keys =
        new KeyTiles(
            context.partitions(), source.getKeyCount(), groupTileCount, computeTables(demands));
    for (int index = 0; index < cuts.size(); index++) {
      Root root = demands.roots.get(index);
      var layout =
          new SeriesLayout(root.axis(), root.demand().getClock(), cuts.get(index).retention());
      columns.add(new StagedColumn(layout, previousStep, keys, rows));
    }
    computeGroups(demands, keys.groups);
  }

  private void computeGroups(StageDemands demands, List<Group> groups) {
    Queue<TileProgram> idlePrograms = new ConcurrentLinkedQueue<>();
    try {
      runner.runJobs(
          groups.size(),
          index -> {
            TileProgram program = idlePrograms.poll();
            if (program == null) {
              program =
                  new TileProgram(
                      demands,
                      source,
                      new TileBuffers(),
                      (root, input) -> columns.get(demands.roots.indexOf(root)).new Writer(input));
            }
            try {
              Group group = groups.get(index);
              program.computeGroup(group.slots(), group.firstTile(), runner::yieldCore);
            } catch (RuntimeException e) {
              program.releaseTiles();
              throw e;
            }
            idlePrograms.add(program);
          });
      columns.forEach(StagedColumn::finishColumn);
    } finally {
      idlePrograms.forEach(TileProgram::releaseTiles);
    }
  }

  /** Computes the tables of the statistics, and returns the groups of one that has any. */
  private double[] computeTables(StageDemands demands) {
    double[] labels = {};
    for (StageDemands.Demand demand : demands.listDemands()) {
      if (plan.getNodes().get(demand.nodeId) instanceof Node.CrossSection) {
        Plan statisticPlan = StagedPlan.extractStatistic(plan, demand.nodeId, demand.retention);
        demand.table =
            new StatisticTable(
                demand.createLayout(demand.getAxis()),
                statisticPlan,
                new StagedSource(context, statisticPlan, List.of()),
                runner::yieldCore);
        labels = labels.length > 0 ? labels : demand.table.getLastGroups();
      }
    }
    return labels;
  }

  void releaseRows() {
    steps = new BarAxis(new long[0]);
    columns.clear();
    rows.releaseTiles();
  }
}
