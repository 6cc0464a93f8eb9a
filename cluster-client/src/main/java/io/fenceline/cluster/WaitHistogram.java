package io.fenceline.cluster;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.cluster.WaitSeries;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The durations of one kind of wait, as a whole and for each {@link Phase} that took any time.
 * Gateways export it as {@code fenceline_NAME_seconds}. Thread-safe.
 */
public final class WaitHistogram {
  /** The bounds of {@link #readCounters}. */
  public static final List<Integer> COUNTER_BOUNDS_MILLIS = List.of(5, 10, 25, 50, 100, 250, 1_000);

  private static final String PHASE_LABEL = "phase";

  /** A wait of one thread, which is recorded when it is closed. */
  public final class Recording implements AutoCloseable {
    private final Trace trace = Trace.start();

    private Recording() {}

    @Override
    public void close() {
      try (trace) {
        recordWait(Trace.readTimes());
      }
    }
  }

  private final String name;
  private final Histogram histogram;

  WaitHistogram(String name) {
    this.name = name;
    histogram =
        Histogram.builder()
            .name(name)
            .labelNames(PHASE_LABEL)
            .classicOnly()
            .classicUpperBounds(WaitSeries.listBoundSeconds())
            .withoutExemplars()
            .build();
  }

  public static String getBucketCounterName(String name, int boundMillis) {
    return name + "_within_" + boundMillis + "_ms_total";
  }

  public static String getCallCounterName(String name) {
    return name + "_calls_total";
  }

  /** Starts a {@link Trace} of the calling thread. */
  public Recording startRecording() {
    return new Recording();
  }

  /** Records the duration of {@code call}, if it succeeds. */
  public <T> T measureCall(Supplier<T> call) {
    long startNanos = System.nanoTime();
    T result = call.get();
    recordWait(System.nanoTime() - startNanos);
    return result;
  }

  public void recordWait(long nanos) {
    recordPhase(WaitSeries.TOTAL, nanos);
  }

  public void recordWait(PhaseTimes times) {
    recordWait(times.sumNanos());
    times.nanosByPhase().forEach((phase, nanos) -> recordPhase(phase.getLabel(), nanos));
  }

  List<WaitSeries> listSeries() {
    return histogram.collect().getDataPoints().stream()
        .map(point ->
            new WaitSeries(
                name,
                requireNonNull(point.getLabels().get(PHASE_LABEL)),
                point.getClassicBuckets().stream().map(ClassicHistogramBucket::getCount).toList(),
                point.getSum()))
        .toList();
  }

  /** Returns the whole waits as cumulative counters, which appear with the first wait. */
  Map<String, Long> readCounters() {
    Map<String, Long> counters = new HashMap<>();
    for (WaitSeries series : listSeries()) {
      if (series.phase().equals(WaitSeries.TOTAL)) {
        COUNTER_BOUNDS_MILLIS.forEach(bound ->
            counters.put(getBucketCounterName(name, bound), series.countWaitsWithin(bound)));
        counters.put(getCallCounterName(name), series.countWaits());
      }
    }
    return counters;
  }

  private void recordPhase(String phase, long nanos) {
    histogram.labelValues(phase).observe(Unit.nanosToSeconds(Math.max(0, nanos)));
  }
}
