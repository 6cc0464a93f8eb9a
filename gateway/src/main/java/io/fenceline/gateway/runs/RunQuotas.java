package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.ReservationRequest.AddReservation;
import io.fenceline.protocol.catalog.ReservationRequest.ListReservations;
import io.fenceline.protocol.catalog.ReservationRequest.RemoveReservation;
import io.fenceline.protocol.catalog.ReservationRequest.Reservations;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces each user's run quotas across gateways and shards. Thread-safe.
 *
 * <p>Invariant: a request reserves its runs at the catalog's leader until it has submitted them.
 * The next request reads the reservations before it lists the running runs, so it misses none,
 * unless the leader has changed during that submission.
 */
final class RunQuotas {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunQuotas.class);

  record Reservation(boolean isLive, List<String> runIds, List<RunOutput> outputs) {}

  /**
   * What counts toward a user's quotas. It is complete for as long as {@code version} is current.
   */
  record Usage(long version, List<Reservation> reservations, List<RunStatus> runningRuns) {}

  private final ClusterClients cluster;
  private final OutputAdmission admission;

  /** Keeps a gateway's requests for one user from repeating each other's reads. */
  private final Map<String, Object> locksByUser = new ConcurrentHashMap<>();

  RunQuotas(ClusterClients cluster, OutputAdmission admission) {
    this.admission = admission;
    this.cluster = cluster;
  }

  Usage readUsage(String user) {
    Reservations reserved = cluster.catalog().call(new ListReservations(user));
    return new Usage(
        reserved.version(),
        reserved.values().stream()
            .map(value -> VersionedRecords.decode(value, Reservation.class))
            .toList(),
        cluster.gate().listRunningRuns(user));
  }

  /**
   * Calls {@code submitter}, or refuses if {@code specs} would exceed a quota.
   *
   * @param firstUsage gives a result of {@link #readUsage} from any time during the request
   */
  <R> R submitWithinQuota(
      String user,
      Quota quota,
      List<RunSpec> specs,
      Supplier<Usage> firstUsage,
      Supplier<R> submitter) {
    var reservation =
        new Reservation(
            specs.getFirst().mode() == RunMode.LIVE,
            specs.stream().map(spec -> spec.runId().text()).toList(),
            quota.maxStoredBytes() == null
                ? List.of()
                : specs.stream().map(RunOutput::of).filter(RunOutput::isBounded).toList());
    if (getMaxLiveStreams(quota, reservation) == null
        && quota.maxActiveRuns() == null
        && reservation.outputs().isEmpty()) {
      return submitter.get();
    }
    boolean isUpstream = RunLinks.decode(specs.getFirst().metadata()).origin() != null;
    long requestId = CatalogClient.createRequestId();
    byte[] value = VersionedRecords.encode(reservation);
    synchronized (locksByUser.computeIfAbsent(user, _ -> new Object())) {
      for (Usage usage = firstUsage.get(); ; usage = readUsage(user)) {
        checkUsage(user, quota, usage, reservation, isUpstream);
        if (cluster.catalog().call(new AddReservation(user, usage.version(), requestId, value))) {
          break;
        }
      }
    }
    try {
      return submitter.get();
    } finally {
      releaseReservation(user, requestId);
    }
  }

  private void checkUsage(
      String user, Quota quota, Usage usage, Reservation added, boolean isUpstream) {
    List<Reservation> reservations =
        Stream.concat(usage.reservations().stream(), Stream.of(added)).toList();
    checkQuotas(
        user,
        reservations,
        usage.runningRuns(),
        quota.maxActiveRuns(),
        getMaxLiveStreams(quota, added));
    List<RunOutput> outputs = added.outputs();
    if (!outputs.isEmpty()) {
      // Readers wait for an upstream run, so their estimates must not refuse it.
      List<RunOutput> pendingOutputs =
          collectOutputs(reservations, usage.runningRuns()).stream()
              .filter(output ->
                  !isUpstream
                      || !output.hasUpstreams()
                      || output.flowId().equals(outputs.getFirst().flowId()))
              .toList();
      admission.checkPendingOutputs(user, quota, outputs, pendingOutputs);
    }
  }

  private static @Nullable Integer getMaxLiveStreams(Quota quota, Reservation reservation) {
    return reservation.isLive() ? quota.maxLiveStreams() : null;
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

  private void releaseReservation(String user, long requestId) {
    try {
      cluster.catalog().call(new RemoveReservation(user, requestId));
    } catch (FencelineException e) {
      LOGGER.warn("A run reservation of user {} stays until it expires: {}", user, e.getMessage());
    }
  }
}
