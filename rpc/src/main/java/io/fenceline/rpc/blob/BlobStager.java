package io.fenceline.rpc.blob;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.blob.StoreProtocol.StageBlob;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to collect a blob's receipts from distinct failure domains. Confined to one thread.
 */
final class BlobStager {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

  private record FirstReceipt(NodeInfo store, long elapsedNanos) {}

  private final NodeContext context;
  private final StallDetector stallDetector;
  private final StageBlob request;
  private final Map<String, Receipt> receiptsByDomain = new LinkedHashMap<>();
  private @Nullable FirstReceipt firstReceipt;

  BlobStager(NodeContext context, StallDetector stallDetector, StageBlob request) {
    this.context = context;
    this.stallDetector = stallDetector;
    this.request = request;
  }

  StagedBlob stageBlob(List<NodeStatus> stores) {
    List<NodeStatus> activeStores = stores.stream().filter(store -> !store.isDraining()).toList();
    List<NodeInfo> upStores =
        activeStores.stream().filter(NodeStatus::isUp).map(NodeStatus::node).toList();
    List<NodeInfo> candidates = rankCandidates(activeStores, upStores);
    try (var call = new HedgedCall<>(context.getTransport(), request, candidates, HEDGE_DELAY)) {
      startAttempts(call);
      var expected =
          new StagedBlob(request.blobId(), computeHash(), request.byteCount(), List.of());
      while (ensureExpectedReceipt(call, upStores)) {
        call.pollReply().ifPresent(reply -> recordReceipt(call, reply, expected));
        probeLateStores(call);
        startAttempts(call);
      }
      if (!hasMinCopyCount()) {
        throw new FencelineException(
            call.getErrorCodes().contains(ErrorCode.DISK_FULL)
                ? ErrorCode.DISK_FULL
                : ErrorCode.UNAVAILABLE,
            "Blob %s got %d of the required %d receipts from %d stores: %s"
                .formatted(
                    request.blobId(),
                    receiptsByDomain.size(),
                    context.getConfig().getMinCopyCount(),
                    candidates.size(),
                    call.describeFailures()));
      }
      return new StagedBlob(
          expected.blobId(),
          expected.contentHash(),
          expected.byteCount(),
          List.copyOf(receiptsByDomain.values()));
    }
  }

  /** Puts the best store that is up in each failure domain first. */
  private List<NodeInfo> rankCandidates(List<NodeStatus> stores, List<NodeInfo> upStores) {
    Set<NodeInfo> ranked =
        new LinkedHashSet<>(
            BlobPlacement.selectStores(request.blobId(), upStores, upStores.size()));
    stores.forEach(store -> ranked.add(store.node()));
    return List.copyOf(ranked);
  }

  private void startAttempts(HedgedCall<Receipt> call) {
    boolean hasStarted;
    do {
      hasStarted = startAttempt(call);
    } while (hasStarted);
  }

  private boolean startAttempt(HedgedCall<Receipt> call) {
    int copyCount = context.getConfig().copyCount();
    Set<String> coveredDomains = new HashSet<>(receiptsByDomain.keySet());
    for (NodeInfo store : call.listHealthyPendingStores()) {
      if (!stallDetector.isStalled(store)) {
        coveredDomains.add(store.failureDomain());
      }
    }
    if (coveredDomains.size() >= copyCount) {
      return false;
    }
    Predicate<NodeInfo> isUncovered = store -> !coveredDomains.contains(store.failureDomain());
    if (call.startAttempt(isUncovered.and(store -> isHealthy(call, store)))
        || (coveredDomains.size() < context.getConfig().getMinCopyCount()
            && call.startAttempt(isUncovered))) {
      return true;
    }
    // A stalled store without a substitute still gets a small blob, which spares a repair. Large
    // ones would accumulate in this process, because the store stops reading them.
    call.listPendingStores().forEach(store -> coveredDomains.add(store.failureDomain()));
    return !request.isBulk()
        && coveredDomains.size() < copyCount
        && call.startAttempt(isUncovered.and(call::isResponsive));
  }

  /**
   * A probe can find a store unhealthy at any moment, so a substitute is tried before giving up.
   */
  private boolean ensureExpectedReceipt(HedgedCall<Receipt> call, List<NodeInfo> upStores) {
    if (isReceiptExpected(call, upStores)) {
      return true;
    }
    startAttempts(call);
    return isReceiptExpected(call, upStores);
  }

  private void probeLateStores(HedgedCall<Receipt> call) {
    if (firstReceipt != null
        && call.isDelayed()
        && call.getElapsedNanos() > StallDetector.MAX_DELAY_RATIO * firstReceipt.elapsedNanos()) {
      for (NodeInfo store : call.listPendingStores()) {
        stallDetector.compareDisks(store, firstReceipt.store(), firstReceipt.elapsedNanos());
      }
    }
  }

  /**
   * Fewer than {@code copyCount} receipts suffice only if the stores of the other failure domains
   * are unreachable or stalled.
   */
  private boolean isReceiptExpected(HedgedCall<Receipt> call, List<NodeInfo> upStores) {
    if (receiptsByDomain.size() >= context.getConfig().copyCount()) {
      return false;
    }
    if (!hasMinCopyCount()) {
      return !call.listPendingStores().isEmpty() || !call.listDeferredStores().isEmpty();
    }
    return call.listPendingStores().stream()
            .anyMatch(store ->
                !receiptsByDomain.containsKey(store.failureDomain()) && isHealthy(call, store))
        || call.listDeferredStores().stream()
            .anyMatch(store -> upStores.contains(store) && isWorthAwaiting(call, store));
  }

  /** An overloaded writer briefly suspects every store, which must not cost it a copy. */
  private boolean isWorthAwaiting(HedgedCall<Receipt> call, NodeInfo deferredStore) {
    return call.getElapsedNanos() < HEDGE_DELAY.toNanos()
        || !context.getTransport().isSuspected(deferredStore.address());
  }

  private boolean isHealthy(HedgedCall<Receipt> call, NodeInfo store) {
    return call.isResponsive(store) && !stallDetector.isStalled(store);
  }

  private boolean hasMinCopyCount() {
    return receiptsByDomain.size() >= context.getConfig().getMinCopyCount();
  }

  private void recordReceipt(
      HedgedCall<Receipt> call, HedgedCall.Reply<Receipt> reply, StagedBlob expected) {
    Receipt receipt = reply.value();
    if (receipt.isValidFor(expected, context.getCredentials().secret())) {
      receiptsByDomain.putIfAbsent(receipt.failureDomain(), receipt);
      call.excludeStores(store -> store.failureDomain().equals(receipt.failureDomain()));
      if (firstReceipt == null) {
        firstReceipt = new FirstReceipt(reply.store(), call.getElapsedNanos());
        // A slow first receipt shows a busy cluster, which a hedge would only load further.
        call.extendHedgeDelay(StallDetector.MAX_DELAY_RATIO * firstReceipt.elapsedNanos());
      }
    } else {
      call.recordFailure(
          reply.store(),
          new FencelineException(
              ErrorCode.INVALID_RECEIPT, "The receipt is not for hash " + expected.contentHash()));
    }
  }

  private ContentHash computeHash() {
    MessageDigest digest = ContentHash.createDigest();
    try {
      request.content().writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ContentHash.fromDigest(digest);
  }
}
