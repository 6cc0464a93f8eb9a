package io.fenceline.flow.kernel.aggregate;

/** Selects the first or the last record. */
public enum EdgeFold implements MergeableFold {
  FIRST,
  LAST;

  @Override
  public double fold(double[] values, int from, int to) {
    for (int distance = 0; distance < to - from; distance++) {
      double value = values[this == FIRST ? from + distance : to - 1 - distance];
      if (!Double.isNaN(value)) {
        return value;
      }
    }
    return Double.NaN;
  }

  @Override
  public void foldCells(double[] values, VersionedCells cells, double[] results) {
    int[] starts = cells.cellStarts;
    cells.maskHiddenRows(values);
    int edgeIndex = this == FIRST ? 0 : 1;
    for (int cell = 0; cell < cells.cellCount; cell++) {
      double value = values[starts[cell + edgeIndex] - edgeIndex];
      results[cell] = Double.isNaN(value) ? fold(values, starts[cell], starts[cell + 1]) : value;
    }
    for (int change = cells.hiddenRowCount; change < cells.changeCount; change++) {
      int cell = cells.changeCells[change];
      values[cells.changeRows[change]] = cells.getNewValue(change);
      results[cells.changeResults[change]] = fold(values, starts[cell], starts[cell + 1]);
    }
    cells.restoreValues(values);
  }
}
