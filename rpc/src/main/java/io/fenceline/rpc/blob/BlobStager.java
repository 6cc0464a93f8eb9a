package io.fenceline.rpc.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.blob.StoreProtocol.StageBlob;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.transport.Payload;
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

/**
 * One attempt to collect a blob's receipts from distinct failure domains. Confined to one thread.
 */
final class BlobStager {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

  private final NodeContext context;
  private final BlobId blobId;
  private final Payload content;
  private final Map<String, Receipt> receiptsByDomain = new LinkedHashMap<>();

  BlobStager(NodeContext context, BlobId blobId, Payload content) {
    this.context = context;
    this.blobId = blobId;
    this.content = content;
  }

  StagedBlob stageBlob(List<NodeStatus> stores) {
    List<NodeInfo> candidates =
        rankCandidates(stores.stream().filter(store -> !store.isDraining()).toList());
    try (var call =
        new HedgedCall<>(
            context.getTransport(), new StageBlob(blobId, content), candidates, HEDGE_DELAY)) {
      startAttempts(call);
      var expected = new StagedBlob(blobId, computeHash(), content.getByteCount(), List.of());
      while (isReceiptExpected(call)) {
        call.pollReply().ifPresent(reply -> recordReceipt(call, reply, expected));
        startAttempts(call);
      }
      if (!hasMinCopyCount()) {
        throw new FencelineException(
            call.getErrorCodes().contains(ErrorCode.DISK_FULL)
                ? ErrorCode.DISK_FULL
                : ErrorCode.UNAVAILABLE,
            "Blob %s got %d of the required %d receipts from %d stores: %s"
                .formatted(
                    blobId,
                    receiptsByDomain.size(),
                    context.getConfig().getMinCopyCount(),
                    candidates.size(),
                    call.describeFailures()));
      }
      return new StagedBlob(
          blobId,
          expected.contentHash(),
          expected.byteCount(),
          List.copyOf(receiptsByDomain.values()));
    }
  }

  /** Puts the best store that is up in each failure domain first. */
  private List<NodeInfo> rankCandidates(List<NodeStatus> stores) {
    List<NodeInfo> upStores =
        stores.stream().filter(NodeStatus::isUp).map(NodeStatus::node).toList();
    Set<NodeInfo> ranked =
        new LinkedHashSet<>(BlobPlacement.selectStores(blobId, upStores, upStores.size()));
    stores.forEach(store -> ranked.add(store.node()));
    return List.copyOf(ranked);
  }

  private void startAttempts(HedgedCall<Receipt> call) {
    boolean hasStarted;
    do {
      Set<String> coveredDomains = new HashSet<>(receiptsByDomain.keySet());
      call.listHealthyPendingStores().forEach(store -> coveredDomains.add(store.failureDomain()));
      Predicate<NodeInfo> isUncovered = store -> !coveredDomains.contains(store.failureDomain());
      hasStarted =
          (coveredDomains.size() < context.getConfig().copyCount()
                  && call.startAttempt(isUncovered.and(call::isResponsive)))
              || (coveredDomains.size() < context.getConfig().getMinCopyCount()
                  && call.startAttempt(isUncovered));
    } while (hasStarted);
  }

  /** Fewer than {@code copyCount} receipts suffice only if the other stores are unreachable. */
  private boolean isReceiptExpected(HedgedCall<Receipt> call) {
    return receiptsByDomain.size() < context.getConfig().copyCount()
        && (call.countDeferredStores() > 0
            || call.listPendingStores().stream()
                .anyMatch(store -> !hasMinCopyCount() || call.isResponsive(store)));
  }

  private boolean hasMinCopyCount() {
    return receiptsByDomain.size() >= context.getConfig().getMinCopyCount();
  }

  private void recordReceipt(
      HedgedCall<Receipt> call, HedgedCall.Reply<Receipt> reply, StagedBlob expected) {
    Receipt receipt = reply.value();
    if (receipt.isValidFor(expected, context.getCredentials().secret())) {
      receiptsByDomain.putIfAbsent(receipt.failureDomain(), receipt);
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
      content.writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ContentHash.fromDigest(digest);
  }
}
