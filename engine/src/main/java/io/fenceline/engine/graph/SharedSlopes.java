package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.SlopeKernel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The slopes of one regression's recent fits, for the nodes that differ only in the slope that they
 * read. It must be cleared before an argument's row changes. Not thread-safe.
 */
final class SharedSlopes {
  /** Identifies a regression within a graph. */
  record Key(SlopeKernel.Fitter fitter, List<NodeState> arguments, boolean isGrouped) {}

  /** Each node numbers its groups itself, so {@code firstSlot} identifies one. */
  private record Sample(long bar, int firstSlot) {}

  private final Map<Sample, double[]> slopesBySample = new HashMap<>();

  double[] getSlopes(long bar, int firstSlot, Supplier<double[]> fit) {
    return slopesBySample.computeIfAbsent(new Sample(bar, firstSlot), _ -> fit.get());
  }

  void clear() {
    slopesBySample.clear();
  }
}
