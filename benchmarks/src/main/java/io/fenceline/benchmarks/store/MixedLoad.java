package io.fenceline.benchmarks.store;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** Writers of every urgency at once, which together ask for more than a disk can write. */
final class MixedLoad {
  private static final int PART_BYTE_COUNT = 4 << 20;
  private static final int SATURATING_WRITER_COUNT = 8;
  private static final int SHORT_RUN_PART_COUNT = 3;
  private static final Duration SHORT_RUN_PAUSE = Duration.ofMillis(150);
  private static final Duration COMMIT_PAUSE = Duration.ofMillis(10);
  private static final long DURATION_NANOS = 4 * Times.SECOND;

  private final List<StreamWriter> writers;
  private final byte[] content = new byte[PART_BYTE_COUNT];
  private final List<CompletableFuture<?>> loops = new ArrayList<>();
  private final long endNanos = System.nanoTime() + DURATION_NANOS;

  /** Uses the first three of {@code writers}. */
  MixedLoad(List<StreamWriter> writers) {
    this.writers = writers;
    new SplittableRandom(1).nextBytes(content);
  }

  String measureLatencies() {
    LongAdder longByteCount = startSaturatingWriters(Urgency.LONG);
    LongAdder backgroundByteCount = startSaturatingWriters(Urgency.BACKGROUND);
    Recorder shortRuns = startLoop(SHORT_RUN_PAUSE, this::stageShortRun);
    Recorder commits = startLoop(COMMIT_PAUSE, () -> writers.get(2).commitWindow(5_000));
    loops.forEach(Futures::await);
    return "long %d MB/s, background %d MB/s%n  12 MiB of a short run %s%n  a live window's commit %s"
        .formatted(
            longByteCount.sum() * 1_000 / DURATION_NANOS,
            backgroundByteCount.sum() * 1_000 / DURATION_NANOS,
            LatencyProbe.describeLatencies(shortRuns),
            LatencyProbe.describeLatencies(commits));
  }

  private LongAdder startSaturatingWriters(Urgency urgency) {
    var byteCount = new LongAdder();
    for (int index = 0; index < SATURATING_WRITER_COUNT; index++) {
      startLoop(
          Duration.ZERO,
          () -> {
            writers.getFirst().stageContent(content, urgency);
            byteCount.add(content.length);
          });
    }
    return byteCount;
  }

  private void stageShortRun() {
    StreamWriter.runConcurrently(
        IntStream.range(0, SHORT_RUN_PART_COUNT).mapToObj(_ -> writers.get(1)).toList(),
        writer -> writer.stageContent(content, Urgency.SHORT));
  }

  private Recorder startLoop(Duration pause, Runnable call) {
    var latencies = new Recorder(3);
    Runnable loop =
        () -> {
          for (long startNanos; (startNanos = System.nanoTime()) < endNanos; Futures.sleep(pause)) {
            call.run();
            latencies.recordValue(System.nanoTime() - startNanos);
          }
        };
    loops.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
    return latencies;
  }
}
