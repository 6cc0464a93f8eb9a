package io.fenceline.coordinator.lease;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that one group's state references, in table tag 4, and the verdicts that follow.
 *
 * <p>Invariant: a blob whose verdict was {@code DEAD} can never be committed. A blob dies when its
 * lease ends, when the same or a later part of its lease is committed without it, or when it is
 * retired. A shared blob is retired with its last slice. Confined to its state machine.
 */
public final class BlobLedger {
  private static final Key BLOBS = Key.of(4);

  private static final Key SHARED_BLOBS = Key.of(12);
  private static final Key DISCARDED_TOKENS = Key.of(0).add("discarded");

  /** The offsets of a shared blob's slices that the state references. There is at least one. */
  private record Slices(List<Integer> offsets) {}

  /** The unreferenced blobs of all tokens below {@code end} are dead, also those of lost tokens. */
  private record DiscardedTokens(long end) {}

  /** Follows the blobs that the state references. */
  public interface Listener {
    void onCommitted(BlobRef blob);

    void onRetired(BlobRef blob);
  }

  private final RecordStore records;
  private final LeaseTable leases;
  private final StoreEpochs storeEpochs;
  private final TierLedger tier;

  /** Only for the commands of release 0.3.0 and earlier, which were logged without its checks. */
  private final ReceiptPolicy policy;

  private @Nullable Listener listener;

  public BlobLedger(KeyValueStore store, LeaseTable leases, ReceiptPolicy policy) {
    this.leases = leases;
    records = new RecordStore(store);
    storeEpochs = new StoreEpochs(store);
    this.policy = policy;
    tier = new TierLedger(leases.getGroupId(), store, this::findBlob);
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  public GroupHistory getHistory() {
    return leases.getHistory();
  }

  public TierLedger getTier() {
    return tier;
  }

  public StoreEpoch getStoreEpoch(NodeId storeId) {
    return storeEpochs.getEpoch(storeId);
  }

  public StoreEpoch raiseStoreEpoch(RaiseStoreEpoch request) {
    return storeEpochs.raiseEpoch(request.storeId(), request.proposed());
  }

  /**
   * The fenced write: checks that {@code lease} is current, and that each blob was staged under it,
   * is a part after all committed ones, and has receipts of the stores' current epochs. Then
   * records the blobs as referenced. A rejection changes nothing, so call this after all other
   * checks.
   */
  public void commitBlobs(Lease lease, List<StagedBlob> blobs, LogTime time) {
    leases.requireCurrent(lease, time);
    if (!time.policy().verifiesReceiptsBeforeLogging()) {
      blobs.forEach(policy::verifySignatures);
    }
    commitVerifiedBlobs(lease, blobs, time);
  }

  /**
   * As {@link #commitBlobs}, for receipts whose signatures were verified before they were logged.
   */
  public void commitVerifiedBlobs(Lease lease, List<StagedBlob> blobs, LogTime time) {
    leases.requireCurrent(lease, time);
    long nextPart = leases.getNextPart(lease.fenceToken());
    List<StagedBlob> sortedBlobs = new ArrayList<>(blobs);
    sortedBlobs.sort(Comparator.comparingLong(blob -> blob.blobId().part()));
    for (StagedBlob blob : sortedBlobs) {
      verifyBlobId(lease, blob.blobId(), nextPart);
      storeEpochs.verifyEpochs(blob);
      if (!time.policy().verifiesReceiptsBeforeLogging()) {
        policy.verifyCopyCount(blob);
      }
      nextPart = blob.blobId().part() + 1;
    }
    leases.setNextPart(lease.fenceToken(), nextPart);
    blobs.forEach(blob -> records.put(createKey(blob.blobId()), blob.toBlobRef()));
    if (listener != null) {
      blobs.stream().map(StagedBlob::toBlobRef).forEach(listener::onCommitted);
    }
  }

  /** Returns whether {@code lease} has committed exactly this blob, and it is still referenced. */
  public boolean isCommitted(Lease lease, StagedBlob blob) {
    return lease.ownsBlob(blob.blobId())
        && findBlob(blob.blobId()).filter(blob.toBlobRef()::equals).isPresent();
  }

  /** Returns whether {@code blobs} are those of a successful commit, which has at least one. */
  public boolean areCommitted(Lease lease, List<StagedBlob> blobs) {
    return !blobs.isEmpty() && blobs.stream().allMatch(blob -> isCommitted(lease, blob));
  }

  /** Records that the state no longer references a committed blob, so that stores delete it. */
  public void retireBlob(BlobId blobId) {
    if (listener != null) {
      findBlob(blobId).ifPresent(listener::onRetired);
    }
    tier.retireBlob(blobId);
    records.delete(createKey(blobId));
  }

  /** As {@link #commitBlobs}, for a blob that stays until all of {@code slices} are retired. */
  public void commitSharedBlob(Lease lease, StagedBlob blob, List<BlobRef> slices, LogTime time) {
    commitBlobs(lease, List.of(blob), time);
    saveSlices(
        blob.blobId(), slices.stream().map(slice -> requireNonNull(slice.offset())).toList());
  }

  /** Returns whether {@code slice} is of a committed blob, and is still referenced. */
  public boolean hasSlice(BlobRef slice) {
    return listOffsets(slice.blobId()).contains(slice.offset());
  }

  /** As {@link #retireBlob}, for a whole blob or one slice. */
  public void retireReference(BlobRef reference) {
    Integer offset = reference.offset();
    if (offset == null) {
      retireBlob(reference.blobId());
    } else {
      saveSlices(
          reference.blobId(),
          listOffsets(reference.blobId()).stream().filter(each -> !each.equals(offset)).toList());
    }
  }

  /** Makes the blobs of the tokens that earlier token epochs have skipped dead. */
  public Ack discardLostBlobs() {
    List<Long> firstTokens = getHistory().firstTokens();
    if (!firstTokens.isEmpty()) {
      records.put(DISCARDED_TOKENS, new DiscardedTokens(firstTokens.getLast()));
    }
    return Ack.INSTANCE;
  }

  /** Answers a store's collector. The read must be linearizable. */
  public List<Verdict> getVerdicts(List<BlobId> blobIds) {
    return blobIds.stream().map(this::getVerdict).toList();
  }

  /** Returns the references to those of the blobs that are committed. */
  public List<BlobRef> findCommittedBlobs(List<BlobId> blobIds) {
    return blobIds.stream().flatMap(blobId -> findBlob(blobId).stream()).toList();
  }

  /** Returns up to {@code maxCount} referenced blobs after {@code previous}, by token and part. */
  public List<BlobRef> listCommittedBlobs(@Nullable BlobId previous, int maxCount) {
    Key fromKey = previous == null ? BLOBS : createKey(previous).getPrefixEnd();
    return records.listRange(fromKey, BLOBS.getPrefixEnd(), maxCount, BlobRef.class);
  }

  /** The ids of a shared part differ only in their hashes, and the key has no hash. */
  private Optional<BlobRef> findBlob(BlobId blobId) {
    return records
        .find(createKey(blobId), BlobRef.class)
        .filter(blob -> blob.blobId().equals(blobId));
  }

  private List<Integer> listOffsets(BlobId blobId) {
    return records
        .find(createSlicesKey(blobId), Slices.class)
        .map(Slices::offsets)
        .orElse(List.of());
  }

  private void saveSlices(BlobId blobId, List<Integer> offsets) {
    if (offsets.isEmpty()) {
      records.delete(createSlicesKey(blobId));
      retireBlob(blobId);
    } else {
      records.put(createSlicesKey(blobId), new Slices(offsets));
    }
  }

  private Verdict getVerdict(BlobId blobId) {
    long fenceToken = blobId.fenceToken();
    if (leases.isActive(fenceToken) && blobId.part() >= leases.getNextPart(fenceToken)) {
      return Verdict.PENDING;
    }
    Optional<BlobRef> blob = findBlob(blobId);
    if (blob.isPresent()) {
      return tier.isMoved(blob.get()) ? Verdict.MOVED : Verdict.COMMITTED;
    }
    return leases.wasIssued(fenceToken) || isDiscarded(fenceToken) ? Verdict.DEAD : Verdict.UNKNOWN;
  }

  private boolean isDiscarded(long fenceToken) {
    return records
        .find(DISCARDED_TOKENS, DiscardedTokens.class)
        .filter(tokens -> fenceToken < tokens.end())
        .isPresent();
  }

  private static void verifyBlobId(Lease lease, BlobId blobId, long nextPart) {
    if (!lease.ownsBlob(blobId)) {
      throw new FencelineException(
          ErrorCode.INVALID_RECEIPT, "Blob %s was not staged under %s".formatted(blobId, lease));
    }
    if (blobId.part() < nextPart) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Blob %s cannot be committed: the lease's next part is %d".formatted(blobId, nextPart));
    }
  }

  private static Key createKey(BlobId blobId) {
    return BLOBS.add(blobId.fenceToken()).add(blobId.part());
  }

  private static Key createSlicesKey(BlobId blobId) {
    return SHARED_BLOBS.add(blobId.fenceToken()).add(blobId.part());
  }
}
