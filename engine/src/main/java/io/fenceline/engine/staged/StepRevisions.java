package io.fenceline.engine.staged;

/** Adds one revision to a series for each retained bar that a step changes. Not thread-safe. */
final class StepRevisions {
  private final int[] oldestBars;

  /** By bar, its newest revision, if that has the bar. */
  private final int[] newestRevisions;

  private int step;
  private int firstRevision;

  StepRevisions(SeriesLayout layout) {
    oldestBars = layout.findOldestBars();
    newestRevisions = new int[layout.getBarCount()];
  }

  void startStep(TileSeries series, int newStep) {
    step = newStep;
    firstRevision = series.revisionCount;
  }

  /** Returns false if the step has a revision of {@code bar} already, or does not read it. */
  boolean addBar(TileSeries series, int bar) {
    int newest = newestRevisions[bar];
    if (bar < oldestBars[step]
        || (newest >= firstRevision
            && newest < series.revisionCount
            && series.bars[newest] == bar)) {
      return false;
    }
    newestRevisions[bar] = series.addRevision(step, bar);
    return true;
  }
}
