package io.fenceline.coordinator.catalog;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.catalog.GetBatchInterval;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.catalog.ReadSubmissionState;
import io.fenceline.protocol.catalog.ReservationRequest;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import io.fenceline.transport.NestedReplies;
import io.fenceline.transport.RequestRouter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the catalog's requests from one coordinator's replica, and logs its clock. Thread-safe.
 */
public final class CatalogService implements FencedGroup, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);
  private static final Duration CLOCK_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration WORKER_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SEQUENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final long MAX_FRONTIER_AGE_NANOS = 500 * Times.MILLISECOND;

  private final ReplicatedGroup<CatalogEntry, CatalogMachine> group;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("catalog-timer").factory());
  private final ManifestPolls polls;
  private final BatchSequencer batches;
  private final NodeLiveness liveness;
  private final LongSupplier refusedClockStepNanos;
  private final PeriodicTask clockChecks;
  private final PeriodicTask workerChecks;

  public CatalogService(
      NodeContext context,
      ReplicatedGroup<CatalogEntry, CatalogMachine> group,
      LongSupplier refusedClockStepNanos) {
    this.refusedClockStepNanos = refusedClockStepNanos;
    this.group = group;
    polls = new ManifestPolls(group, timer);
    batches =
        new BatchSequencer(
            batch -> group.propose(new CatalogEntry.Command(batch)),
            this::readAppliedSequence,
            SEQUENCE_TIMEOUT);
    liveness = new NodeLiveness(group, context.getTransport());
    group.addListener(polls);
    group.addListener(liveness);
    var reservations = new RunReservations();
    group.addListener(reservations);
    RequestRouter router = context.getRouter();
    router.registerFamily(CatalogCommand.class, (command, _) -> proposeCommand(command));
    router.registerFamily(
        CatalogQuery.class, (query, _) -> group.read((machine, _) -> machine.executeQuery(query)));
    router.registerAsync(
        FencedCatalogCommand.class,
        (request, _) ->
            group
                .propose(new CatalogEntry.FencedCommand(request.command(), request.token()))
                .thenApply(
                    reply -> NestedReplies.encodeReply(request.command().getClass(), reply)));
    router.registerAsync(ReadManifest.class, (request, _) -> polls.readManifest(request));
    router.registerAsync(
        ReadRequestFence.class,
        (request, _) -> group.read((machine, now) -> machine.readRequestFence(request, now)));
    router.registerAsync(
        ReadSubmissionState.class,
        (request, _) -> group.read((machine, now) -> machine.readSubmissionState(request, now)));
    router.registerFamily(
        ReservationRequest.class, (request, _) -> handleReservation(reservations, request));
    router.registerFamily(Heartbeat.class, liveness::receiveHeartbeat);
    router.registerAsync(GetBatchInterval.class, (request, _) -> polls.getBatchInterval(request));
    router.register(ListNodes.class, liveness::listNodes);
    clockChecks =
        PeriodicTask.startOnPlatformThread("catalog-clock", CLOCK_CHECK_INTERVAL, this::checkClock);
    workerChecks =
        PeriodicTask.start("dead-workers", WORKER_CHECK_INTERVAL, this::removeDeadWorkers);
  }

  @Override
  public CompletableFuture<?> renewLeases(RenewLeases request) {
    return group.propose(new CatalogEntry.Renewal(request));
  }

  @Override
  public CompletableFuture<?> raiseStoreEpoch(RaiseStoreEpoch request) {
    return group.propose(new CatalogEntry.StoreStart(request));
  }

  @Override
  public CompletableFuture<?> discardLostBlobs() {
    return group.propose(new CatalogEntry.LostBlobDiscard());
  }

  @Override
  public CompletableFuture<?> checkTokens(CheckTokens request) {
    return group.read(
        (machine, now) -> machine.getLeaseTable().checkTokens(request.blobIds(), now));
  }

  @Override
  public CompletableFuture<?> readLedger(BiFunction<BlobLedger, LogTime, Object> query) {
    return group.read((machine, now) -> query.apply(machine.getBlobLedger(), now));
  }

  @Override
  public CompletableFuture<?> applyTierCommand(TierCommand command) {
    return group.propose(new CatalogEntry.Tier(command));
  }

  @Override
  public void close() {
    clockChecks.close();
    workerChecks.close();
    timer.shutdownNow();
  }

  /**
   * Only a removal asks the quorum. It succeeds only in the term of the addition, so it also
   * confirms that no other leader has served the user since the listing.
   */
  private CompletableFuture<Object> handleReservation(
      RunReservations reservations, ReservationRequest request) {
    ReplicatedGroup.Query<CatalogMachine, Object> query =
        (_, now) -> reservations.handleRequest(request, now);
    return request instanceof ReservationRequest.RemoveReservation
        ? group.read(query)
        : CompletableFuture.completedFuture(
            group.readLocal((machine, now) -> {
              if (!group.isLeader()) {
                throw new FencelineException(
                    ErrorCode.NOT_LEADER, "This coordinator does not lead " + group.getGroupId());
              }
              return query.execute(machine, now);
            }));
  }

  /** If the stepped clocks are the right ones, a batch would be known before it arrived. */
  private CompletableFuture<?> proposeCommand(CatalogCommand command) {
    long stepNanos = refusedClockStepNanos.getAsLong();
    if (command instanceof CatalogCommand.AppendBatch && stepNanos > 0 && group.isLeader()) {
      return CompletableFuture.failedFuture(
          new FencelineException(
              ErrorCode.UNAVAILABLE,
              "A batch cannot get a known time, because most coordinators' clocks have stepped %d s ahead: set them back or, if they are right, stop all coordinators and start them again"
                  .formatted(stepNanos / Times.SECOND)));
    }
    return command instanceof CatalogCommand.AppendBatch batch
        ? batches.proposeBatch(batch)
        : group.propose(new CatalogEntry.Command(command));
  }

  private long readAppliedSequence(CatalogCommand.AppendBatch batch) {
    return group.isLeader()
        ? group.readLocal((machine, _) -> machine.findNextSequence(batch))
        : Long.MAX_VALUE;
  }

  private void removeDeadWorkers() {
    while (group.isLeader()) {
      Optional<NodeId> workerId = group.readLocal(liveness::findDeadWorker);
      if (workerId.isEmpty()) {
        return;
      }
      Futures.await(group.propose(new CatalogEntry.UnregisterNode(workerId.get())));
      LOGGER.info("Removed {}, which has been down for long", workerId.get());
    }
  }

  private void checkClock() {
    if (group.isLeader() && group.readLocal(this::checkTimeouts)) {
      Futures.await(group.propose(new CatalogEntry.ClockTick()));
    }
    if (group.isLeader()) {
      group
          .readLocal((machine, _) -> machine.getDatasetTable().getPackPlanner().findCommand())
          .ifPresent(command -> Futures.await(group.propose(command)));
    }
  }

  /**
   * Ends overdue polls, and returns whether a lease, an upgrade or an idle live dataset needs a
   * clock entry.
   */
  private boolean checkTimeouts(CatalogMachine machine, LogTime now) {
    polls.completePolls(machine, now);
    DatasetTable datasets = machine.getDatasetTable();
    return machine.getLeaseTable().hasExpiredLease(now)
        || !machine.getHoldUpgrade().isComplete()
        || (now.wallNanos() - datasets.getTime() > MAX_FRONTIER_AGE_NANOS
            && datasets.listDatasets().stream().anyMatch(Dataset::isLive));
  }
}
