package io.fenceline.flow.kernel.series;

/** The read-only state of a {@link ReductionKernel} for {@code barCount} consecutive bars. */
public record PartState(int barCount, double[][] components) {
  static int countBars(PartState[] parts) {
    int barCount = 0;
    for (PartState part : parts) {
      barCount += part.barCount;
    }
    return barCount;
  }
}
