package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.ReductionKernel;
import java.lang.foreign.MemorySegment;

/**
 * Builds the read-only state of a single bar that {@link ReductionKernel} specifies.
 *
 * <p>Nulls are replaced in a {@code long[]} copy of a row. Two copies and a vectorized loop are
 * faster than the scalar loop that the JIT makes of any conversion to bits. Not thread-safe.
 */
final class BarStates {
  private static final int MIN_COPIED_COUNT = 128;

  private long[] bits = {};

  double[][] createState(
      ReductionKernel kernel, double[][] observations, boolean skipsNulls, Selection selection) {
    double[][] state = new double[kernel.getComponentCount(observations.length)][];
    state[0] = selection.getConstantRow(1);
    for (int component = 1; component < state.length; component++) {
      state[component] =
          component <= observations.length
              ? observations[component - 1]
              : selection.getConstantRow(0);
    }
    if (skipsNulls) {
      double[] counts = selection.allocateRow();
      for (int component = 1; component <= observations.length; component++) {
        state[component] =
            skipNulls(state[component], kernel.getNullReplacement(), state[0], counts, selection);
        state[0] = counts;
      }
    }
    kernel.completeBarState(state, selection);
    return state;
  }

  /** Returns {@code x} with its nulls replaced, and copies the counts with a 0 for each null. */
  private double[] skipNulls(
      double[] x, double replacement, double[] oldCounts, double[] counts, Selection selection) {
    int count = selection.getCount();
    double[] values = selection.allocateRow();
    if (count < MIN_COPIED_COUNT) {
      for (int index = 0; index < count; index++) {
        counts[index] = oldCounts[index] * Nulls.countValueAsInt(x[index]);
        values[index] = Nulls.replaceIfNull(x[index], replacement);
      }
      return values;
    }
    if (bits.length < count) {
      bits = new long[selection.getWidth()];
    }
    copyElements(MemorySegment.ofArray(x), MemorySegment.ofArray(bits), count);
    excludeNulls(bits, oldCounts, counts, count);
    replaceNulls(bits, Double.doubleToRawLongBits(replacement), count);
    copyElements(MemorySegment.ofArray(bits), MemorySegment.ofArray(values), count);
    return values;
  }

  private static void copyElements(MemorySegment source, MemorySegment target, long count) {
    MemorySegment.copy(source, 0, target, 0, count * Long.BYTES);
  }

  private static void excludeNulls(long[] bits, double[] oldCounts, double[] counts, int count) {
    for (int index = 0; index < count; index++) {
      counts[index] = oldCounts[index] * (int) (Nulls.getPresenceMask(bits[index]) >>> 63);
    }
  }

  private static void replaceNulls(long[] bits, long replacementBits, int count) {
    for (int index = 0; index < count; index++) {
      bits[index] = Nulls.replaceNullBits(bits[index], replacementBits);
    }
  }
}
