package io.fenceline.cluster.blob;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.StagingPolicy.Decision;
import io.fenceline.cluster.blob.StagingPolicy.DeferredStores;
import io.fenceline.cluster.blob.StagingPolicy.RequestState;
import io.fenceline.cluster.blob.StagingPolicy.StoreState;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.blob.ContentDigest;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.StagingReply;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.Transport;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to collect the receipts of colocated blobs from distinct failure domains.
 *
 * <p>Invariant: the returned hashes are those of the bytes that were sent. Either two or more
 * stores computed them from their own transfers, which had the writer's checksums, or the writer
 * computed them itself. Confined to one thread.
 */
final class BlobStager {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

  /**
   * Applies until the first receipt, because all stores hold long work back while a disk is busy.
   */
  private static final Duration BACKGROUND_HEDGE_DELAY = Duration.ofSeconds(5);

  /** For this time a restarted store compiles its code, maps its memory and receives repairs. */
  private static final long COLD_UPTIME_SECONDS = 15;

  /** While no store is this old, as in a new cluster, none is faster than the others. */
  private static final long WARM_UPTIME_SECONDS = 60;

  private record FirstReceipt(NodeInfo store, long elapsedNanos) {}

  private final Transport transport;
  private final StallDetector stallDetector;
  private final StagingPolicy policy;
  private final ClusterSecret secret;
  private final StageBlobs request;
  private final Map<String, List<Receipt>> receiptsByDomain = new LinkedHashMap<>();
  private @Nullable FirstReceipt firstReceipt;
  private List<ContentDigest> digests = List.of();
  private long lastDiskNanos;
  private List<NodeInfo> coldStores = List.of();

  BlobStager(
      Transport transport,
      StallDetector stallDetector,
      StagingPolicy policy,
      ClusterSecret secret,
      StageBlobs request) {
    this.transport = transport;
    this.policy = policy;
    this.secret = secret;
    this.stallDetector = stallDetector;
    this.request = request;
  }

  List<StagedBlob> stageBlobs(List<NodeStatus> stores) {
    List<NodeStatus> activeStores = stores.stream().filter(store -> !store.isDraining()).toList();
    List<NodeInfo> upStores =
        activeStores.stream().filter(NodeStatus::isUp).map(NodeStatus::node).toList();
    List<NodeInfo> candidates = rankCandidates(activeStores, upStores);
    // A further copy of a large blob would cost more than the wait.
    coldStores = request.isLive() || !request.isBulk() ? listColdStores(activeStores) : List.of();
    NodeId cachingStoreId =
        candidates.stream()
            .filter(store -> !transport.isSuspected(store.address()) && !coldStores.contains(store))
            .map(NodeInfo::nodeId)
            .findFirst()
            .orElse(null);
    try (var span = Trace.enterPhase(Phase.STAGING);
        var call =
            new HedgedCall<>(
                transport,
                request.withCachingStore(cachingStoreId),
                candidates,
                request.isBackground() ? BACKGROUND_HEDGE_DELAY : HEDGE_DELAY)) {
      boolean expectsReceipt = startAttempts(call, upStores);
      List<Integer> checksums =
          request.contents().stream()
              .map(content -> content.computeChecksum(OutputStream.nullOutputStream()))
              .toList();
      while (expectsReceipt) {
        call.pollReply().ifPresent(reply -> recordReceipts(call, reply, checksums));
        probeLateStores(call);
        expectsReceipt = startAttempts(call, upStores);
      }
      span.divideBy(
          new PhaseTimes(
              Map.of(
                  Phase.FSYNC,
                  lastDiskNanos,
                  Phase.STAGING,
                  call.getElapsedNanos() - lastDiskNanos)));
      if (receiptsByDomain.size() < policy.minCopyCount()) {
        throw new FencelineException(
            call.getErrorCodes().contains(ErrorCode.DISK_FULL)
                ? ErrorCode.DISK_FULL
                : ErrorCode.UNAVAILABLE,
            "Blob %s got %d of the required %d receipts from %d stores: %s"
                .formatted(
                    request.blobIds().getFirst(),
                    receiptsByDomain.size(),
                    policy.minCopyCount(),
                    candidates.size(),
                    call.describeFailures()));
      }
      if (receiptsByDomain.size() == 1) {
        checkDigests(request.contents().stream().map(ContentDigest::of).toList());
      }
      List<StagedBlob> expected = request.describeBlobs(digests);
      return IntStream.range(0, expected.size())
          .mapToObj(index ->
              expected
                  .get(index)
                  .withReceipts(
                      receiptsByDomain.values().stream()
                          .map(receipts -> receipts.get(index))
                          .toList()))
          .toList();
    }
  }

  private static List<NodeInfo> listColdStores(List<NodeStatus> stores) {
    return stores.stream().anyMatch(store -> getUptimeSeconds(store) >= WARM_UPTIME_SECONDS)
        ? stores.stream()
            .filter(store -> getUptimeSeconds(store) < COLD_UPTIME_SECONDS)
            .map(NodeStatus::node)
            .toList()
        : List.of();
  }

  /** A new catalog leader has no metrics until the next heartbeat. Such a store is neither. */
  private static long getUptimeSeconds(NodeStatus store) {
    return store.metrics().getOrDefault(NodeContext.UPTIME_METRIC, COLD_UPTIME_SECONDS);
  }

  /** Puts the best store that is up in each failure domain first. */
  private List<NodeInfo> rankCandidates(List<NodeStatus> stores, List<NodeInfo> upStores) {
    Set<NodeInfo> ranked =
        new LinkedHashSet<>(
            BlobPlacement.selectStores(request.blobIds().getFirst(), upStores, upStores.size()));
    stores.forEach(store -> ranked.add(store.node()));
    return List.copyOf(ranked);
  }

  /** Observes each store once, and returns whether another receipt is expected. */
  private boolean startAttempts(HedgedCall<StagingReply> call, List<NodeInfo> upStores) {
    if (receiptsByDomain.size() >= policy.copyCount()) {
      return false;
    }
    List<StoreState> stores = new ArrayList<>();
    for (NodeInfo store : call.listPendingStores()) {
      RequestState state = call.isOverdue(store) ? RequestState.OVERDUE : RequestState.PENDING;
      stores.add(observeStore(call, store, state));
    }
    HedgedCall.UntriedStores untried = call.listUntriedStores();
    untried
        .candidates()
        .forEach(store -> stores.add(observeStore(call, store, RequestState.UNSENT)));
    Decision decision =
        policy.decideStep(
            receiptsByDomain.keySet(), stores, observeDeferred(call, untried.deferred(), upStores));
    decision.targets().forEach(call::sendRequest);
    return decision.expectsReceipt();
  }

  private StoreState observeStore(
      HedgedCall<StagingReply> call, NodeInfo store, RequestState state) {
    return new StoreState(
        store,
        state,
        call.isResponsive(store),
        stallDetector.isStalled(store),
        coldStores.contains(store));
  }

  private DeferredStores observeDeferred(
      HedgedCall<StagingReply> call, List<NodeInfo> deferredStores, List<NodeInfo> upStores) {
    // An overloaded writer briefly suspects every store, which must not cost it a copy.
    boolean ignoresSuspicion = call.getElapsedNanos() < HEDGE_DELAY.toNanos();
    for (NodeInfo store : deferredStores) {
      if (upStores.contains(store)
          && (ignoresSuspicion || !transport.isSuspected(store.address()))) {
        return DeferredStores.HEALTHY;
      }
    }
    return deferredStores.isEmpty() ? DeferredStores.NONE : DeferredStores.UNHEALTHY;
  }

  private void probeLateStores(HedgedCall<StagingReply> call) {
    if (firstReceipt != null
        && call.isDelayed()
        && call.getElapsedNanos() > StallDetector.MAX_DELAY_RATIO * firstReceipt.elapsedNanos()) {
      for (NodeInfo store : call.listPendingStores()) {
        stallDetector.compareDisks(store, firstReceipt.store(), firstReceipt.elapsedNanos());
      }
    }
  }

  private void recordReceipts(
      HedgedCall<StagingReply> call,
      HedgedCall.Reply<StagingReply> reply,
      List<Integer> checksums) {
    List<Receipt> receipts = reply.value().receipts();
    List<ContentDigest> storeDigests = reply.value().digests();
    List<StagedBlob> blobs = request.describeBlobs(storeDigests);
    if (IntStream.range(0, checksums.size())
        .allMatch(index ->
            storeDigests.get(index).checksum() == checksums.get(index)
                && receipts.get(index).isValidFor(blobs.get(index), secret))) {
      checkDigests(storeDigests);
      String domain = receipts.getFirst().failureDomain();
      receiptsByDomain.putIfAbsent(domain, receipts);
      lastDiskNanos = reply.value().diskNanos();
      call.excludeStores(store -> store.failureDomain().equals(domain));
      if (firstReceipt == null) {
        firstReceipt = new FirstReceipt(reply.store(), call.getElapsedNanos());
        // A slow first receipt shows a busy cluster, which a hedge would only load further.
        call.setHedgeDelay(
            HEDGE_DELAY.toNanos() + StallDetector.MAX_DELAY_RATIO * firstReceipt.elapsedNanos());
      }
    } else {
      call.recordFailure(
          reply.store(),
          new FencelineException(
              ErrorCode.INVALID_RECEIPT,
              "A receipt is not for the hash of the bytes that were sent"));
    }
  }

  /** Ends the attempt if hashes differ although their checksums are equal. */
  private void checkDigests(List<ContentDigest> otherDigests) {
    if (!digests.isEmpty() && !digests.equals(otherDigests)) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The copies of blob %s have different hashes: %s and %s"
              .formatted(request.blobIds().getFirst(), digests, otherDigests));
    }
    digests = otherDigests;
  }
}
