package io.fenceline.engine.bars.fold;

/** Receives one aggregate's cells. Bars and steps are offsets in the {@link BarRange}. */
public interface CellSink {
  /** Receives a first release that is not null. */
  void addCell(int slot, int bar, double value);

  /** Receives a value, NaN for null, that differs from the cell's value at the step before. */
  void addRevision(int slot, int bar, int step, double value);
}
