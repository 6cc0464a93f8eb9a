package io.fenceline.benchmarks.store;

import io.fenceline.core.BlobRef;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Stages a new blob and reads an old one at fixed intervals, open-loop, each on its own thread. */
final class LatencyProbe {
  private static final long INTERVAL_NANOS = 10 * Times.MILLISECOND;

  private final StreamWriter writer;
  private final int blobByteCount;
  private final BlobRef oldBlob;
  private final Recorder stagingLatencies = new Recorder(3);
  private final Recorder readLatencies = new Recorder(3);
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  LatencyProbe(StreamWriter writer, int blobByteCount) {
    this.writer = writer;
    this.blobByteCount = blobByteCount;
    oldBlob = writer.stageBlob(blobByteCount).toBlobRef();
    completion = CompletableFuture.runAsync(this::sendProbes, Thread.ofPlatform().daemon()::start);
  }

  static String describeLatencies(Recorder latencies) {
    Histogram histogram = latencies.getIntervalHistogram();
    return "p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)"
        .formatted(
            histogram.getValueAtPercentile(50) / 1e6,
            histogram.getValueAtPercentile(99) / 1e6,
            histogram.getMaxValue() / 1e6,
            histogram.getTotalCount());
  }

  String stopAndDescribe() {
    isStopped = true;
    Futures.await(completion);
    return "stage %s; read %s"
        .formatted(describeLatencies(stagingLatencies), describeLatencies(readLatencies));
  }

  private void sendProbes() {
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    for (long dueNanos = System.nanoTime(); !isStopped; dueNanos += INTERVAL_NANOS) {
      Futures.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      probes.add(startProbe(() -> writer.stageBlob(blobByteCount), dueNanos, stagingLatencies));
      probes.add(startProbe(() -> writer.verifyBlob(oldBlob), dueNanos, readLatencies));
    }
    probes.forEach(Futures::await);
  }

  private static CompletableFuture<Void> startProbe(
      Runnable call, long dueNanos, Recorder latencies) {
    return CompletableFuture.runAsync(call, Thread::startVirtualThread)
        .thenRun(() -> latencies.recordValue(System.nanoTime() - dueNanos));
  }
}
