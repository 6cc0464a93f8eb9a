package io.fenceline.engine.graph;

import io.fenceline.engine.bars.BarSource;
import java.util.function.LongToDoubleFunction;

/** A node that has one value for all keys: a literal, a bar's number or {@code at_key}. */
class ScalarState extends DerivedState {
  private final LongToDoubleFunction valueOfBar;

  ScalarState(NodeSpec spec, LongToDoubleFunction valueOfBar) {
    super(spec);
    this.valueOfBar = valueOfBar;
  }

  /** While {@code key} is absent, the search stops at a spare slot, whose value is null. */
  static ScalarState createAtKey(NodeSpec spec, String key) {
    BarSource source = spec.context().source;
    return new ScalarState(
        spec,
        new LongToDoubleFunction() {
          private int slot;

          @Override
          public double applyAsDouble(long bar) {
            while (slot < spec.context().keys.getKeyCount() && !source.getKey(slot).equals(key)) {
              slot++;
            }
            double[] row = spec.arguments().getFirst().getRow(bar);
            return row.length == 1 ? row[0] : row[slot];
          }
        });
  }

  @Override
  void computeRow(long bar, double[] result) {
    result[0] = valueOfBar.applyAsDouble(bar);
  }
}
