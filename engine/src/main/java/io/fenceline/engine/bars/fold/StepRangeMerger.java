package io.fenceline.engine.bars.fold;

import static io.fenceline.core.result.WindowResult.canonicalizeValue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Combines the folds of one key over consecutive ranges of steps into the cells and revisions of a
 * single fold. Each of them sees the records as of its first step, so it reports a cell's value at
 * that step as its first release. Not thread-safe.
 */
final class StepRangeMerger implements CellSink {
  private record Revision(int bar, int step, double value) {}

  private final double[] firstReleases;
  private final double[] lastValues;
  private final List<Revision> revisions = new ArrayList<>();

  // The output of the current fold.
  private final double[] startValues;
  private final List<Revision> newRevisions = new ArrayList<>();

  StepRangeMerger(int barCount) {
    firstReleases = new double[barCount];
    lastValues = new double[barCount];
    startValues = new double[barCount];
    Arrays.fill(startValues, Double.NaN);
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    startValues[bar] = value;
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    newRevisions.add(new Revision(bar, step, value));
  }

  /** Ends the fold of the steps [fromStep, untilStep), which follow those of the previous call. */
  void finishSteps(int fromStep, int untilStep) {
    for (int bar = 0; bar < Math.min(untilStep, startValues.length); bar++) {
      double value = canonicalizeValue(startValues[bar]);
      if (bar >= fromStep) {
        firstReleases[bar] = value;
      } else if (!Aggregator.isSameValue(value, lastValues[bar])) {
        revisions.add(new Revision(bar, fromStep, value));
      }
      lastValues[bar] = value;
    }
    newRevisions.forEach(revision -> lastValues[revision.bar()] = revision.value());
    revisions.addAll(newRevisions);
    newRevisions.clear();
    Arrays.fill(startValues, Double.NaN);
  }

  void emitCells(int slot, CellSink sink) {
    // The sort is stable, so a bar's revisions stay in order of their steps.
    revisions.sort(Comparator.comparingInt(Revision::bar));
    int index = 0;
    for (int bar = 0; bar < firstReleases.length; bar++) {
      if (!Double.isNaN(firstReleases[bar])) {
        sink.addCell(slot, bar, firstReleases[bar]);
      }
      for (; index < revisions.size() && revisions.get(index).bar() == bar; index++) {
        sink.addRevision(slot, bar, revisions.get(index).step(), revisions.get(index).value());
      }
    }
  }
}
