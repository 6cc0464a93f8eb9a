package io.fenceline.cluster;

import io.fenceline.protocol.cluster.WaitSeries;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * A node's named counters, gauges and histograms. Heartbeats carry the first two to the catalog,
 * and gateways export all. Names are snake_case. Thread-safe.
 */
public final class NodeMetrics {
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, LongSupplier> gauges = new ConcurrentHashMap<>();
  private final Map<String, WaitHistogram> histograms = new ConcurrentHashMap<>();
  private final Set<WaitHistogram> countedHistograms = ConcurrentHashMap.newKeySet();

  /** Returns the counter of that name, creating it at first use. */
  public LongAdder getCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }

  public void registerGauge(String name, LongSupplier gauge) {
    gauges.put(name, gauge);
  }

  /** Returns the histogram of that name, creating it at first use. */
  public WaitHistogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, WaitHistogram::new);
  }

  /** As {@link #getHistogram}, for one whose buckets are also among the node's counters. */
  public WaitHistogram getCountedHistogram(String name) {
    WaitHistogram histogram = getHistogram(name);
    countedHistograms.add(histogram);
    return histogram;
  }

  public List<WaitSeries> listWaitSeries() {
    return histograms.values().stream().flatMap(each -> each.listSeries().stream()).toList();
  }

  public Map<String, Long> readValues() {
    Map<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.sum()));
    gauges.forEach((name, gauge) -> values.put(name, gauge.getAsLong()));
    countedHistograms.forEach(histogram -> values.putAll(histogram.readCounters()));
    return values;
  }
}
