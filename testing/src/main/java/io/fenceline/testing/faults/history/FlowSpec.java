package io.fenceline.testing.faults.history;

import io.fenceline.core.Times;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The parameters of the workload's flow. Its values are small integers, so sums are exact.
 *
 * @param keys the keys that the flow reads; empty for all keys
 * @param startTime where the state of a {@link FlowShape#STATE} begins
 * @param calendar empty, or one whose sessions leave no gap, so that it changes no value
 */
public record FlowSpec(
    String dataset,
    long barMillis,
    long delayMillis,
    int lookback,
    int offset,
    List<String> keys,
    FlowShape shape,
    long startTime,
    String calendar) {
  /** Creates a {@link FlowShape#SUM}. */
  public FlowSpec(
      String dataset,
      long barMillis,
      long delayMillis,
      int lookback,
      int offset,
      List<String> keys) {
    this(dataset, barMillis, delayMillis, lookback, offset, keys, FlowShape.SUM, 0, "");
  }

  /** Creates a flow over all keys. */
  public FlowSpec(String dataset, long barMillis, long delayMillis, int lookback, int offset) {
    this(dataset, barMillis, delayMillis, lookback, offset, List.of());
  }

  public FlowSpec withOffset(int newOffset) {
    return new FlowSpec(
        dataset, barMillis, delayMillis, lookback, newOffset, keys, shape, startTime, calendar);
  }

  public FlowSpec withShape(FlowShape newShape) {
    return new FlowSpec(
        dataset, barMillis, delayMillis, lookback, offset, keys, newShape, startTime, calendar);
  }

  public FlowSpec withState(long newStartTime) {
    return new FlowSpec(
        dataset,
        barMillis,
        delayMillis,
        lookback,
        offset,
        keys,
        FlowShape.STATE,
        newStartTime,
        calendar);
  }

  public FlowSpec withCalendar(String newCalendar) {
    return new FlowSpec(
        dataset, barMillis, delayMillis, lookback, offset, keys, shape, startTime, newCalendar);
  }

  public String getFlowName() {
    return "fault_%s_%d".formatted(shape == FlowShape.READER ? "reader" : "load", offset);
  }

  /** Half of the flows have the same universe, and the others only the same liquidity. */
  public int getUniverseKeyCount() {
    return offset % 2 == 0 ? 20 : 5 + offset / 10;
  }

  public boolean readsKey(String key) {
    return keys.isEmpty() || keys.contains(key);
  }

  public long getBarNanos() {
    return TimeUnit.MILLISECONDS.toNanos(barMillis);
  }

  public long getDelayNanos() {
    return TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  /** Returns the last window end at or before {@code time}. */
  public long alignTime(long time) {
    return time - Math.floorMod(time, getBarNanos());
  }

  public String formatSource() {
    String keyClause =
        keys.isEmpty() ? "" : " keys [\"%s\"]".formatted(String.join("\", \"", keys));
    String input =
        shape == FlowShape.READER ? "fault_load_%d@latest".formatted(offset) : getName(dataset);
    return """
    flow %s
    input "%s" as d%s
    %s
    bar %dms
    delay %dms
    param offset = %d
    %s
    output excess = total - cs_max(total) + offset
    """
        .formatted(
            getFlowName(),
            input,
            keyClause,
            calendar.isEmpty() ? "" : "calendar " + calendar,
            barMillis,
            delayMillis,
            offset,
            formatOutputs());
  }

  /** Returns the cluster's name of a dataset, which a history suffixes with "#" after a revert. */
  public static String getName(String dataset) {
    return dataset.replace("#", "");
  }

  private String formatOutputs() {
    return switch (shape) {
      case SUM, LATEST ->
          """
          output total = ts_sum(sum(d.value), %d, min_count = 1)
          output record_count = count(d.value)
          output last_value = %s
          """
              .formatted(
                  lookback,
                  shape == FlowShape.SUM
                      ? "last(d.value)"
                      : "latest(d.value, %dms)"
                          .formatted(FlowShape.MAX_AGE_LOOKBACK_COUNT * lookback * barMillis));
      case UNIVERSE ->
          """
          let volume = sum(d.value)
          let liquidity = ts_median(volume, %1$d, min_count = 1) + ts_sum(volume, %1$d, min_count = 1)
          let inside(x) = if(cs_top(liquidity, %2$d), x, null)
          output total = ts_sum(inside(volume), %3$d, min_count = 1)
          output record_count = inside(count(d.value))
          output last_value = inside(liquidity)
          """
              .formatted(FlowShape.LIQUIDITY_BAR_COUNT, getUniverseKeyCount(), lookback);
      case READER ->
          """
          output total = ts_sum(last(d.total), %d, min_count = 1)
          output record_count = last(d.record_count)
          output last_value = last(d.last_value)
          """
              .formatted(FlowShape.READER_BAR_COUNT);
      case STATE ->
          """
          start %s
          state balance = coalesce(prior(balance), 0) + coalesce(sum(d.value), 0)
          output total = balance
          output record_count = count(d.value)
          output last_value = last(d.value)
          """
              .formatted(Times.format(startTime));
    };
  }
}
