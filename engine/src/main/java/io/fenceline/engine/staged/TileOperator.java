package io.fenceline.engine.staged;

import java.util.Arrays;

/**
 * Computes a series for one tile after another. What does not depend on the keys is computed once,
 * in the constructor. Not thread-safe.
 */
abstract class TileOperator {
  final SeriesLayout layout;
  final TileOperator[] inputs;

  /** Whether the series is equal in all tiles. */
  final boolean isInvariant;

  /** Set by the program before each {@link #computeTile}, without revisions. */
  TileSeries output = new TileSeries();

  TileOperator(SeriesLayout layout, TileOperator... inputs) {
    this(layout, Arrays.stream(inputs).allMatch(input -> input.isInvariant), inputs);
  }

  TileOperator(SeriesLayout layout, boolean isInvariant, TileOperator... inputs) {
    this.layout = layout;
    this.inputs = inputs;
    this.isInvariant = isInvariant;
  }

  abstract void computeTile(TileBuffers buffers);
}
