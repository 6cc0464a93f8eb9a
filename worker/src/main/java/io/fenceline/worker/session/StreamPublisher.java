package io.fenceline.worker.session;

import io.fenceline.cluster.Batcher;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.core.trace.Trace.Timed;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.CommitSharedBlob;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.GateCommand.SliceOutcome;
import io.fenceline.protocol.lease.Lease;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages and commits the windows of a step together: those of one shard's live streams are slices
 * of one blob, which is staged under the first stream's lease. Each keeps its own token, hash and
 * publication.
 *
 * <p>A stream whose slice is not committed publishes its parts alone, so a stale token or a
 * rejected commit affects no other stream's outcome. Thread-safe.
 */
final class StreamPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamPublisher.class);

  /** A batch stays open while the shard's streams keep arriving: journal/stream-batches.md. */
  private static final Duration MAX_GAP = Duration.ofMillis(6);

  private static final Duration MAX_DELAY = Duration.ofMillis(40);

  /** Keeps a batch below the size of a bulk request, which would queue behind batch results. */
  private static final int FULL_BYTE_COUNT = 512 << 10;

  /** The first {@code partCount} parts are committed, and the last of them has {@code overlaps}. */
  record Outcome(int partCount, List<WindowRange> overlaps) {
    private static final Outcome NOT_COMMITTED = new Outcome(0, List.of());

    /**
     * The gate takes a lease's slices only in order, so a committed one implies those before it.
     */
    static Outcome of(List<SliceOutcome> slices) {
      for (int count = slices.size(); count > 0; count--) {
        CommitResult result = slices.get(count - 1).result();
        if (result != null) {
          return new Outcome(count, result.overlaps());
        }
      }
      return NOT_COMMITTED;
    }
  }

  private record Submission(
      Lease lease,
      BlobWriter writer,
      List<ResultPart> parts,
      CompletableFuture<Timed<Outcome>> outcome) {}

  private final GroupClient groupClient;
  private final WaitHistogram commitLatencies;
  private final Batcher<GroupId, Submission> batcher = new Batcher<>(MAX_GAP, MAX_DELAY);
  private final Map<GroupId, Integer> streamCounts = new ConcurrentHashMap<>();

  StreamPublisher(GroupClient groupClient, WaitHistogram commitLatencies) {
    this.groupClient = groupClient;
    this.commitLatencies = commitLatencies;
  }

  /** Makes the batches of {@code groupId} expect one more stream, until {@code lease} ends. */
  void addStream(GroupId groupId, AttemptLease lease) {
    streamCounts.merge(groupId, 1, Integer::sum);
    lease.onEnded(() -> streamCounts.merge(groupId, -1, Integer::sum));
  }

  static boolean canShare(PartBuffer parts) {
    return parts.getByteCount() < FULL_BYTE_COUNT;
  }

  /**
   * Blocks until the batch has ended. The parts after the outcome's are certain not to be
   * committed. A stream that is behind has several, since each step has its own provenance.
   *
   * @throws FencelineException if the gate has not answered
   */
  Outcome publishParts(Lease lease, BlobWriter writer, List<ResultPart> parts) {
    var submission = new Submission(lease, writer, parts, new CompletableFuture<>());
    long startNanos = System.nanoTime();
    try (var span = Trace.enterPhase(Phase.QUEUE)) {
      List<Submission> batch = batcher.joinBatch(lease.groupId(), submission, this::isFull);
      if (!batch.isEmpty()) {
        publishBatch(batch);
      }
      Timed<Outcome> outcome = Futures.await(submission.outcome());
      long otherNanos = System.nanoTime() - startNanos - outcome.times().sumNanos();
      span.divideBy(outcome.times().addNanos(Phase.QUEUE, otherNanos));
      return outcome.value();
    }
  }

  private boolean isFull(List<Submission> batch) {
    return batch.size() >= streamCounts.getOrDefault(batch.getFirst().lease().groupId(), 0)
        || countBytes(batch) >= FULL_BYTE_COUNT;
  }

  private void publishBatch(List<Submission> batch) {
    try (var _ = Trace.startElapsed(Phase.STAGING)) {
      boolean isShared = batch.size() > 1 || batch.getFirst().parts().size() > 1;
      CommitSharedBlob commit = isShared ? stageBatch(batch) : null;
      List<SliceOutcome> slices = commit == null ? null : sendCommit(commit);
      PhaseTimes times = Trace.readTimes();
      int endIndex = 0;
      for (Submission submission : batch) {
        int startIndex = endIndex;
        endIndex += submission.parts().size();
        Outcome outcome =
            slices == null
                ? Outcome.NOT_COMMITTED
                : Outcome.of(slices.subList(startIndex, endIndex));
        submission.outcome().complete(new Timed<>(outcome, times));
      }
    } catch (RuntimeException | Error e) {
      batch.forEach(submission -> submission.outcome().completeExceptionally(e));
    }
  }

  /** Returns null if the stores refuse the blob, as they do if the first lease has ended. */
  private static @Nullable CommitSharedBlob stageBatch(List<Submission> batch) {
    var content = ByteBuffer.allocate(countBytes(batch));
    List<SliceCommit> slices = new ArrayList<>();
    for (Submission submission : batch) {
      for (ResultPart part : submission.parts()) {
        int offset = content.position();
        content.put(part.content());
        // The hash is that of the very bytes whose receipts the stores sign.
        MessageDigest digest = ContentHash.createDigest();
        digest.update(content.array(), offset, content.position() - offset);
        slices.add(part.toSliceCommit(submission.lease(), ContentHash.fromDigest(digest)));
      }
    }
    Submission first = batch.getFirst();
    try {
      return new CommitSharedBlob(first.lease(), first.writer().stageBlob(content.array()), slices);
    } catch (FencelineException e) {
      LOGGER.info("{} streams publish separately: {}", batch.size(), e.getMessage());
      return null;
    }
  }

  private List<SliceOutcome> sendCommit(CommitSharedBlob commit) {
    try (var _ = Trace.enterPhase(Phase.COMMIT)) {
      return commitLatencies.measureCall(
          () -> groupClient.call(commit, AttemptLease.RETRY_TIMEOUT));
    }
  }

  private static int countBytes(List<Submission> batch) {
    return batch.stream()
        .flatMap(submission -> submission.parts().stream())
        .mapToInt(part -> part.content().length)
        .sum();
  }
}
