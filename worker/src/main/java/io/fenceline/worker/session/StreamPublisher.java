package io.fenceline.worker.session;

import io.fenceline.cluster.Batcher;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.core.trace.Trace.Timed;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.GateBatch.CommitOutcome;
import io.fenceline.protocol.gate.GateBatch.CommitOutputs;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.lease.Lease;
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
 * Stages and commits the windows of a step together: those of one shard's live streams share a
 * request to each store, and one log entry. Each keeps its own blob, token and receipts.
 *
 * <p>It handles no failure. A stream continues alone from where its batch stopped, so a stale token
 * or a rejected commit affects no other stream's outcome. Thread-safe.
 */
final class StreamPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamPublisher.class);

  /** The longest wait for the shard's other streams. See journal/joint-commits.md. */
  private static final Duration MAX_DELAY = Duration.ofMillis(10);

  /** Keeps a batch below the size of a bulk request, which would queue behind batch results. */
  private static final int FULL_BYTE_COUNT = 512 << 10;

  /**
   * How far a part has come.
   *
   * @param blob null if it must be staged
   * @param result null if it must be committed, which may repeat a commit that succeeded
   */
  record Progress(@Nullable StagedBlob blob, @Nullable CommitResult result) {
    static final Progress NONE = new Progress(null, null);
  }

  private record Submission(
      Lease lease,
      BlobWriter writer,
      ResultPart part,
      CompletableFuture<Timed<Progress>> progress) {}

  private final GroupClient groupClient;
  private final WaitHistogram commitLatencies;
  private final Batcher<GroupId, Submission> batcher = new Batcher<>(MAX_DELAY);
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

  /** Blocks until the part's batch has been committed or has failed. */
  Progress publishPart(Lease lease, BlobWriter writer, ResultPart part) {
    if (part.content().length >= FULL_BYTE_COUNT) {
      return Progress.NONE;
    }
    var submission = new Submission(lease, writer, part, new CompletableFuture<>());
    long startNanos = System.nanoTime();
    try (var span = Trace.enterPhase(Phase.QUEUE)) {
      List<Submission> batch = batcher.joinBatch(lease.groupId(), submission, this::isFull);
      if (!batch.isEmpty()) {
        try (var _ = Trace.startElapsed(Phase.STAGING)) {
          publishBatch(batch);
        }
      }
      Timed<Progress> progress = submission.progress().join();
      long otherNanos = System.nanoTime() - startNanos - progress.times().sumNanos();
      span.divideBy(progress.times().addNanos(Phase.QUEUE, otherNanos));
      return progress.value();
    }
  }

  private boolean isFull(List<Submission> batch) {
    return batch.size() >= streamCounts.getOrDefault(batch.getFirst().lease().groupId(), 0)
        || batch.stream().mapToInt(submission -> submission.part().content().length).sum()
            >= FULL_BYTE_COUNT;
  }

  private void publishBatch(List<Submission> batch) {
    List<StagedBlob> blobs = List.of();
    List<CommitOutcome> outcomes = List.of();
    try {
      if (batch.size() > 1) {
        blobs =
            BlobWriter.stageTogether(
                batch.stream().map(Submission::writer).toList(),
                batch.stream().map(submission -> submission.part().content()).toList());
        outcomes = commitParts(batch, blobs);
      }
    } catch (FencelineException e) {
      LOGGER.info("{} streams publish separately: {}", batch.size(), e.getMessage());
    } finally {
      PhaseTimes times = Trace.readTimes();
      for (int index = 0; index < batch.size(); index++) {
        batch
            .get(index)
            .progress()
            .complete(
                new Timed<>(
                    new Progress(
                        blobs.isEmpty() ? null : blobs.get(index),
                        outcomes.isEmpty() ? null : outcomes.get(index).result()),
                    times));
      }
    }
  }

  private List<CommitOutcome> commitParts(List<Submission> batch, List<StagedBlob> blobs) {
    List<CommitOutput> commits = new ArrayList<>();
    for (Submission submission : batch) {
      commits.add(
          new CommitOutput(
              submission.lease(),
              List.of(submission.part().toOutputPart(blobs.get(commits.size())))));
    }
    var request = new CommitOutputs(batch.getFirst().lease().groupId(), commits);
    try (var _ = Trace.enterPhase(Phase.COMMIT)) {
      return commitLatencies.measureCall(() -> groupClient.call(request));
    }
  }
}
