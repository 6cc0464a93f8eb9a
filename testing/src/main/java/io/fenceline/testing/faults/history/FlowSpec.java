package io.fenceline.testing.faults.history;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The parameters of the workload's flow. Its values are small integers, so sums are exact.
 *
 * @param keys the keys that the flow reads; empty for all keys
 */
public record FlowSpec(
    String dataset, long barMillis, long delayMillis, int lookback, int offset, List<String> keys) {
  /** Creates a flow over all keys. */
  public FlowSpec(String dataset, long barMillis, long delayMillis, int lookback, int offset) {
    this(dataset, barMillis, delayMillis, lookback, offset, List.of());
  }

  public FlowSpec withOffset(int newOffset) {
    return new FlowSpec(dataset, barMillis, delayMillis, lookback, newOffset, keys);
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
    return """
    flow fault_load_%d
    input "%s" as d%s
    bar %dms
    delay %dms
    param offset = %d
    output total = ts_sum(sum(d.value), %d, min_count = 1)
    output record_count = count(d.value)
    output last_value = last(d.value)
    output excess = total - cs_max(total) + offset
    """
        .formatted(offset, dataset, keyClause, barMillis, delayMillis, offset, lookback);
  }
}
