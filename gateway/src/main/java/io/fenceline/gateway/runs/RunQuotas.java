package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.runs.ActiveRunReader.ActiveRun;
import io.fenceline.protocol.catalog.ReservationRequest.AddReservation;
import io.fenceline.protocol.catalog.ReservationRequest.ListReservations;
import io.fenceline.protocol.catalog.ReservationRequest.RemoveReservation;
import io.fenceline.protocol.catalog.ReservationRequest.Reservations;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.GateQuery.OwnerRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces each user's run quotas across gateways and shards. Thread-safe.
 *
 * <p>Invariant: a request reserves its runs at the catalog's leader until it has submitted them.
 * The next request reads the reservations before it lists the running runs, so it misses none. A
 * request whose reservation a change of the leader has ended counts the runs again afterwards.
 */
final class RunQuotas {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunQuotas.class);

  record Reservation(boolean isLive, List<String> runIds, List<RunOutput> outputs) {}

  /**
   * What counts toward a user's quotas. It is complete for as long as {@code version} is current.
   */
  record Usage(long version, List<Reservation> reservations, List<ActiveRun> runningRuns) {
    List<Reservation> listReservations(Reservation added) {
      return Stream.concat(reservations.stream(), Stream.of(added)).toList();
    }
  }

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final OutputAdmission admission;

  /** Keeps a gateway's requests for one user from repeating each other's reads. */
  private final Map<String, Object> locksByUser = new ConcurrentHashMap<>();

  private final Map<String, SharedRead<Usage>> usageReadsByUser = new ConcurrentHashMap<>();

  RunQuotas(ClusterClients cluster, OutputAdmission admission) {
    this.admission = admission;
    this.cluster = cluster;
    flows = new FlowClient(cluster.node());
  }

  /** A user's concurrent requests share one read, so their number does not multiply its cost. */
  Usage readUsage(String user) {
    return Futures.await(usageReadsByUser.computeIfAbsent(user, this::createUsageRead).startRead());
  }

  private SharedRead<Usage> createUsageRead(String user) {
    var runs = new ActiveRunReader(knownRunIds -> listOwnerRuns(user, knownRunIds));
    return new SharedRead<>(() -> fetchUsage(user, runs));
  }

  private List<OwnerRun> listOwnerRuns(String user, Set<RunId> knownRunIds) {
    return cluster.node().isKnownToBeAtLeast(FeatureLevel.RELEASE_0_7)
        ? cluster.gate().listOwnerRuns(user, knownRunIds)
        : cluster.gate().listRunningRuns(user).stream()
            .map(run -> new OwnerRun(run.runId(), run.windows(), run))
            .toList();
  }

  private Usage fetchUsage(String user, ActiveRunReader runs) {
    Reservations reserved = cluster.catalog().call(new ListReservations(user));
    return new Usage(
        reserved.version(),
        reserved.values().stream()
            .map(value -> VersionedRecords.decode(value, Reservation.class))
            .toList(),
        runs.readRuns());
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
    return submitWithinQuota(user, quota, specs, firstUsage, () -> {}, submitter);
  }

  /** {@code precondition} can refuse a reservation. It runs after the usage has been checked. */
  <R> R submitWithinQuota(
      String user,
      Quota quota,
      List<RunSpec> specs,
      Supplier<Usage> firstUsage,
      Runnable precondition,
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
    long requestId =
        addReservation(
            user,
            reservation,
            firstUsage,
            usage -> {
              checkWithoutOrphans(
                  usage, each -> checkUsage(user, quota, each, reservation, isUpstream));
              precondition.run();
            });
    R result;
    boolean wasReserved;
    try {
      result = submitter.get();
    } finally {
      wasReserved = releaseReservation(user, requestId);
    }
    if (!wasReserved
        && (quota.maxActiveRuns() != null || getMaxLiveStreams(quota, reservation) != null)) {
      recheckRunCounts(user, quota, specs, reservation);
    }
    return result;
  }

  /** Returns the id of the reservation, which is added only if the checked usage is current. */
  private long addReservation(
      String user, Reservation reservation, Supplier<Usage> firstUsage, Consumer<Usage> check) {
    long requestId = CatalogClient.createRequestId();
    byte[] value = VersionedRecords.encode(reservation);
    synchronized (locksByUser.computeIfAbsent(user, _ -> new Object())) {
      for (Usage usage = firstUsage.get(); ; usage = readUsage(user)) {
        check.accept(usage);
        if (cluster.catalog().call(new AddReservation(user, usage.version(), requestId, value))) {
          return requestId;
        }
      }
    }
  }

  /**
   * Cancels runs whose reservation was lost, if others have taken their quota meanwhile. The new
   * reservation makes every request that has missed these runs read the usage again.
   */
  private void recheckRunCounts(String user, Quota quota, List<RunSpec> specs, Reservation lost) {
    try {
      long requestId =
          addReservation(
              user, lost, () -> readUsage(user), usage -> checkQuotas(user, quota, usage, lost));
      releaseReservation(user, requestId);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.QUOTA_EXCEEDED) {
        LOGGER.warn("Cannot check the run quotas of user {} again: {}", user, e.getMessage());
        return;
      }
      specs.forEach(spec -> cluster.gate().cancelRun(spec.runId()));
      throw e;
    }
  }

  /** Looks for orphans only after a refusal, because that can ask for the state of each reader. */
  private void checkWithoutOrphans(Usage usage, Consumer<Usage> check) {
    try {
      check.accept(usage);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.QUOTA_EXCEEDED) {
        throw e;
      }
      Set<RunId> runIds =
          usage.runningRuns().stream().map(ActiveRun::runId).collect(Collectors.toSet());
      List<ActiveRun> runs =
          usage.runningRuns().stream().filter(run -> !isOrphan(run, runIds)).toList();
      if (runs.size() == usage.runningRuns().size()) {
        throw e;
      }
      check.accept(new Usage(usage.version(), usage.reservations(), runs));
    }
  }

  /** Returns whether {@link RunSupervisor} will cancel {@code run}, whose reader has ended. */
  private boolean isOrphan(ActiveRun run, Set<RunId> listedRunIds) {
    RunId readerRunId = run.readerRunId();
    // The shards are not listed at one instant, so a listing can lack a running reader.
    return readerRunId != null
        && !listedRunIds.contains(readerRunId)
        && !flows.isRunning(readerRunId);
  }

  private void checkUsage(
      String user, Quota quota, Usage usage, Reservation added, boolean isUpstream) {
    checkQuotas(user, quota, usage, added);
    List<RunOutput> outputs = added.outputs();
    if (!outputs.isEmpty()) {
      // Readers wait for an upstream run, so their estimates must not refuse it.
      List<RunOutput> pendingOutputs =
          collectOutputs(usage.listReservations(added), usage.runningRuns()).stream()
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
      List<Reservation> reservations, List<ActiveRun> runningRuns) {
    return RunOutput.mergeOverlaps(
        Stream.concat(
            reservations.stream().flatMap(reservation -> reservation.outputs().stream()),
            runningRuns.stream()
                .filter(run -> !run.isPreview())
                .map(ActiveRun::output)
                .filter(RunOutput::isBounded)));
  }

  /** Counts distinct ids, so that the repeat of an admitted request is admitted again. */
  private void checkQuotas(String user, Quota quota, Usage usage, Reservation added) {
    Set<String> runIds = new HashSet<>();
    Set<String> streamIds = new HashSet<>();
    for (Reservation reservation : usage.listReservations(added)) {
      (reservation.isLive() ? streamIds : runIds).addAll(reservation.runIds());
    }
    usage.runningRuns().forEach(run -> (run.isLive() ? streamIds : runIds).add(run.runId().text()));
    checkQuota(user, "max_active_runs", quota.maxActiveRuns(), runIds.size() + streamIds.size());
    checkQuota(user, "max_live_streams", getMaxLiveStreams(quota, added), streamIds.size());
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

  /** Returns whether the reservation is known to have lasted until now. */
  private boolean releaseReservation(String user, long requestId) {
    try {
      return cluster.catalog().call(new RemoveReservation(user, requestId));
    } catch (FencelineException e) {
      LOGGER.warn("A run reservation of user {} stays until it expires: {}", user, e.getMessage());
      return false;
    }
  }
}
