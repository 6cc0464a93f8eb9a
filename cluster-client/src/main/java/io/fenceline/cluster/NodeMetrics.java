package io.fenceline.cluster;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * A node's named counters and gauges. Heartbeats carry them to the catalog, and gateways export
 * them. Names are snake_case. Thread-safe.
 */
public final class NodeMetrics {
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, LongSupplier> gauges = new ConcurrentHashMap<>();

  /** Returns the counter of that name, creating it at first use. */
  public LongAdder getCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }

  public void registerGauge(String name, LongSupplier gauge) {
    gauges.put(name, gauge);
  }

  public Map<String, Long> readValues() {
    Map<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.sum()));
    gauges.forEach((name, gauge) -> values.put(name, gauge.getAsLong()));
    return values;
  }
}
