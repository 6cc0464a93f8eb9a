package io.fenceline.engine.staged;

/**
 * The bars and steps of a {@link TileSeries}, which are equal in all tiles.
 *
 * @param clock the steps at which the series is read. A bar's <em>base step</em> is the first of
 *     them from that bar on
 * @param retention the greatest age at which a step reads a bar
 */
record SeriesLayout(BarAxis axis, BarAxis clock, int retention) {
  int getBarCount() {
    return axis.getCount();
  }

  /** Returns, by step index, the number of bars whose base step is earlier. */
  int[] countEarlierBars() {
    int[] counts = new int[clock.getCount()];
    for (int step = 1; step < counts.length; step++) {
      counts[step] = axis.findCeiling(clock.bars[step - 1] + 1);
    }
    return counts;
  }

  /** Returns, by step index, the index of the oldest bar that the step reads. */
  int[] findOldestBars() {
    return axis.findCeilings(clock, -retention);
  }
}
