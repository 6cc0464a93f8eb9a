package io.fenceline.engine.staged;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The source of a {@link StagedPlan}'s row graph: the columns of its stages, and the leaves that it
 * reads itself. Not thread-safe.
 */
public final class StagedSource implements BarSource {
  /** What the stages over one source share. */
  record Context(
      StagedPlan staged,
      Segmentation segmentation,
      TileSource source,
      List<int[]> partitions,
      long lastWindow,
      JobRunner runner) {}

  /** A column of {@code stage}, or without one a leaf of the source. */
  private record Leaf(@Nullable Stage stage, int index) {}

  private final Context context;
  private final TileSource source;
  private final long firstBar;
  private final List<Stage> stages;
  private final Leaf[] leaves;

  /**
   * Each leaf of {@code rowPlan} is a cut of one of {@code stages}, or a leaf of the whole plan.
   */
  StagedSource(Context context, Plan rowPlan, List<Stage> stages) {
    this.context = context;
    this.stages = stages;
    source = context.source;
    Plan plan = context.staged.plan;
    firstBar = plan.getSchedule().getFirstBar();
    Map<ContentHash, Leaf> leavesByHash = new HashMap<>();
    int[] sourceIndexes = NodeGraph.indexLeaves(plan);
    for (int id = 0; id < sourceIndexes.length; id++) {
      leavesByHash.put(plan.getNodeHash(id), new Leaf(null, sourceIndexes[id]));
    }
    for (Stage stage : stages) {
      for (int index = 0; index < stage.cuts.size(); index++) {
        leavesByHash.put(plan.getNodeHash(stage.cuts.get(index).nodeId()), new Leaf(stage, index));
      }
    }
    int[] indexes = NodeGraph.indexLeaves(rowPlan);
    leaves = new Leaf[Arrays.stream(indexes).max().orElse(0) + 1];
    for (int id = 0; id < indexes.length; id++) {
      if (indexes[id] >= 0) {
        leaves[indexes[id]] = requireNonNull(leavesByHash.get(rowPlan.getNodeHash(id)));
      }
    }
  }

  /** Returns the source with which the row graph can go on to the windows of {@code next}. */
  public StagedSource createSuccessor(TileSource next, long lastWindow) {
    StagedSource successor = context.staged.openSource(next, lastWindow, context.runner);
    for (int index = 0; index < stages.size(); index++) {
      successor.stages.get(index).continueStage(stages.get(index));
    }
    return successor;
  }

  public void releaseRows() {
    stages.forEach(Stage::releaseRows);
  }

  @Override
  public void startStep(long step, long windowBar) {
    for (Stage stage : stages) {
      if (step == windowBar || (stage.cuts.getFirst().isReleased() && step >= firstBar)) {
        stage.moveToStep(step, windowBar);
      }
    }
  }

  @Override
  public int getKeyCount() {
    return source.getKeyCount();
  }

  @Override
  public String getKey(int slot) {
    return source.getKey(slot);
  }

  @Override
  public boolean hasAllKeys() {
    return source.hasAllKeys();
  }

  @Override
  public StringDictionary getStrings() {
    return source.getStrings();
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    Leaf leaf = leaves[aggregateIndex];
    if (leaf.stage == null) {
      source.readBar(leaf.index, bar, row);
    } else {
      leaf.stage.getColumn(leaf.index).readBar(bar, row);
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    readRevisions(aggregateIndex, step, step, minBar, sink);
  }

  @Override
  public void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    Leaf leaf = leaves[aggregateIndex];
    if (leaf.stage == null) {
      source.readRevisions(leaf.index, firstStep, lastStep, minBar, sink);
    } else {
      leaf.stage.getColumn(leaf.index).readRevisions(firstStep, lastStep, minBar, sink);
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    Leaf leaf = leaves[aggregateIndex];
    if (leaf.stage == null) {
      source.readRestatedBars(leaf.index, firstBar, step, rows);
      return;
    }
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, firstBar + index, rows[index]);
    }
    readRevisions(
        aggregateIndex, firstBar, step, firstBar, RevisionSink.overwriteRows(firstBar, rows));
  }
}
