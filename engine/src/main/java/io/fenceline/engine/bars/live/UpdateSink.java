package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.fold.CellSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the steps [firstStep, endStep), and ignores earlier bars. Not thread-safe. */
final class UpdateSink implements CellSink {
  private static final int RESERVED_REVISION_COUNT = 256;

  final Series series;
  final long minBar;
  final long firstStep;
  final long endStep;
  private final IntConsumer revisionReserver;
  private final @Nullable BarUpdateBuilder[] revisions;

  /** The first releases of the bars from {@link #cellsStart} on. Each range reuses the buffers. */
  private final List<BarUpdateBuilder> cells = new ArrayList<>();

  long cellsStart;
  long rangeStart;
  private long revisionCount;

  /** {@code revisionReserver} gets the count of the revisions as they accumulate, and may throw. */
  UpdateSink(Series series, long minBar, long endStep, IntConsumer revisionReserver) {
    this.revisionReserver = revisionReserver;
    this.series = series;
    this.minBar = minBar;
    this.endStep = endStep;
    firstStep = Math.clamp(minBar, Math.min(endStep, series.schedule().getFirstBar()), endStep);
    revisions = new BarUpdateBuilder[Math.toIntExact(endStep - firstStep)];
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    if (rangeStart + bar >= firstStep) {
      int barOffset = (int) (rangeStart + bar - cellsStart);
      while (cells.size() <= barOffset) {
        cells.add(new BarUpdateBuilder(0, 0));
      }
      cells.get(barOffset).addCell(slot, value);
    }
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    if (rangeStart + bar >= firstStep) {
      getRevisions(rangeStart + step).addRevision(rangeStart + bar, slot, value);
      if (++revisionCount % RESERVED_REVISION_COUNT == 0) {
        revisionReserver.accept(RESERVED_REVISION_COUNT);
      }
    }
  }

  /** Returns the revisions that it holds. */
  long getRevisionCount() {
    return revisionCount;
  }

  /** {@code barOffset} is that of the target's step from {@link #cellsStart}. */
  void moveCellsTo(BarUpdateBuilder target, int barOffset) {
    if (barOffset < cells.size()) {
      target.addCells(cells.get(barOffset));
      cells.get(barOffset).reset(0);
    }
    int index = (int) (target.getStep() - firstStep);
    BarUpdateBuilder update = revisions[index];
    if (update != null) {
      target.addCells(update);
      revisionCount -= update.getRevisionCount();
      revisions[index] = null;
    }
  }

  private BarUpdateBuilder getRevisions(long step) {
    int index = (int) (step - firstStep);
    BarUpdateBuilder update = revisions[index];
    if (update == null) {
      update = new BarUpdateBuilder(step, minBar);
      revisions[index] = update;
    }
    return update;
  }
}
