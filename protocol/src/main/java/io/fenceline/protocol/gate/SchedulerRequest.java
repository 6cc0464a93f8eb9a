package io.fenceline.protocol.gate;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to the scheduler, which runs beside the leader of {@link #HOST_GROUP}. */
public sealed interface SchedulerRequest<R> extends GroupRequest<R> {
  GroupId HOST_GROUP = GroupId.ofGateShard(0);

  /** The time after which the scheduler answers a poll without directives. */
  Duration POLL_WAIT = Duration.ofSeconds(10);

  @Override
  default GroupId groupId() {
    return HOST_GROUP;
  }

  /**
   * Registers a worker and waits for directives. An assignment is repeated until a poll
   * acknowledges it.
   *
   * @param incarnation identifies the worker's process
   * @param endedAttemptCount tells a new scheduler whether that process is warm
   * @param receivedLeases acknowledges the assignments in the previous reply
   * @param standbyRunIds the runs for which the worker has started a standby
   * @param isSpare what a scheduler last told it, or null
   * @param liveMemory null before feature level 0.7.0
   */
  record PollDirectives(
      NodeId workerId,
      long incarnation,
      long endedAttemptCount,
      WorkerCapacity capacity,
      boolean isDraining,
      List<Lease> receivedLeases,
      List<RunId> standbyRunIds,
      @Nullable Boolean isSpare,
      @Nullable LiveMemory liveMemory)
      implements SchedulerRequest<Directives> {
    @Override
    public Duration getTimeout() {
      return POLL_WAIT.multipliedBy(2);
    }

    /** An idle worker pings rarely. One that gets work must leave a silent scheduler sooner. */
    @Override
    public Duration getSilenceTimeout() {
      return Duration.ofSeconds(receivedLeases.isEmpty() ? 2 : 1);
    }
  }

  /**
   * The reply to a poll.
   *
   * @param earlyTasks tasks whose grants are being logged. The worker may compute them, but their
   *     leases have {@link Lease#NO_TOKEN}
   * @param endedLeases a hint that these leases have ended, which their shards must confirm
   * @param startedStandbys other workers' live streams, which this one should compute too
   * @param warmUpTasks tasks that other workers have completed, which this one may compute to warm
   *     up
   * @param isSpare whether other workers cover its host's cores, or null if its poll was right
   */
  record Directives(
      List<Assignment> assignments,
      List<Assignment> earlyTasks,
      List<Lease> endedLeases,
      List<Assignment> startedStandbys,
      List<RunId> stoppedStandbys,
      List<Assignment> warmUpTasks,
      @Nullable Boolean isSpare) {
    public static final Directives NONE =
        new Directives(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), null);
  }

  /**
   * What a worker's pool really holds for live work, which replaces the estimates.
   *
   * @param limitBytes {@link WorkerCapacity#memoryBytes} without the live feed
   * @param feedBytes what the live feed has reserved
   * @param cacheBytes the part of that which it gives up to a stream
   * @param streamBytes what each stream has asked for, if that has ever exceeded its estimate. The
   *     pool may have refused it
   */
  record LiveMemory(
      long limitBytes, long feedBytes, long cacheBytes, Map<RunId, Long> streamBytes) {}

  /**
   * Shows that a worker is alive, and lists its attempts and the standbys that have caught up.
   *
   * @param attempts those with a slot, and the live streams that have not caught up
   * @param liveMemory null before feature level 0.7.0
   */
  record ReportProgress(
      NodeId workerId,
      List<AttemptProgress> attempts,
      List<RunId> readyStandbyRunIds,
      @Nullable LiveMemory liveMemory)
      implements SchedulerRequest<ReportInterval> {}

  /** The time until the next report of a worker that has attempts or standbys. */
  record ReportInterval(long nanos) {
    public static final long MIN_NANOS = 60 * Times.MILLISECOND;
  }

  /**
   * The work that an attempt has done, in units that are comparable within one run.
   *
   * @param runQueueNanos the time that its thread has waited for a core, or its worker for a
   *     plug-in if its flow has any
   */
  record AttemptProgress(
      Lease lease, long workUnitCount, long runQueueNanos, boolean isWaitingForMemory) {}

  /** Asks why no worker computes each of these runs. The reply omits those that one does. */
  record ListWaitReasons(List<RunId> runIds) implements SchedulerRequest<Map<RunId, String>> {}

  /** Asks for the scheduler's view of the cluster. */
  record GetClusterLoad() implements SchedulerRequest<ClusterLoad> {}

  /**
   * Capacity and demand over all shards.
   *
   * @param maxWorkerMemoryBytes the largest memory estimate that a known worker accepts
   * @param queueSecondsByOwner the time until each user's runs, apart from the largest burst, will
   *     have their slots; absent if under a second
   */
  record ClusterLoad(
      int workerCount,
      int slotCount,
      int busySlotCount,
      int streamCount,
      long maxWorkerMemoryBytes,
      Map<String, Integer> activeRunCountByOwner,
      Map<String, Long> queueSecondsByOwner) {}
}
