package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import java.util.function.LongToDoubleFunction;

/** A literal, or a property of the bar. */
final class ScalarOperator extends TileOperator {
  private final LongToDoubleFunction valueOfBar;

  ScalarOperator(SeriesLayout layout, LongToDoubleFunction valueOfBar) {
    super(layout);
    this.valueOfBar = valueOfBar;
  }

  @Override
  void computeTile(TileBuffers buffers) {
    long[] bars = layout.axis().bars;
    for (int bar = 0; bar < bars.length; bar++) {
      Tiles.fillVectors(output.values, bar, bar + 1, valueOfBar.applyAsDouble(bars[bar]));
    }
  }
}
