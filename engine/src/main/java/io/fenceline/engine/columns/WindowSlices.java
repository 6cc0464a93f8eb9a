package io.fenceline.engine.columns;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.stream.LongStream;

/** Divides the windows of a plan without states into slices, each with an evaluator of its own. */
public final class WindowSlices {
  /** Creating a source and an evaluator, for each key. */
  private static final long SETUP_NANOS_PER_KEY = 300;

  private static final long MIN_SETUP_NANOS = 500_000;

  /** An estimated gain below this is not worth the further warm-ups. */
  private static final double MIN_GAIN = 1.05;

  private WindowSlices() {}

  /** Returns {@code count} ranges of about equal length, or one for each window if that is less. */
  public static List<WindowRange> divideEvenly(WindowRange windows, long count) {
    long sliceCount = Math.min(count, windows.getWindowCount());
    return LongStream.range(0, sliceCount)
        .mapToObj(index ->
            new WindowRange(
                windows.start() + windows.getWindowCount() * index / sliceCount,
                windows.start() + windows.getWindowCount() * (index + 1) / sliceCount))
        .toList();
  }

  /**
   * Returns a slice for each thread, or several if the keys of a mask change so much over {@code
   * windows} that the narrower rows of shorter slices outweigh their warm-ups.
   */
  public static List<WindowRange> planSlices(
      Plan plan, BlockBarSource source, WindowRange windows, int threadCount) {
    long count = threadCount;
    if (!source.hasAllKeys() && canGain(plan, source.getKeyCount(), windows, count)) {
      double nanos = estimateNanos(plan, source, windows, count);
      for (; 2 * count <= windows.getWindowCount(); count *= 2) {
        double nextNanos = estimateNanos(plan, source, windows, 2 * count);
        if (nextNanos * MIN_GAIN > nanos) {
          break;
        }
        nanos = nextNanos;
      }
    }
    return divideEvenly(windows, count);
  }

  /** Counting a slice's keys takes time too, so it needs slices much longer than their set-up. */
  private static boolean canGain(Plan plan, int keyCount, WindowRange windows, long count) {
    return (double) windows.getWindowCount() * plan.estimateWindowCost(keyCount)
        > 16.0 * count * estimateSetupNanos(plan, keyCount);
  }

  /** Takes the middle slice as typical. */
  private static double estimateNanos(
      Plan plan, BlockBarSource source, WindowRange windows, long count) {
    long length = Math.ceilDiv(windows.getWindowCount(), count);
    long first = windows.start() + (windows.getWindowCount() - length) / 2;
    int keyCount =
        (count == 1 ? source : source.selectWindows(first, first + length - 1)).getKeyCount();
    return (double) count * estimateSetupNanos(plan, keyCount)
        + (double) windows.getWindowCount() * plan.estimateWindowCost(keyCount);
  }

  private static long estimateSetupNanos(Plan plan, int keyCount) {
    return MIN_SETUP_NANOS + SETUP_NANOS_PER_KEY * keyCount + plan.estimateWarmUpCost(keyCount);
  }
}
