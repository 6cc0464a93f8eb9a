package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.RequestFence;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces each user's run quotas across gateways and shards. Thread-safe.
 *
 * <p>Invariant: a request reserves its runs in the user's catalog entry until it has submitted
 * them. The next request reads that entry before it lists the running runs, so it misses none.
 */
final class RunQuotas {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunQuotas.class);
  private static final String NAMESPACE = "run-reservations";

  /** Ends the reservation of a gateway that has died. */
  private static final long RESERVATION_DURATION = 60 * Times.SECOND;

  record Reservation(
      String requestId,
      long expiryTime,
      boolean isLive,
      List<String> runIds,
      List<RunOutput> outputs) {}

  /** A catalog entry. See docs/formats/gateway.md. */
  record Reservations(List<Reservation> reservations) {}

  private final ClusterClients cluster;
  private final OutputAdmission admission;

  /** Keeps a gateway's requests for one user from repeating each other's writes. */
  private final Map<String, Object> locksByUser = new ConcurrentHashMap<>();

  RunQuotas(ClusterClients cluster, OutputAdmission admission) {
    this.admission = admission;
    this.cluster = cluster;
  }

  /** Calls {@code submitter}, or refuses if {@code specs} would exceed a quota. */
  <R> R submitWithinQuota(String user, Quota quota, List<RunSpec> specs, Supplier<R> submitter) {
    Integer maxActiveRuns = quota.maxActiveRuns();
    boolean isLive = specs.getFirst().mode() == RunMode.LIVE;
    Integer maxLiveStreams = isLive ? quota.maxLiveStreams() : null;
    List<RunOutput> outputs =
        quota.maxStoredBytes() == null
            ? List.of()
            : specs.stream().map(RunOutput::of).filter(RunOutput::isBounded).toList();
    if (maxLiveStreams == null && maxActiveRuns == null && outputs.isEmpty()) {
      return submitter.get();
    }
    var reservation =
        new Reservation(
            UUID.randomUUID().toString(),
            cluster.getWallNanos() + RESERVATION_DURATION,
            isLive,
            specs.stream().map(spec -> spec.runId().text()).toList(),
            outputs);
    updateReservations(
        user,
        reservations -> {
          reservations.add(reservation);
          List<RunStatus> runningRuns = cluster.gate().listRunningRuns(user);
          checkQuotas(user, reservations, runningRuns, maxActiveRuns, maxLiveStreams);
          if (!outputs.isEmpty()) {
            // Readers wait for an upstream run, so their estimates must not refuse it.
            boolean isUpstream = RunLinks.decode(specs.getFirst().metadata()).origin() != null;
            List<RunOutput> pendingOutputs =
                collectOutputs(reservations, runningRuns).stream()
                    .filter(output ->
                        !isUpstream
                            || !output.hasUpstreams()
                            || output.flowId().equals(outputs.getFirst().flowId()))
                    .toList();
            admission.checkPendingOutputs(user, quota, outputs, pendingOutputs);
          }
        });
    try {
      return submitter.get();
    } finally {
      releaseReservation(user, reservation);
    }
  }

  private static List<RunOutput> collectOutputs(
      List<Reservation> reservations, List<RunStatus> runningRuns) {
    return RunOutput.mergeOverlaps(
        Stream.concat(
            reservations.stream().flatMap(reservation -> reservation.outputs().stream()),
            runningRuns.stream()
                .filter(run -> Previews.findPreviewWindows(run) == null)
                .map(RunOutput::of)
                .filter(RunOutput::isBounded)));
  }

  /** Counts distinct ids, so that the repeat of an admitted request is admitted again. */
  private void checkQuotas(
      String user,
      List<Reservation> reservations,
      List<RunStatus> runningRuns,
      @Nullable Integer maxActiveRuns,
      @Nullable Integer maxLiveStreams) {
    Set<String> runIds = new HashSet<>();
    Set<String> streamIds = new HashSet<>();
    for (Reservation reservation : reservations) {
      (reservation.isLive() ? streamIds : runIds).addAll(reservation.runIds());
    }
    runningRuns.forEach(
        run -> (run.mode() == RunMode.LIVE ? streamIds : runIds).add(run.runId().text()));
    checkQuota(user, "max_active_runs", maxActiveRuns, runIds.size() + streamIds.size());
    checkQuota(user, "max_live_streams", maxLiveStreams, streamIds.size());
  }

  private static void checkQuota(
      String user, String quotaName, @Nullable Integer limit, int runCount) {
    if (limit != null && runCount > limit) {
      throw new FencelineException(
          ErrorCode.QUOTA_EXCEEDED,
          "User %s would have %d runs that count toward %s=%d. Wait for some to end, or cancel them"
              .formatted(user, runCount, quotaName, limit));
    }
  }

  private void releaseReservation(String user, Reservation reservation) {
    try {
      updateReservations(user, reservations -> reservations.remove(reservation));
    } catch (FencelineException e) {
      LOGGER.warn("A run reservation of user {} stays until it expires: {}", user, e.getMessage());
    }
  }

  private void updateReservations(String user, Consumer<List<Reservation>> update) {
    synchronized (locksByUser.computeIfAbsent(user, _ -> new Object())) {
      boolean isWritten = false;
      while (!isWritten) {
        Optional<RegistryEntry> entry = cluster.catalog().findEntry(NAMESPACE, user);
        List<Reservation> reservations = new ArrayList<>();
        entry.ifPresent(stored ->
            reservations.addAll(
                VersionedRecords.decode(stored.value(), Reservations.class).reservations()));
        long now = cluster.getWallNanos();
        reservations.removeIf(reservation -> reservation.expiryTime() < now);
        update.accept(reservations);
        isWritten =
            RequestFence.callUnfenced(() ->
                VersionedRecords.compareAndSet(
                    cluster.catalog(),
                    NAMESPACE,
                    user,
                    new Reservations(reservations),
                    entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT)));
      }
    }
  }
}
