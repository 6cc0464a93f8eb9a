package io.fenceline.benchmarks.store;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Urgency;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.transport.Payload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Stages, commits and verifies blobs of random content under a stream's lease. Thread-safe, except
 * that one thread commits.
 */
final class StreamWriter {
  private final NodeContext context;
  private final LeasedStream stream;
  private final BlobClient blobClient;
  private final AtomicLong nextPart = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();

  StreamWriter(NodeContext context, LeasedStream stream) {
    this.context = context;
    this.stream = stream;
    blobClient = new BlobClient(context);
  }

  static void runConcurrently(List<StreamWriter> writers, Consumer<StreamWriter> action) {
    writers.stream()
        .map(writer ->
            CompletableFuture.runAsync(() -> action.accept(writer), Thread::startVirtualThread))
        .toList()
        .forEach(Futures::await);
  }

  long getBlobCount() {
    return nextPart.get();
  }

  long getCommitCount() {
    return commitCount.get();
  }

  StagedBlob stageBlob(int byteCount) {
    BlobId blobId = stream.lease().getBlobId(nextPart.getAndIncrement());
    return blobClient.stage(blobId, generateContent(blobId.part(), byteCount));
  }

  void stageContent(byte[] content, Urgency urgency) {
    BlobId blobId = stream.lease().getBlobId(nextPart.getAndIncrement());
    blobClient.stage(blobId, Payload.of(content), SpacePriority.BULK, urgency);
  }

  void commitWindow(int byteCount) {
    var part =
        new OutputPart(
            new WindowRange(getCommitCount(), getCommitCount() + 1),
            stageBlob(byteCount),
            new InputState(ContentHash.ZERO, List.of()));
    context.getGroupClient().call(new CommitOutput(stream.lease(), List.of(part)));
    commitCount.incrementAndGet();
  }

  /** Reads a blob from the stores, and compares it with what was staged. */
  void verifyBlob(BlobRef blob) {
    verifyContent(blob, blob.blobId().part());
  }

  /** Verifies every published window of a stream that has committed all its blobs. */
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
        verifyContent(publication.blob(), windowIndex++);
      }
    }
  }

  private void verifyContent(BlobRef blob, long expectedPart) {
    if (!Arrays.equals(blobClient.read(blob), generateContent(expectedPart, blob.byteCount()))) {
      throw new IllegalStateException("The content differs in " + blob);
    }
  }

  private byte[] generateContent(long part, int byteCount) {
    byte[] content = new byte[byteCount];
    new SplittableRandom(Objects.hash(stream.runId(), part)).nextBytes(content);
    return content;
  }
}
