package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.GetGateStatistics;
import io.fenceline.protocol.gate.GateQuery.ListEvents;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One deterministic execution of a cluster under load and faults, followed by a fault-free period
 * and the final checks. The seed decides everything, so a failure repeats exactly.
 */
public final class Simulation {
  private static final long SETTLE_TIMEOUT_NANOS = 10 * Times.MINUTE;

  /**
   * Exceeds the longest delay of a message, after which no request from the faulty period arrives.
   */
  private static final long DRAIN_NANOS = 16 * Times.SECOND;

  /**
   * The outcome of one seed.
   *
   * @param violations the first violation of each invariant that did not hold
   * @param counts how often the execution reached each situation, by name
   */
  public record Report(long seed, Map<Invariant, String> violations, Map<String, Long> counts) {}

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final Violations violations;
  private final SimulatedProcess client;
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<BlobRef> referencedBlobs = new ArrayList<>();

  private Simulation(long seed) {
    cluster = new SimulatedCluster(seed);
    loop = cluster.loop;
    violations = cluster.violations;
    client = new SimulatedProcess("client", loop);
  }

  public static Report runSeed(long seed) {
    var simulation = new Simulation(seed);
    try {
      simulation.runWorkload();
      simulation.checkFinalState();
    } catch (RuntimeException e) {
      simulation.violations.add(
          Invariant.NO_UNEXPECTED_ERROR,
          "%s at %s",
          e,
          Arrays.stream(e.getStackTrace()).limit(6).toList());
    }
    return new Report(seed, simulation.violations.getMessages(), simulation.counts);
  }

  /** Returns the groups as they are after the workload of {@code seed}. */
  static List<SimulatedGroup<?, ?>> listFinalGroups(long seed) {
    var simulation = new Simulation(seed);
    simulation.runWorkload();
    simulation.call(new SealSnapshot(List.of(), null));
    return simulation.cluster.listGroups();
  }

  private void runWorkload() {
    var faults = new FaultInjector(cluster);
    var analyst = new SimulatedAnalyst(client, cluster);
    var creation =
        new OpenProducer(
            SimulatedProducer.DATASET_NAME, SimulatedProducer.SCHEMA, "creator", "", false);
    client.onStart(() ->
        cluster.network.callGroup(
            client,
            creation,
            _ ->
                cluster.readManifest(
                    client, manifest -> analyst.act(manifest.dataset().datasetId()))));
    loop.advanceTime(SimulatedCluster.LOAD_NANOS);

    long quietNanos =
        Math.max(faults.getLastFaultEndNanos(), loop.getNowNanos() + DRAIN_NANOS) + Times.SECOND;
    BooleanSupplier isSettled =
        () ->
            loop.getNowNanos() > quietNanos && analyst.isFinished() && cluster.stores.areRepaired();
    while (!isSettled.getAsBoolean() && loop.getNowNanos() < SETTLE_TIMEOUT_NANOS) {
      analyst.stopActing();
      loop.advanceTime(9 * Times.SECOND);
    }
    analyst.stopActing();
    while (hasRunningRuns() && loop.getNowNanos() < SETTLE_TIMEOUT_NANOS) {
      loop.advanceTime(2 * Times.SECOND);
    }
    violations.check(
        analyst.isFinished() && !hasRunningRuns(),
        Invariant.EVERY_RUN_ENDS,
        "A run or a lease remains");
    counts.put("faults", (long) faults.getFaultCount());
  }

  private void checkFinalState() {
    // Expires the last leases in the catalog, and lets the collectors act on that.
    loop.advanceTime(Lease.DURATION.toNanos());
    call(new SealSnapshot(List.of(), null));
    loop.advanceTime(5 * Times.SECOND);

    SimulatedAnalyst.FLOW_IDS.forEach(this::checkPublications);
    List<SegmentRef> recording =
        this.<Manifest>await(onReply -> cluster.readManifest(client, onReply)).segments();
    checkRecording(recording);
    cluster.readChecker.checkValues(recording);
    checkBlobs();
    IntStream.range(0, cluster.shardCount).forEach(this::checkRecoveries);
    IntStream.range(0, cluster.shardCount).forEach(this::countSituations);
    for (SimulatedGroup<?, ?> group : cluster.listGroups()) {
      violations.check(
          group.doReplicasAgree(),
          Invariant.REPLICAS_AGREE,
          "Two replicas differ after %d entries",
          group.getEntryCount());
      addCount("log_entries", group.getEntryCount());
    }
    addCount("shared_slices", cluster.logChecker.countSharedSlices(true));
    addCount("rejected_slices", cluster.logChecker.countSharedSlices(false));
    addCount("events", loop.getEventCount());
  }

  private void checkPublications(ContentHash flowId) {
    GroupId groupId = GateClient.findShard(flowId, cluster.shardCount);
    List<Publication> publications =
        await(onReply ->
            cluster.readChecker.listPublications(
                client, groupId, flowId, WindowRange.ALL, onReply));
    for (Publication publication : publications) {
      referencedBlobs.add(publication.blob());
      if (publication.provenanceBlob() != null) {
        referencedBlobs.add(publication.provenanceBlob());
        addCount(
            publication.isRollUp()
                ? "roll_ups"
                : publication.isEvicted() ? "evictions" : "restorations",
            1);
      }
    }
  }

  private void checkRecording(List<SegmentRef> recording) {
    Map<ContentHash, Long> knownTimes = new HashMap<>();
    for (SegmentRef batch : recording) {
      referencedBlobs.add(batch.blob());
      boolean isFirst =
          knownTimes.put(batch.blob().contentHash(), batch.statistics().maxKnownTime()) == null;
      violations.check(
          isFirst, Invariant.INPUT_IS_RECORDED_EXACTLY_ONCE, "%s is recorded twice", batch);
    }
    cluster.acknowledgedKnownTimes.forEach((hash, knownTime) ->
        violations.check(
            knownTime.equals(knownTimes.get(hash)),
            Invariant.INPUT_IS_RECORDED_EXACTLY_ONCE,
            "Batch %s was acknowledged at %d, and is recorded at %s",
            hash,
            knownTime,
            knownTimes.get(hash)));
    addCount("input_batches", recording.size());
  }

  private void checkBlobs() {
    Set<BlobId> unreferencedIds = cluster.stores.listBlobIds();
    for (BlobRef blob : referencedBlobs) {
      unreferencedIds.remove(blob.blobId());
      violations.check(
          cluster.stores.isIntactOnEverySigner(blob),
          Invariant.COMMITTED_BLOB_IS_INTACT,
          "A copy of %s is missing or differs",
          blob);
    }
    violations.check(
        unreferencedIds.isEmpty(),
        Invariant.GARBAGE_IS_COLLECTED,
        "Stores still hold %s",
        unreferencedIds);
  }

  /** Measures in true time, so that a logged clock that runs slow cannot hide a late recovery. */
  private void checkRecoveries(int shardIndex) {
    SimulatedGroup<?, ?> group = cluster.gateGroups.get(shardIndex);
    long limitNanos = Times.MINUTE + group.getLeaderlessNanos();
    Map<Long, Long> interruptionNanosByTask = new HashMap<>();
    for (AttemptEvent event :
        call(new ListEvents(GroupId.ofGateShard(shardIndex), null, 0, GateQuery.MAX_PAGE_SIZE))) {
      long eventNanos = group.getCommitNanos(event.time());
      switch (event.type()) {
        case EXPIRED, REVOKED, FAILED ->
            interruptionNanosByTask.putIfAbsent(event.taskId(), eventNanos);
        case RECOVERED, ABANDONED -> {
          long recoveryNanos =
              eventNanos - requireNonNull(interruptionNanosByTask.remove(event.taskId()));
          violations.check(
              recoveryNanos <= limitNanos,
              Invariant.RECOVERY_MEETS_DEADLINE,
              "A recovery took %d ns; the limit is %d",
              recoveryNanos,
              limitNanos);
        }
        default -> {}
      }
    }
  }

  private void countSituations(int shardIndex) {
    GateStatistics statistics = readStatistics(shardIndex);
    statistics
        .eventCounts()
        .forEach((type, count) -> addCount(type.name().toLowerCase(Locale.ROOT), count));
    addCount("commits", statistics.commitCount());
    addCount("verified_windows", statistics.verifiedWindowCount());
    addCount("deadlines_reached", statistics.maxRecoveryNanos() >= 55 * Times.SECOND ? 1 : 0);
  }

  private boolean hasRunningRuns() {
    return IntStream.range(0, cluster.shardCount)
        .mapToObj(this::readStatistics)
        .anyMatch(statistics ->
            !statistics.activeRunCountByOwner().isEmpty()
                || !statistics.leaseCountByWorker().isEmpty());
  }

  private GateStatistics readStatistics(int shardIndex) {
    return call(new GetGateStatistics(GroupId.ofGateShard(shardIndex)));
  }

  private <R> R call(GroupRequest<R> request) {
    return await(onReply -> cluster.network.callGroup(client, request, onReply));
  }

  private <R> R await(Consumer<Consumer<R>> operation) {
    List<R> replies = new ArrayList<>();
    operation.accept(replies::add);
    for (int step = 0; replies.isEmpty() && step < 1_000; step++) {
      loop.advanceTime(20 * Times.MILLISECOND);
    }
    return replies.getFirst();
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }
}
