package io.fenceline.store;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.ReportMissingBranch;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.GetDiskStall;
import io.fenceline.protocol.blob.StoreProtocol.GetStoreInfo;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.blob.StoreProtocol.PollMissingBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ReadRecordIndex;
import io.fenceline.protocol.blob.StoreProtocol.RecheckBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.VerifyBlobs;
import io.fenceline.protocol.blob.StoreProtocol.VerifyOtherCopies;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.PackRewriter;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import io.fenceline.transport.RequestRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Assembles a store: its disk, request handlers and background tasks. */
public final class StoreNode implements AutoCloseable {
  static final int HALT_EXIT_CODE = 70;
  private static final int DISK_THREAD_COUNT = 32;
  private static final long MAX_REPAIR_STALL_MILLIS = 500;
  private static final Duration TASK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  /** Packs with little garbage are rewritten seldom, because a rewrite copies their live blobs. */
  private static final Duration FULL_RECLAIM_INTERVAL = Duration.ofSeconds(10);

  private final NodeContext context;
  private final StoreOptions options;
  private final BlobDisk disk;
  private final Inventory inventory;
  private final Scrubber scrubber;
  private final CopyVerifier verifier;
  private final Replicator replicator;
  private final SpaceGuard space;
  private final MissingBlobQueue missingBlobs;
  private final @Nullable ObjectTier tier;
  private final Map<GroupId, TokenChecker> tokenCheckers = new HashMap<>();
  private final Map<GroupId, GroupBinding> bindings = new HashMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private final ExecutorService diskExecutor =
      Executors.newFixedThreadPool(
          DISK_THREAD_COUNT, Thread.ofPlatform().name("store-disk-", 0).daemon().factory());

  private StoreNode(NodeContext context, StoreOptions options) throws IOException {
    this.context = context;
    this.options = options;
    disk =
        BlobDisk.open(
            context.getDataDirectory().resolve("blobs"),
            options.capacityByteCount(),
            diskExecutor,
            context.getTimeSource());
    Map<GroupId, Long> maxFenceTokens =
        new HashMap<>(disk.getSettledPacks().getInitialFenceTokens());
    inventory = new Inventory(disk, context.getTimeSource(), this::onBlobRemoved);
    space = new SpaceGuard(disk, inventory, options.maxBlobCount());
    missingBlobs = new MissingBlobQueue(context, disk);
    scrubber =
        new Scrubber(disk, context.getGroupClient(), context.getTimeSource(), context.getMetrics());
    verifier = new CopyVerifier(context, disk, inventory);
    replicator =
        new Replicator(context, disk, inventory, new CopyPlacer(context, disk, scrubber, verifier));
    var copies = new StoreCopies(context.getGroupClient(), inventory, scrubber, space);
    tier = options.tier() == null ? null : new ObjectTier(context, options.tier(), disk, copies);
    if (tier != null) {
      inventory.setPackListener(tier.getPackListener());
      inventory.setMoveListener(tier::keepRecordIndex);
    }
    disk.getLoadedBlobIds()
        .forEach(blobId -> maxFenceTokens.merge(blobId.groupId(), blobId.fenceToken(), Math::max));
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      // A group that has moved a blob has issued a token.
      long minToken = tier != null && tier.hasKnownNamespace(groupId) ? 1 : 0;
      bindings.put(
          groupId,
          new GroupBinding(
              context.getDataDirectory(),
              groupId,
              maxFenceTokens.getOrDefault(groupId, minToken),
              () -> bindings.values().stream().allMatch(GroupBinding::isVerified)));
      tokenCheckers.put(
          groupId, new TokenChecker(context.getGroupClient(), groupId, context.getNodeInfo()));
    }
  }

  public static StoreNode start(NodeContext context, StoreOptions options) {
    var nameGuard = new DuplicateNameGuard(context);
    nameGuard.checkNotRefused();
    context.setRegistrationCheck(nameGuard::haltIfDuplicate);
    try {
      var node = new StoreNode(context, options);
      node.registerHandlers(context.getRouter());
      node.registerMetrics(context.getMetrics());
      node.startTasks();
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    tasks.forEach(PeriodicTask::close);
    if (tier != null) {
      tier.close();
    }
    diskExecutor.close();
    disk.close();
  }

  private void registerHandlers(RequestRouter router) {
    var reads =
        new ReadService(disk.getReader(), tier == null ? null : tier.getReader(), missingBlobs);
    var staging = new StagingService(context, disk, space, tokenCheckers, diskExecutor);
    router.registerPayloadReader(StageBlobs.class, disk.getPayloadReader());
    router.registerPayloadReader(CopyBlob.class, disk.getPayloadReader());
    router.registerAsync(StageBlobs.class, (request, _) -> staging.stageBlobs(request));
    router.registerAsync(
        CopyBlob.class,
        (request, _) ->
            space.addBlob(
                request.blobId(), request.content(), Urgency.BACKGROUND, SpacePriority.CONTINUOUS));
    router.registerAsync(ReadBlob.class, (request, _) -> reads.readRanges(request));
    router.registerAsync(ReadBlobs.class, (request, _) -> reads.readContents(request));
    router.register(ReadRecordIndex.class, diskExecutor, this::readRecordIndex);
    router.registerAsync(
        GetDiskStall.class, (_, _) -> CompletableFuture.completedFuture(measureStagingStall()));
    router.register(GetStoreInfo.class, _ -> context.getNodeInfo());
    router.register(IsRepaired.class, _ -> !disk.getProbe().isFailing() && replicator.isRepaired());
    router.register(VerifyOtherCopies.class, _ -> verifier.verifyOtherCopies());
    router.register(PollMissingBlobs.class, missingBlobs::pollBlobs);
    router.register(FindBlobs.class, this::findBlobs);
    router.register(
        VerifyBlobs.class,
        diskExecutor,
        request -> {
          request.lookup().blobIds().forEach(scrubber::scrubBlob);
          return findBlobs(request.lookup());
        });
    router.register(
        RecheckBlobs.class,
        diskExecutor,
        request -> {
          inventory.scheduleRechecks(request.blobIds());
          return Ack.INSTANCE;
        });
    router.register(
        ScrubBlob.class,
        diskExecutor,
        request -> {
          reads.verifyMovedBlob(request.blobId());
          scrubber.verifyCommittedContent(request.blobId());
          return Ack.INSTANCE;
        });
  }

  private Payload readRecordIndex(ReadRecordIndex request) {
    return Optional.ofNullable(tier)
        .flatMap(each -> each.findRecordIndex(request.blobId()))
        .map(Payload::of)
        .orElseThrow(() ->
            new FencelineException(ErrorCode.BLOB_NOT_FOUND, "The store has no record index"));
  }

  /**
   * Fails while the disk is stalled, because a peer's repair would wait for the copies that it
   * sends. A disk that fails has no copy, and that repair passes it over at its first write.
   */
  private List<Long> findBlobs(FindBlobs request) {
    if (!request.storeId().equals(context.getNodeId())) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The address of %s now belongs to %s".formatted(request.storeId(), context.getNodeId()));
    }
    if (disk.getProbe().isFailing()) {
      return Collections.nCopies(request.blobIds().size(), FindBlobs.NO_COPY);
    }
    long stallMillis = getStallMillis();
    if (stallMillis >= MAX_REPAIR_STALL_MILLIS) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The disk has been stalled for %d ms".formatted(stallMillis));
    }
    return request.blobIds().stream().map(disk.getReader()::getFingerprint).toList();
  }

  /** A receipt needs both the disk and the coordinators, so a wait for either delays writers. */
  private DiskStall measureStagingStall() {
    DiskStall stall = disk.measureStall();
    long waitNanos =
        tokenCheckers.values().stream().mapToLong(TokenChecker::getWaitNanos).max().orElse(0);
    return new DiskStall(
        Math.max(stall.currentNanos(), waitNanos), Math.max(stall.recentNanos(), waitNanos));
  }

  private long getStallMillis() {
    return disk.measureStall().currentNanos() / Times.MILLISECOND;
  }

  private void onBlobCommitted(BlobId blobId) {
    replicator.scheduleCheck(blobId);
    if (tier != null) {
      tier.addBlob(blobId);
    }
  }

  private void onBlobRemoved(BlobId blobId) {
    if (tier != null) {
      tier.removeBlob(blobId);
      requireNonNull(bindings.get(blobId.groupId())).recordRemovedToken(blobId.fenceToken());
    }
  }

  private void registerMetrics(NodeMetrics metrics) {
    disk.setLargeWriteListener((urgency, times) ->
        metrics.getHistogram(urgency.name().toLowerCase(Locale.ROOT) + "_write").recordWait(times));
    for (Urgency urgency : Urgency.values()) {
      metrics.registerGauge(
          urgency.name().toLowerCase(Locale.ROOT) + "_written_bytes_total",
          () -> disk.getWrittenByteCount(urgency));
    }
    metrics.registerGauge("staged_bytes", inventory::countStagedBytes);
    metrics.registerGauge("stored_bytes", disk::getStoredByteCount);
    metrics.registerGauge("free_bytes", disk::getFreeByteCount);
    metrics.registerGauge("blob_count", disk::getBlobCount);
    metrics.registerGauge("settled_blob_count", disk.getSettledPacks()::getBlobCount);
    metrics.registerGauge("index_used_percent", space::getIndexPercent);
    metrics.registerGauge(
        "unverified_group_count",
        () -> bindings.keySet().stream().filter(groupId -> !isVerified(groupId)).count());
    metrics.registerGauge("file_count", disk::getFileCount);
    metrics.registerGauge(Replicator.STALL_METRIC, this::getStallMillis);
    metrics.registerGauge(NodeStatus.DISK_PROBE_METRIC, disk.getProbe()::getPendingMillis);
    metrics.registerGauge("repair_pending_count", replicator::countPendingBlobs);
    metrics.registerGauge(
        "is_drained", () -> context.isDraining() && replicator.countPendingBlobs() == 0 ? 1 : 0);
  }

  private void checkUniqueName() {
    context.getNodeDirectory().getNodes(NodeRole.STORE).stream()
        .filter(NodeStatus::isUp)
        .forEach(store -> context.getNodeInfo().checkDistinctStore(store.node()));
  }

  private boolean isVerified(GroupId groupId) {
    return requireNonNull(bindings.get(groupId)).isVerified()
        && (tier == null || tier.isOwnerChecked(groupId));
  }

  private void startTasks() {
    var collector =
        new GarbageCollector(context.getGroupClient(), inventory, this::onBlobCommitted);
    tokenCheckers.forEach((groupId, tokenChecker) ->
        startTask(
            "collect-" + groupId,
            TASK_INTERVAL,
            () -> {
              tokenChecker.renewSupersededEpoch(this::checkUniqueName);
              inventory.deleteDeadBlobs(groupId, fetchVerifiedStatus(groupId));
              collector.collectGarbage(groupId);
              replicator.markCollected(groupId);
            }));
    PackRewriter rewriter = disk.getRewriter();
    startTask("quick-reclaim", TASK_INTERVAL, () -> rewriter.reclaimSpace(false));
    startTask("full-reclaim", FULL_RECLAIM_INTERVAL, () -> rewriter.reclaimSpace(true));

    tasks.add(PeriodicTask.start("restore", TASK_INTERVAL, missingBlobs::refreshState));
    startTask("repair", TASK_INTERVAL, replicator::repairBlobs);
    startTask("probe", PROBE_INTERVAL, disk.getProbe()::probeDisk);
    startTask("scrub", TASK_INTERVAL, scrubber::scrubNextBlobs);
    var rechecker =
        new SettledBlobRechecker(disk.getSettledPacks(), inventory, context.getTimeSource());
    startTask(
        "recheck",
        TASK_INTERVAL,
        () -> {
          // Each dead blob keeps its pack loaded until it is deleted.
          if (disk.getLoadedBlobIds().size() < options.maxBlobCount() / 4) {
            rechecker.scheduleRechecks();
          }
        });
    startTask("settle", TASK_INTERVAL, this::settlePacks);
    if (tier != null) {
      tier.startTasks();
    }
  }

  private void settlePacks() {
    long threshold = options.getSettlingThreshold();
    inventory.settlePacks(
        threshold, tier == null ? _ -> true : tier.loadDuePacks(threshold).negate());
  }

  /** Halts the process if the group has another history, under which no blob is safe. */
  private GroupStatus fetchVerifiedStatus(GroupId groupId) {
    GroupStatus status = context.getGroupClient().call(new GetGroupStatus(groupId));
    GroupBinding binding = requireNonNull(bindings.get(groupId));
    if (!binding.acceptStatus(status)) {
      binding
          .findMissingBranch(status)
          .ifPresent(branchId -> reportMissingBranch(groupId, branchId));
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
    return status;
  }

  /** The leader halts instead of replying, so the wait for it is bounded. */
  private void reportMissingBranch(GroupId groupId, long branchId) {
    context
        .getGroupClient()
        .send(new ReportMissingBranch(groupId, branchId, context.getNodeInfo().address()))
        .exceptionally(_ -> Ack.INSTANCE)
        .completeOnTimeout(Ack.INSTANCE, 1, TimeUnit.SECONDS)
        .join();
  }

  private void startTask(String name, Duration interval, Runnable action) {
    tasks.add(PeriodicTask.startOnPlatformThread(name, interval, action));
  }
}
