package io.fenceline.gateway.sinks;

import io.fenceline.client.http.Permission;
import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.client.users.Quota;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.results.Subscriptions;
import io.fenceline.gateway.sinks.SinkRegistry.Progress;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one revision of a sink on this gateway, in one session after another.
 *
 * <p>Invariant: a session reads the cursor only after it has fenced all earlier writers, so Kafka
 * alone keeps each window from being written twice. The lease keeps two gateways from fencing each
 * other in turn. Thread-safe.
 */
final class SinkTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTask.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A session that fails again would otherwise open connections and a lease every second. */
  private static final Duration REPEATED_FAILURE_DELAY = Duration.ofSeconds(4);

  private static final long REPORT_INTERVAL_NANOS = 4 * Times.SECOND;
  private static final Principal PRINCIPAL =
      new Principal("(Kafka sinks)", EnumSet.of(Permission.READ, Permission.ADMIN), Quota.UNSET);

  private final NodeContext node;
  private final SinkRegistry registry;
  private final LeaseKeeper leases;
  private final Subscriptions subscriptions;
  private final StoredSink stored;
  private final KafkaSink sink;
  private final PeriodicTask sessions;
  private volatile boolean isClosed;

  /** Null while another gateway has the lease. */
  private volatile @Nullable Progress progress;

  // Confined to the thread that calls reportProgress.
  private @Nullable Progress reportedProgress;
  private long reportNanos;

  SinkTask(
      NodeContext node,
      SinkRegistry registry,
      LeaseKeeper leases,
      Subscriptions subscriptions,
      StoredSink stored) {
    this.node = node;
    this.registry = registry;
    this.leases = leases;
    this.subscriptions = subscriptions;
    this.stored = stored;
    sink = stored.sink();
    sessions =
        PeriodicTask.startOnPlatformThread("sink-" + sink.name(), RETRY_DELAY, this::runSession);
  }

  /** Records a change of state at once, and other progress every few seconds. */
  void reportProgress() {
    Progress current = progress;
    long now = node.getTimeSource().getMonotonicNanos();
    if (current != null
        && (reportedProgress == null
            || current.state() != reportedProgress.state()
            || (reportedProgress.lastWindowEnd() == null && current.lastWindowEnd() != null)
            || now - reportNanos >= REPORT_INTERVAL_NANOS)) {
      registry.recordProgress(sink, current);
      reportedProgress = current;
      reportNanos = now;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    sessions.close();
  }

  private void setProgress(State state, @Nullable Instant lastWindowEnd, @Nullable String error) {
    Progress previous = progress;
    if (error != null && (previous == null || !error.equals(previous.error()))) {
      LOGGER.warn("Kafka sink {} is failing: {}", sink.name(), error);
    }
    progress =
        new Progress(
            stored.revision(),
            state,
            StoredSink.findLater(lastWindowEnd, previous == null ? null : previous.lastWindowEnd()),
            node.getNodeId().toString(),
            error);
  }

  private void runSession() {
    Lease lease;
    try {
      lease =
          registry
              .catalog()
              .call(
                  new CatalogCommand.AcquireCatalogLease(
                      "kafka-sink/" + sink.name(), node.getNodeId()));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.LEASE_HELD) {
        throw e;
      }
      progress = null;
      return;
    }
    var session = new Session(lease);
    Progress previous = progress;
    boolean hasFailedBefore = previous != null && previous.error() != null;
    try (var _ = leases.keepLease(lease, () -> session.hasLostLease = true)) {
      session.writeWindows();
    } catch (RuntimeException e) {
      if (session.isStopped() || !session.isCurrentWriter()) {
        progress = null;
      } else {
        FencelineException failure =
            e instanceof KafkaException cause
                ? SinkTopic.createError(sink, cause)
                : FencelineException.from(e);
        setProgress(State.FAILING, null, failure.getMessage());
      }
    } finally {
      registry.catalog().call(new CatalogCommand.ReleaseCatalogLease(lease));
    }
    if (hasFailedBefore) {
      Futures.sleep(REPEATED_FAILURE_DELAY);
    }
  }

  /** One lease and one Kafka producer. It reads as an administrator until it is stopped. */
  private final class Session implements Caller {
    private final Lease lease;
    private volatile boolean hasLostLease;

    Session(Lease lease) {
      this.lease = lease;
    }

    void writeWindows() {
      stored
          .findCopyReason(node)
          .ifPresent(reason -> {
            throw new FencelineException(
                ErrorCode.INVALID_STATE,
                "%s. Once the original cluster no longer writes to the topic, run: fenceline sink resume %s"
                    .formatted(reason, sink.name()));
          });
      try (var topic = new SinkTopic(sink)) {
        topic.checkTopicExists();
        topic.reserveBuffers();
        // If another session starts after this read, replacing the sessions fails.
        SinkRegistry.Sessions earlierSessions = registry.readSessions(sink);
        topic.fenceOtherWriters();
        // A gateway that was paused before the fence has now fenced its successor, and must yield.
        hasLostLease = hasLostLease || !isCurrentWriter();
        recheckAccess();
        Instant recordedEnd = registry.findRecordedEnd(sink);
        StoredSink.Cursor cursor = topic.readCursor();
        Instant start = stored.resolveStart(cursor, recordedEnd, earlierSessions.ids());
        String sessionId = UUID.randomUUID().toString();
        String cursorId = cursor == null ? null : cursor.sessionId();
        registry.replaceSessions(
            sink,
            earlierSessions,
            cursorId == null ? List.of(sessionId) : List.of(cursorId, sessionId));
        var writer =
            new TopicWriter(
                sink,
                topic,
                cursor,
                sessionId,
                node.getTimeSource(),
                lastWindowEnd -> setProgress(State.RUNNING, lastWindowEnd, null));
        while (!isStopped()) {
          followSource(writer, StoredSink.findLater(start, writer.getLastWindowEnd()));
          Futures.sleep(RETRY_DELAY);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns when the source ends or fails. It can get more windows in both cases. */
    private void followSource(TopicWriter writer, @Nullable Instant after) throws IOException {
      String error = null;
      try {
        SubscribeRequest request = StoredSink.createRequest(sink, after);
        writer.setColumns(subscriptions.resolveStart(this, request).columns());
        subscriptions.followSource(this, request, writer);
      } catch (FencelineException e) {
        error = e.getMessage();
        if (e.getErrorCode() == ErrorCode.INVALID_STATE) {
          error +=
              ". To skip windows: fenceline sink resume %s --after TIME".formatted(sink.name());
        }
      }
      recheckAccess();
      writer.commitWindows();
      setProgress(error == null ? State.ENDED : State.FAILING, writer.getLastWindowEnd(), error);
    }

    boolean isCurrentWriter() {
      var renewal = new RenewLeases(lease.groupId(), lease.holder(), List.of(lease.fenceToken()));
      return node.getGroupClient().call(renewal).lostTokens().isEmpty()
          && registry.findSink(sink.name()).equals(Optional.of(stored));
    }

    boolean isStopped() {
      return isClosed || hasLostLease;
    }

    @Override
    public Principal getPrincipal() {
      return PRINCIPAL;
    }

    @Override
    public void recheckAccess() {
      if (isStopped()) {
        throw new FencelineException(
            ErrorCode.STALE_FENCE_TOKEN, "This gateway no longer runs sink " + sink.name());
      }
    }

    @Override
    public void recheckAccessIfDue() {
      recheckAccess();
    }

    @Override
    public void addAccessCheck(Runnable check) {
      throw new IllegalStateException("An administrator needs no access check");
    }
  }
}
