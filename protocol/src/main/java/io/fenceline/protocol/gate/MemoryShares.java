package io.fenceline.protocol.gate;

/**
 * The division of a worker's memory among the classes of runs, which the worker's pool enforces and
 * the scheduler predicts. {@code researchBytes} is what streams leave of {@code poolBytes}.
 */
public final class MemoryShares {
  private MemoryShares() {}

  /** Returns the memory that short runs get even if longer ones hold the rest. */
  public static long computeShortPart(long researchBytes, long poolBytes) {
    return Math.min(researchBytes / 2, poolBytes / 4);
  }

  /** Returns the total of medium and long runs above which a long one waits. */
  public static long computeLongLimit(long researchBytes, long poolBytes) {
    return researchBytes - computeShortPart(researchBytes, poolBytes);
  }

  /** Likewise for a medium run. It ends soon, and so may use half of the short part. */
  public static long computeMediumLimit(long researchBytes, long poolBytes) {
    return researchBytes - computeShortPart(researchBytes, poolBytes) / 2;
  }
}
