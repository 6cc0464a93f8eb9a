package io.fenceline.engine.bars.fold;

/** Receives one aggregate's cells. Bars and steps are offsets in the {@link BarRange}. */
public interface CellSink {
  /** Receives a first release that is not null. */
  void addCell(int slot, int bar, double value);

  /** Receives one first release for each of the bars [fromBar, toBar), at least one. */
  default void addCells(int slot, int fromBar, int toBar, double value) {
    for (int bar = fromBar; bar < toBar; bar++) {
      addCell(slot, bar, value);
    }
  }

  /**
   * Receives the first releases of {@code cellCount} cells, whose slots are {@code firstSlot} plus
   * their offsets. A value is NaN if its cell is null, and otherwise canonical.
   */
  default void addTableCells(
      int firstSlot, int[] slotOffsets, int[] bars, double[] values, int cellCount) {
    for (int cell = 0; cell < cellCount; cell++) {
      if (!Double.isNaN(values[cell])) {
        addCell(firstSlot + slotOffsets[cell], bars[cell], values[cell]);
      }
    }
  }

  /** Receives a value, NaN for null, that differs from the cell's value at the step before. */
  void addRevision(int slot, int bar, int step, double value);
}
