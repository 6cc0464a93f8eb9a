package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.PartState;
import io.fenceline.flow.kernel.series.SparseReduction;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges a reduction's parts for all slots, from the oldest to the newest, but a sparse bar only
 * for the slots of its support. Not thread-safe.
 */
final class SparseBarMerger {
  private final SparseReduction kernel;
  private final int argumentCount;
  private final Selection selection;
  private final List<PartState> pendingParts = new ArrayList<>();

  /** Whether the only pending part is a state in scratch rows. */
  private boolean isMerged;

  SparseBarMerger(SparseReduction kernel, int argumentCount, Selection selection) {
    this.kernel = kernel;
    this.argumentCount = argumentCount;
    this.selection = selection;
  }

  void addPart(PartState part) {
    pendingParts.add(part);
    isMerged = false;
  }

  void addSparseBar(double[][] arguments, SlotSet support) {
    kernel.addSparseBar(mergeParts(), arguments, support.getSlots(), support.getCount());
  }

  /** Returns the state of the parts so far, in scratch rows. */
  double[][] mergeParts() {
    if (!isMerged) {
      double[][] state =
          switch (pendingParts.size()) {
            case 0 -> createEmptyState();
            case 1 -> selection.copyRows(pendingParts.getFirst().components());
            default -> kernel.mergeParts(pendingParts.toArray(new PartState[0]), true, selection);
          };
      pendingParts.clear();
      pendingParts.add(toOldestPart(state));
      isMerged = true;
    }
    return pendingParts.getFirst().components();
  }

  private double[][] createEmptyState() {
    double[][] state = new double[kernel.getComponentCount(argumentCount)][];
    for (int component = 0; component < state.length; component++) {
      boolean isArgument = component >= 1 && component <= argumentCount;
      state[component] = selection.allocateFilledRow(isArgument ? kernel.getNullReplacement() : 0);
    }
    return state;
  }

  /** With skipped nulls, no merge depends on the bar count of its oldest part. */
  private static PartState toOldestPart(double[][] state) {
    return new PartState(0, state);
  }
}
