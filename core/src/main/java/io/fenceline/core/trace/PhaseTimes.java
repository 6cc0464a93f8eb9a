package io.fenceline.core.trace;

import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** A duration divided into phases. {@code nanosByPhase} is in phase order, and has no zeros. */
public record PhaseTimes(Map<Phase, Long> nanosByPhase) {
  public static final PhaseTimes EMPTY = new PhaseTimes(Map.of());

  public PhaseTimes {
    var sorted = new EnumMap<Phase, Long>(Phase.class);
    sorted.putAll(nanosByPhase);
    sorted.values().removeIf(nanos -> nanos <= 0);
    nanosByPhase = Collections.unmodifiableMap(sorted);
  }

  public long getNanos(Phase phase) {
    return nanosByPhase.getOrDefault(phase, 0L);
  }

  /** Returns the time spent computing, which contention for cores does not lengthen. */
  public long getWorkNanos() {
    return getNanos(Phase.EVALUATION) + getNanos(Phase.PLUGIN);
  }

  public long sumNanos() {
    return nanosByPhase.values().stream().mapToLong(Long::longValue).sum();
  }

  /** A negative {@code nanos} subtracts, down to zero. */
  public PhaseTimes addNanos(Phase phase, long nanos) {
    var sums = new HashMap<>(nanosByPhase);
    sums.merge(phase, nanos, Long::sum);
    return new PhaseTimes(sums);
  }

  public PhaseTimes addTimes(PhaseTimes other) {
    var sums = new HashMap<>(nanosByPhase);
    other.nanosByPhase.forEach((phase, nanos) -> sums.merge(phase, nanos, Long::sum));
    return new PhaseTimes(sums);
  }

  /** Returns the same proportions with a sum of exactly {@code totalNanos}, unless it is empty. */
  public PhaseTimes scaleTo(long totalNanos) {
    var scaled = new HashMap<Phase, Long>();
    long remainingNanos = totalNanos;
    long remainingWeight = sumNanos();
    for (Map.Entry<Phase, Long> entry : nanosByPhase.entrySet()) {
      long nanos = Math.round(remainingNanos * ((double) entry.getValue() / remainingWeight));
      scaled.put(entry.getKey(), nanos);
      remainingNanos -= nanos;
      remainingWeight -= entry.getValue();
    }
    return new PhaseTimes(scaled);
  }
}
