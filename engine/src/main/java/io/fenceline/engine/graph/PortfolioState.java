package io.fenceline.engine.graph;

import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.Arrays;

/** Optimizes the portfolio of one bar. Its many global arguments are not expanded to rows. */
final class PortfolioState extends DerivedState {
  private final PortfolioKernel kernel;

  PortfolioState(NodeSpec spec, PortfolioKernel kernel) {
    super(spec);
    this.kernel = kernel;
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] rows = new double[arguments.length][];
    Arrays.setAll(rows, index -> arguments[index].getRow(bar));
    kernel.computeWeights(rows, context.keys.getSortedSlots(), result);
  }
}
