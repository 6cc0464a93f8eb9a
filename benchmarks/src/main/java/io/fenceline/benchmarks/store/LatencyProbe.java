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

/** Stages a blob and reads it back at fixed intervals, open-loop, each on its own thread. */
final class LatencyProbe {
  private static final long INTERVAL_NANOS = 10 * Times.MILLISECOND;

  private final StreamWriter writer;
  private final int blobByteCount;
  private final Recorder stagingLatencies = new Recorder(3);
  private final Recorder readLatencies = new Recorder(3);
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  LatencyProbe(StreamWriter writer, int blobByteCount) {
    this.writer = writer;
    this.blobByteCount = blobByteCount;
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
    long startNanos = System.nanoTime();
    while (!isStopped) {
      long dueNanos = startNanos + probes.size() * INTERVAL_NANOS;
      Futures.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      probes.add(CompletableFuture.runAsync(() -> sendProbe(dueNanos), Thread::startVirtualThread));
    }
    probes.forEach(Futures::await);
  }

  private void sendProbe(long dueNanos) {
    BlobRef blob = writer.stageBlob(blobByteCount).toBlobRef();
    long stagedNanos = System.nanoTime();
    stagingLatencies.recordValue(stagedNanos - dueNanos);
    writer.verifyBlob(blob);
    readLatencies.recordValue(System.nanoTime() - stagedNanos);
  }
}
