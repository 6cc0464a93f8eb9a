package io.fenceline.engine.staged;

/** Passes the series of its one input out of a program. It has no series of its own. */
abstract class TileWriter extends TileOperator {
  private int nextTile;

  TileWriter(TileOperator input) {
    super(input.layout, /* isInvariant= */ false, input);
  }

  final void moveToTile(int tile) {
    nextTile = tile;
  }

  @Override
  final void computeTile(TileBuffers buffers) {
    writeTile(inputs[0].output, nextTile++, buffers);
  }

  abstract void writeTile(TileSeries series, int tile, TileBuffers buffers);
}
