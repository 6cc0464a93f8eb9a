package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.model.PredictionKernel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Applies an element-wise kernel to the rows of one bar. */
class ElementwiseState extends DerivedState {
  private final ElementwiseKernel kernel;
  private final List<NodeState> distinctArguments;

  /** Whether it takes its arguments' changes as one list, instead of bar by bar. */
  private final boolean listsCells;

  private final BitSet fullAges = new BitSet();
  private final SlotSet allSlots = new SlotSet(selection);

  ElementwiseState(NodeSpec spec, ElementwiseKernel kernel) {
    super(spec);
    this.kernel = kernel;
    distinctArguments = spec.arguments().stream().distinct().toList();
    listsCells = spec.barNumbers() == null && !(kernel instanceof PredictionKernel);
    allSlots.addAllSlots();
  }

  @Override
  final void reviseBars(long firstBar, long previousStep, long step) {
    CellList cells = context.cells;
    cells.clear();
    if (listsCells) {
      listChangedCells(firstBar, previousStep, cells);
    } else {
      super.reviseBars(firstBar, previousStep, step);
    }
    reviseCells(cells);
  }

  /** Also revises the bars that have changed as a whole. */
  private void listChangedCells(long firstBar, long lastBar, CellList cells) {
    fullAges.clear();
    for (NodeState argument : distinctArguments) {
      LongArrayList fullBars = argument.changes.listFullBars();
      for (int index = 0; index < fullBars.size(); index++) {
        long bar = fullBars.getLong(index);
        if (bar >= firstBar && bar <= lastBar) {
          fullAges.set((int) (lastBar - bar));
        }
      }
      cells.addShiftedCells(argument.changes.listCells(), 0, firstBar, lastBar);
    }
    for (int age = fullAges.length() - 1; age >= 0; age = fullAges.previousSetBit(age - 1)) {
      reviseAllSlots(lastBar - age);
    }
  }

  @Override
  final void reviseDeferredBars(long firstBar, long step) {
    context.cells.clear();
    super.reviseDeferredBars(firstBar, step);
    reviseCells(context.cells);
  }

  @Override
  final void reviseBar(long bar, SlotSet changedSlots) {
    if (changedSlots.isFull()) {
      reviseAllSlots(bar);
    } else if (kernel instanceof PredictionKernel) {
      // A prediction takes the cells of one bar, which have one model.
      super.reviseBar(bar, changedSlots);
    } else {
      context.cells.addCells(bar, changedSlots);
    }
  }

  void reviseAllSlots(long bar) {
    super.reviseBar(bar, allSlots);
  }

  void reviseCells(CellList cells) {
    CellList batch = context.cellBatch;
    for (int start = 0; start < cells.getCount(); start += batch.getCount()) {
      batch.clear();
      batch.addRange(
          cells, start, Math.min(cells.getCount(), start + selection.getMaxSparseCount()));
      selection.selectCells(batch.getCount());
      double[] values = selection.allocateRow();
      computeCells(batch, values);
      // This only loads the cells into the cache.
      readCells(batch);
      batch.reviseCells(this, values);
    }
  }

  final void computeCells(CellList cells, double[] result) {
    double[][] values = new double[arguments.length][];
    Arrays.setAll(values, index -> arguments[index].readCells(cells));
    kernel.apply(values, result, cells.getCount());
  }

  @Override
  void computeRow(long bar, double[] result) {
    kernel.apply(readArguments(bar, 0), result, selection.getCount());
  }
}
