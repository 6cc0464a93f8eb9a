package io.fenceline.engine.bars;

import io.fenceline.flow.kernel.Tiles;
import java.util.BitSet;
import java.util.List;

/** A batch source that can also give a few keys over many bars, as {@link Tiles}. */
public interface TileSource extends BarSource {
  /** Receives the new value of a revised cell, whose key is at {@code position} of the slots. */
  @FunctionalInterface
  interface TileRevisionSink {
    void accept(long step, long bar, int position, double value);
  }

  /** Partitions the slots into ascending sets that are stored together. */
  List<int[]> listKeyPartitions();

  /** Returns at least the slots for which an aggregate or a column has any value. */
  BitSet findStoredSlots(int aggregateIndex);

  /**
   * Writes the first release of {@code bars[i]} to the vector i of {@code tiles}, and then reports
   * the revisions through {@code lastStep} of at least those bars. Those of one cell are in step
   * order. Thread-safe while no other method runs.
   *
   * @param slots from one of {@link #listKeyPartitions}. The key {@code slots[p]} is the lane
   *     {@code p % 8} of the tile {@code p / 8}, and the other lanes become null
   */
  void readTiles(
      int aggregateIndex,
      long[] bars,
      long lastStep,
      int[] slots,
      double[][] tiles,
      TileRevisionSink sink);
}
