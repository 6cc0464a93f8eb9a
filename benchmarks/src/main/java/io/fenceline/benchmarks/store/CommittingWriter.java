package io.fenceline.benchmarks.store;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.GateCommand.CommitOutput;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.OutputPart;
import io.fenceline.rpc.gate.Publication;
import io.fenceline.rpc.gate.WindowRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Recorder;

/** Stages and commits one window of a stream at fixed intervals, open-loop, on its own thread. */
final class CommittingWriter {
  private static final int BLOB_BYTE_COUNT = 10_000;
  private static final long COMMIT_INTERVAL_NANOS = Times.SECOND / 5;

  private final NodeContext context;
  private final LeasedStream stream;
  private final BlobClient blobClient;
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong dueNanos =
      new AtomicLong(
          System.nanoTime() + ThreadLocalRandom.current().nextLong(COMMIT_INTERVAL_NANOS));
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  /** Starts writing, and records the nanoseconds from each window's due time to its commit. */
  CommittingWriter(NodeContext context, LeasedStream stream, Recorder latencies) {
    this.context = context;
    this.stream = stream;
    blobClient = new BlobClient(context);
    completion =
        CompletableFuture.runAsync(() -> commitWindows(latencies), Thread::startVirtualThread);
  }

  long getCommitCount() {
    return commitCount.get();
  }

  /** Waits until the writer has committed the windows that are due by now. */
  void awaitBacklog() {
    long nowNanos = System.nanoTime();
    while (dueNanos.get() < nowNanos && !completion.isDone()) {
      Futures.sleep(Duration.ofMillis(10));
    }
  }

  void stop() {
    isStopped = true;
    Futures.await(completion);
  }

  /** Reads every published window from the stores, and compares it with what was written. */
  void verifyPublications() {
    var gate = new GateClient(context);
    long windowIndex = 0;
    while (windowIndex < getCommitCount()) {
      List<Publication> publications =
          gate.readRun(stream.runId(), WindowRange.startingAt(windowIndex), 100, Duration.ZERO)
              .publications();
      if (publications.isEmpty()) {
        throw new IllegalStateException(
            "Window %d of %s is missing".formatted(windowIndex, stream));
      }
      for (Publication publication : publications) {
        if (!Arrays.equals(blobClient.read(publication.blob()), generateContent(windowIndex++))) {
          throw new IllegalStateException("The content differs in " + publication);
        }
      }
    }
  }

  private void commitWindows(Recorder latencies) {
    for (; !isStopped; dueNanos.addAndGet(COMMIT_INTERVAL_NANOS)) {
      Futures.sleep(Duration.ofNanos(dueNanos.get() - System.nanoTime()));
      long windowIndex = getCommitCount();
      var part =
          new OutputPart(
              new WindowRange(windowIndex, windowIndex + 1),
              blobClient.stage(stream.lease().getBlobId(windowIndex), generateContent(windowIndex)),
              new InputState(ContentHash.ZERO, List.of()));
      context.getGroupClient().call(new CommitOutput(stream.lease(), List.of(part)));
      commitCount.incrementAndGet();
      latencies.recordValue(System.nanoTime() - dueNanos.get());
    }
  }

  private byte[] generateContent(long windowIndex) {
    byte[] content = new byte[BLOB_BYTE_COUNT];
    new SplittableRandom(Objects.hash(stream.runId(), windowIndex)).nextBytes(content);
    return content;
  }
}
