package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.RevisionChecks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the Kafka sources that are assigned to this gateway. Two gateways may briefly both run one;
 * the producer's fence token then lets only one of them commit. Thread-safe.
 */
public final class KafkaSupervisor implements AutoCloseable {
  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_RESTART_DELAY = Duration.ofSeconds(1);

  /**
   * Longer than the catalog's threshold of silence, because opening a session counts as activity.
   */
  private static final Duration REPEATED_FAILURE_DELAY = Duration.ofSeconds(30);

  /** No client waits for a source, and a retry would start its check from the first segment. */
  private static final Duration SEGMENT_LOAD_TIMEOUT = Duration.ofSeconds(30);

  private final IngestContext context;
  private final RevisionChecks revisionChecks;
  private final KafkaRegistry registry;
  private final Map<KafkaSource, SourceTask> tasks = new HashMap<>();
  private final PeriodicTask assignments;
  private boolean isClosed;
  private volatile int sourceCount;

  public KafkaSupervisor(IngestContext context, RevisionChecks revisionChecks) {
    this.revisionChecks = new RevisionChecks(revisionChecks, SEGMENT_LOAD_TIMEOUT);
    this.context = context;
    registry = new KafkaRegistry(context.catalog());
    assignments =
        PeriodicTask.start(
            "kafka-assignment", ASSIGNMENT_INTERVAL, () -> updateTasks(listAssignedSources()));
  }

  @Override
  public synchronized void close() {
    assignments.close();
    updateTasks(List.of());
    isClosed = true;
  }

  private List<KafkaSource> listAssignedSources() {
    return registry.listSources().stream()
        .filter(source -> context.isAssigned(source.dataset() + "/" + source.name()))
        .toList();
  }

  private synchronized void updateTasks(List<KafkaSource> sources) {
    if (isClosed) {
      return;
    }
    tasks.values().stream()
        .filter(task -> !sources.contains(task.source))
        .forEach(SourceTask::stopTask);
    tasks.keySet().retainAll(sources);
    sourceCount = sources.size();
    sources.forEach(source -> tasks.computeIfAbsent(source, SourceTask::new));
  }

  /** Starts one session after another until it is stopped. */
  private final class SourceTask {
    private final KafkaSource source;
    private final PeriodicTask sessions;
    private volatile boolean isStopped;
    private String lastError = "";

    SourceTask(KafkaSource source) {
      this.source = source;
      sessions =
          PeriodicTask.startOnPlatformThread(
              "kafka-" + source.name(), MIN_RESTART_DELAY, this::runSession);
    }

    void stopTask() {
      isStopped = true;
      sessions.close();
    }

    /** Returns early when {@code kafka resume} skips the failing record. */
    private void waitForRetry() {
      var skippedRecord = registry.getBlockingRecords().findSkippedRecord(source);
      for (long count = REPEATED_FAILURE_DELAY.dividedBy(MIN_RESTART_DELAY); count > 0; count--) {
        Futures.sleep(MIN_RESTART_DELAY);
        if (!registry.getBlockingRecords().findSkippedRecord(source).equals(skippedRecord)) {
          return;
        }
      }
    }

    private void runSession() {
      try {
        // Without a session, results report a source at a discontinuity as silent.
        if (registry.readPosition(source).findDiscontinuity().isEmpty()) {
          new KafkaSession(context, revisionChecks, registry, source)
              .consumeUntil(() -> isStopped, () -> sourceCount);
        }
      } catch (RuntimeException e) {
        FencelineException failure = FencelineException.from(e);
        if (!isStopped && registry.isRegistered(source)) {
          registry.recordError(source, failure.getMessage());
        }
        if (failure.getMessage().equals(lastError) && !failure.getErrorCode().isRetryable()) {
          waitForRetry();
        }
        lastError = failure.getMessage();
        throw e;
      }
    }
  }
}
