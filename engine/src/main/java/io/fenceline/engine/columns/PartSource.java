package io.fenceline.engine.columns;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.fragment.JointParts;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one of the {@link JointParts}: stored rows, which have no revisions, and the leaves
 * of the joint plan's source. Not thread-safe.
 */
final class PartSource implements BarSource {
  /** A node's row at each window from {@code firstWindow} on. */
  record StoredRows(long firstWindow, List<double[]> rows) {
    StoredRows(long firstWindow) {
      this(firstWindow, new ArrayList<>());
    }
  }

  private final Schedule schedule;
  private final BarSource source;

  // By the part's index of a leaf.
  private final @Nullable StoredRows[] storedRows;
  private final int[] sourceIndexes;

  PartSource(Plan part, Plan joint, BarSource source, Map<ContentHash, StoredRows> rowsByHash) {
    schedule = part.getSchedule();
    this.source = source;
    Map<ContentHash, Integer> jointIndexes = indexLeaves(joint);
    Map<ContentHash, Integer> indexes = indexLeaves(part);
    storedRows = new StoredRows[indexes.size()];
    sourceIndexes = new int[indexes.size()];
    indexes.forEach((hash, index) -> {
      storedRows[index] = rowsByHash.get(hash);
      sourceIndexes[index] =
          storedRows[index] != null ? -1 : requireNonNull(jointIndexes.get(hash));
    });
  }

  private static Map<ContentHash, Integer> indexLeaves(Plan plan) {
    Map<ContentHash, Integer> indexesByHash = new HashMap<>();
    int[] indexes = NodeGraph.indexLeaves(plan);
    for (int id = 0; id < indexes.length; id++) {
      if (plan.isLeaf(id)) {
        indexesByHash.put(plan.getNodeHash(id), indexes[id]);
      }
    }
    return indexesByHash;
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
  public StringDictionary getStrings() {
    return source.getStrings();
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    StoredRows stored = storedRows[aggregateIndex];
    if (stored == null) {
      source.readBar(sourceIndexes[aggregateIndex], bar, row);
    } else {
      long window = schedule.findWindowAtOrBefore(schedule.getBarEnd(bar));
      double[] values = stored.rows.get(Math.toIntExact(window - stored.firstWindow));
      System.arraycopy(values, 0, row, 0, row.length == 1 ? 1 : getKeyCount());
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    readRevisions(aggregateIndex, step, step, minBar, sink);
  }

  @Override
  public void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    if (storedRows[aggregateIndex] == null) {
      source.readRevisions(sourceIndexes[aggregateIndex], firstStep, lastStep, minBar, sink);
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    if (storedRows[aggregateIndex] == null) {
      source.readRestatedBars(sourceIndexes[aggregateIndex], firstBar, step, rows);
    } else {
      BarSource.super.readRestatedBars(aggregateIndex, firstBar, step, rows);
    }
  }
}
