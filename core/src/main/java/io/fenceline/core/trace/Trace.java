package io.fenceline.core.trace;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one thread's time into {@link Phase}s. Code marks only where it waits:
 *
 * <pre>{@code
 * try (var _ = Trace.enterPhase(Phase.MEMORY)) { reservation.join(); }
 * }</pre>
 *
 * <p>The thread's CPU time is {@code EVALUATION}, its time in the run queue is {@code CORES}, and
 * the rest belongs to the innermost span. A span takes a few microseconds, and does nothing on a
 * thread without a trace.
 *
 * <p>Invariant: the phases add up to the elapsed time. Confined to its thread.
 */
@SuppressWarnings("EnumOrdinal") // An array keeps a span free of boxing.
public final class Trace implements AutoCloseable {
  private static final ThreadLocal<@Nullable Trace> CURRENT = new ThreadLocal<>();
  private static final Phase[] PHASES = Phase.values();

  /** A result, and the time that it took. */
  public record Timed<T>(T value, PhaseTimes times) {}

  /** A wait of the thread. Spans must be closed in the reverse order of their opening. */
  public static final class Span implements AutoCloseable {
    private final @Nullable Trace trace;
    private final @Nullable Span parent;
    private final Phase phase;
    private long blockedNanos;
    private PhaseTimes proportions = PhaseTimes.EMPTY;

    private Span(@Nullable Trace trace, @Nullable Span parent, Phase phase) {
      this.trace = trace;
      this.parent = parent;
      this.phase = phase;
    }

    /** Divides this wait in the proportions of the awaited work, which ran elsewhere. */
    public void divideBy(PhaseTimes awaitedTimes) {
      proportions = awaitedTimes;
    }

    @Override
    public void close() {
      if (phase == Phase.PLUGIN) {
        PluginWaits.addWaiters(-1);
      }
      if (trace != null && parent != null) {
        trace.readClocks();
        trace.span = parent;
        if (proportions.sumNanos() > 0) {
          trace.addNanos(phase, -blockedNanos);
          proportions.scaleTo(blockedNanos).nanosByPhase().forEach(trace::addNanos);
        }
      }
    }
  }

  private final @Nullable Trace outerTrace = CURRENT.get();
  private final ThreadClock clock;
  private final long[] nanosByOrdinal = new long[PHASES.length];
  private Span span;
  private long lastElapsedNanos;
  private long lastCpuNanos;
  private long lastRunQueueNanos;
  private long parallelWorkNanos;

  Trace(ThreadClock clock, Phase defaultPhase) {
    this.clock = clock;
    span = new Span(this, null, defaultPhase);
    lastCpuNanos = clock.readCpuNanos();
    lastRunQueueNanos = clock.readRunQueueNanos();
    lastElapsedNanos = clock.readElapsedNanos();
    CURRENT.set(this);
  }

  /**
   * Traces the calling thread until it is closed. A virtual thread has no CPU clock, so all its
   * time outside spans is {@code EVALUATION}.
   */
  public static Trace start() {
    return Thread.currentThread().isVirtual()
        ? startElapsed(Phase.EVALUATION)
        : new Trace(new ThreadClock.Platform(), Phase.PAUSE);
  }

  /** Traces only elapsed times. The time outside spans belongs to {@code defaultPhase}. */
  public static Trace startElapsed(Phase defaultPhase) {
    return new Trace(new ThreadClock(), defaultPhase);
  }

  /** Runs {@code work} under {@link #startElapsed}, for {@link Span#divideBy}. */
  public static <T> Timed<T> measureCall(Phase defaultPhase, Supplier<T> work) {
    try (var _ = startElapsed(defaultPhase)) {
      return new Timed<>(work.get(), readTimes());
    }
  }

  public static Span enterPhase(Phase phase) {
    if (phase == Phase.PLUGIN) {
      PluginWaits.addWaiters(1);
    }
    Trace trace = CURRENT.get();
    if (trace == null) {
      return new Span(null, null, phase);
    }
    trace.readClocks();
    trace.span = new Span(trace, trace.span, phase);
    return trace.span;
  }

  /** Returns the calling thread's times since its trace began, or none if it has no trace. */
  public static PhaseTimes readTimes() {
    Trace trace = CURRENT.get();
    if (trace == null) {
      return PhaseTimes.EMPTY;
    }
    trace.readClocks();
    var nanosByPhase = new EnumMap<Phase, Long>(Phase.class);
    for (Phase phase : PHASES) {
      nanosByPhase.put(phase, trace.nanosByOrdinal[phase.ordinal()]);
    }
    return new PhaseTimes(nanosByPhase);
  }

  /** Returns the CPU time of the calling thread's work, with that of its helper threads. */
  public static long readWorkNanos() {
    Trace trace = CURRENT.get();
    return trace == null ? 0 : readTimes().getWorkNanos() + trace.parallelWorkNanos;
  }

  /** Returns what reads the calling thread's time in the run queue, from any thread. */
  public static LongSupplier getRunQueueReader() {
    Trace trace = CURRENT.get();
    return trace == null ? () -> 0 : trace.clock::readRunQueueNanos;
  }

  /** Counts CPU time that helper threads spent for the calling one, and that no phase has. */
  public static void addParallelWork(long nanos) {
    Trace trace = CURRENT.get();
    if (trace != null) {
      trace.parallelWorkNanos += nanos;
    }
  }

  /** Returns what {@link #readTimes} does, and starts again from zero. No span may be open. */
  public static PhaseTimes takeTimes() {
    PhaseTimes times = readTimes();
    Trace trace = CURRENT.get();
    if (trace != null) {
      Arrays.fill(trace.nanosByOrdinal, 0);
    }
    return times;
  }

  @Override
  public void close() {
    clock.close();
    CURRENT.set(outerTrace);
  }

  private void readClocks() {
    long cpuTotalNanos = clock.readCpuNanos();
    long runQueueTotalNanos = clock.readRunQueueNanos();
    long elapsedNanos = Math.max(0, clock.readElapsedNanos() - lastElapsedNanos);
    // The clocks are not read at the same instant. An excess is carried over to the next interval.
    long cpuNanos = Math.clamp(cpuTotalNanos - lastCpuNanos, 0, elapsedNanos);
    long runQueueNanos =
        Math.clamp(runQueueTotalNanos - lastRunQueueNanos, 0, elapsedNanos - cpuNanos);
    long blockedNanos = elapsedNanos - cpuNanos - runQueueNanos;
    addNanos(Phase.EVALUATION, cpuNanos);
    addNanos(Phase.CORES, runQueueNanos);
    addNanos(span.phase, blockedNanos);
    span.blockedNanos += blockedNanos;
    lastElapsedNanos += elapsedNanos;
    lastCpuNanos += cpuNanos;
    lastRunQueueNanos += runQueueNanos;
  }

  private void addNanos(Phase phase, long nanos) {
    nanosByOrdinal[phase.ordinal()] += nanos;
  }
}
