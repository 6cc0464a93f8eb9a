package io.fenceline.coordinator.lease;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.tier.BlobLocation;
import io.fenceline.protocol.tier.Move;
import io.fenceline.protocol.tier.ObjectId;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.OwnerState;
import io.fenceline.protocol.tier.PendingDeletion;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierCommand.BeginMove;
import io.fenceline.protocol.tier.TierCommand.CommitMove;
import io.fenceline.protocol.tier.TierCommand.RenewMoves;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The moves of one group's blobs to the bucket. Each has a lease, whose token names its object, and
 * reserves its blobs, so that their other holders upload no second copy.
 *
 * <p>Invariants: only the holder of a current lease adds locations; a location never changes; an
 * object whose verdict was {@code DEAD} is never referenced. Confined to its state machine.
 */
public final class TierLedger {
  /** Exceeds the moves that a copy of the group can begin between a listing and a takeover. */
  private static final long TAKEOVER_TOKEN_MARGIN = 1 << 20;

  private record Reservation(Lease lease, List<BlobRef> blobs) {}

  private record OwnerTokens(long first, long previous, long current) {}

  private final RecordStore records;
  private final LeaseTable leases;
  private final ObjectTable objects;
  private final Function<BlobId, Optional<BlobRef>> committedBlobs;
  private final Map<Long, Reservation> reservationsByToken = new HashMap<>();
  private final Map<BlobId, Lease> leasesByBlob = new HashMap<>();

  TierLedger(
      GroupId groupId, KeyValueStore store, Function<BlobId, Optional<BlobRef>> committedBlobs) {
    this.committedBlobs = committedBlobs;
    records = new RecordStore(store);
    leases = new LeaseTable(groupId, store, TierKeys.LEASES, TierKeys.TOKENS);
    objects = new ObjectTable(groupId, records);
    records.listPrefix(TierKeys.RESERVATIONS, Reservation.class).forEach(this::indexReservation);
  }

  public Object applyCommand(TierCommand command, LogTime time) {
    leases.expireLeases(time, (lease, _) -> expireMove(lease, time));
    Object reply =
        switch (command) {
          case BeginMove request -> beginMove(request, time);
          case RenewMoves request -> leases.renewLeases(request.renewal(), time);
          case CommitMove request -> commitMove(request, time);
          case TierCommand.AdvanceOwnerToken request -> advanceOwnerToken(request, time);
          case TierCommand.TakeOwnership request -> takeOwnership(request, time);
          case TierCommand.SetOwnerChange request -> setOwnerChange(request);
          case TierCommand.ScheduleDeletions request -> scheduleDeletions(request);
          case TierCommand.CompleteDeletions request -> completeDeletions(request);
        };
    leases.flushState();
    return reply;
  }

  /** The read must be linearizable. */
  public Object executeQuery(TierQuery query, LogTime now) {
    return switch (query) {
      case TierQuery.FindMovableBlobs request ->
          findMovableBlobs(request.blobIds(), now).stream().map(BlobRef::blobId).toList();
      case TierQuery.LocateBlobs request ->
          request.blobIds().stream().flatMap(blobId -> findLocation(blobId).stream()).toList();
      case TierQuery.GetObjectVerdicts request ->
          request.objectIds().stream().map(this::getVerdict).toList();
      case TierQuery.FindPendingDeletions request ->
          request.fenceTokens().stream().flatMap(token -> findDeletion(token).stream()).toList();
      case TierQuery.GetTierState _ -> objects.getState();
      case TierQuery.GetOwnerState _ -> getOwnerState();
    };
  }

  /**
   * Ends the moves in progress. Lost entries may have committed them, so their objects are kept.
   */
  public void startTokenEpoch(LogTime time) {
    if (objects.hasNamespace()) {
      for (Lease lease : leases.listLeases()) {
        records.put(TierKeys.INTERRUPTED_MOVES.add(lease.fenceToken()), lease);
        removeReservation(lease);
      }
      leases.startTokenEpoch(time);
      leases.flushState();
    }
  }

  boolean isMoved(BlobRef blob) {
    return objects.findLocation(blob).isPresent();
  }

  /** Must be called while the blob is still committed. */
  void retireBlob(BlobId blobId) {
    findLocation(blobId).ifPresent(objects::removeLocation);
  }

  /**
   * A forced recovery can keep a paused leader's uncommitted entry that expires a move, and lose
   * the commit of that move. A later token epoch therefore keeps the object.
   */
  private void expireMove(Lease lease, LogTime time) {
    if (time.policy().recordsInterruptedMoves()) {
      records.put(TierKeys.INTERRUPTED_MOVES.add(lease.fenceToken()), lease);
    }
    removeReservation(lease);
  }

  private Optional<BlobLocation> findLocation(BlobId blobId) {
    return objects.hasNamespace()
        ? committedBlobs.apply(blobId).flatMap(objects::findLocation)
        : Optional.empty();
  }

  private Move beginMove(BeginMove request, LogTime time) {
    objects.proposeNamespace(request.namespace());
    Lease lease = leases.findLease(request.moveId()).orElse(null);
    if (lease == null) {
      lease = leases.grantLease(request.moveId(), request.holder(), time);
      var reservation = new Reservation(lease, findMovableBlobs(request.blobIds(), time));
      records.put(TierKeys.RESERVATIONS.add(lease.fenceToken()), reservation);
      indexReservation(reservation);
    }
    return new Move(lease, objects.getObjectId(lease.fenceToken()), getReservedBlobs(lease));
  }

  private Ack commitMove(CommitMove request, LogTime time) {
    Lease lease = request.lease();
    if (objects.hasObject(lease.fenceToken())) {
      return Ack.INSTANCE;
    }
    leases.requireCurrent(lease, time);
    List<BlobRef> blobs = getReservedBlobs(lease);
    if (request.offsets().size() != blobs.size()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The commit has %d offsets, but its move reserved %d blobs"
              .formatted(request.offsets().size(), blobs.size()));
    }
    Map<BlobRef, Integer> offsetsByBlob = new LinkedHashMap<>();
    for (int index = 0; index < blobs.size(); index++) {
      // A compaction or roll-up can retire a blob during its move.
      if (committedBlobs.apply(blobs.get(index).blobId()).isPresent()) {
        offsetsByBlob.put(blobs.get(index), request.offsets().get(index));
      }
    }
    objects.addObject(lease.fenceToken(), request.byteCount(), offsetsByBlob);
    removeReservation(lease);
    leases.endLease(lease.fenceToken());
    return Ack.INSTANCE;
  }

  private OwnerState advanceOwnerToken(TierCommand.AdvanceOwnerToken request, LogTime time) {
    OwnerState state = getOwnerState();
    if (state.token() == request.expectedToken()) {
      // Only a takeover from a copy with a later clock puts the token ahead of the wall time.
      long token = Math.max(time.wallNanos(), state.token() + 1);
      records.put(
          TierKeys.OWNER_TOKENS,
          new OwnerTokens(
              request.isNewMarker() ? token : state.firstToken(), state.token(), token));
    }
    return getOwnerState();
  }

  /**
   * The new token exceeds the copy's, or the copy would take it for an earlier one of its own. The
   * copy's token becomes the previous one, so that any store can complete the takeover.
   */
  private OwnerState takeOwnership(TierCommand.TakeOwnership request, LogTime time) {
    if (getOwnerState().token() == request.expectedToken()) {
      Long markerToken = request.markerToken();
      if (markerToken != null) {
        long token = Math.max(time.wallNanos(), markerToken + Times.SECOND);
        records.put(TierKeys.OWNER_TOKENS, new OwnerTokens(markerToken, markerToken, token));
      }
      records.put(TierKeys.OWNER_CHANGE, new OwnerChange(false, request.bucketTime()));
      records.deletePrefix(TierKeys.DELETIONS);
      leases.consumeTokens(request.maxFenceToken() + TAKEOVER_TOKEN_MARGIN);
    }
    return getOwnerState();
  }

  private Ack setOwnerChange(TierCommand.SetOwnerChange request) {
    if (getOwnerState().token() == request.expectedToken()) {
      if (request.change() == null) {
        records.delete(TierKeys.OWNER_CHANGE);
      } else {
        records.put(TierKeys.OWNER_CHANGE, request.change());
      }
    }
    return Ack.INSTANCE;
  }

  /** Checks each verdict again, because a forced recovery can have changed it. */
  private Ack scheduleDeletions(TierCommand.ScheduleDeletions request) {
    for (long token : request.fenceTokens()) {
      if (objects.hasNamespace()
          && getVerdict(objects.getObjectId(token)) == Verdict.DEAD
          && findDeletion(token).isEmpty()) {
        records.put(
            TierKeys.DELETIONS.add(token), new PendingDeletion(token, request.bucketTime()));
      }
    }
    return Ack.INSTANCE;
  }

  private Ack completeDeletions(TierCommand.CompleteDeletions request) {
    request.fenceTokens().forEach(token -> records.delete(TierKeys.DELETIONS.add(token)));
    return Ack.INSTANCE;
  }

  private Optional<PendingDeletion> findDeletion(long fenceToken) {
    return records.find(TierKeys.DELETIONS.add(fenceToken), PendingDeletion.class);
  }

  private OwnerState getOwnerState() {
    OwnerTokens tokens =
        records.find(TierKeys.OWNER_TOKENS, OwnerTokens.class).orElse(new OwnerTokens(0, 0, 0));
    return new OwnerState(
        objects.getState().namespace(),
        tokens.first(),
        tokens.previous(),
        tokens.current(),
        leases.countTokenEpochs(),
        records.find(TierKeys.OWNER_CHANGE, OwnerChange.class).orElse(null));
  }

  private List<BlobRef> findMovableBlobs(List<BlobId> blobIds, LogTime time) {
    return blobIds.stream()
        .filter(blobId -> !isReserved(blobId, time))
        .flatMap(blobId -> committedBlobs.apply(blobId).stream())
        .filter(blob -> !isMoved(blob))
        .toList();
  }

  private boolean isReserved(BlobId blobId, LogTime time) {
    Lease lease = leasesByBlob.get(blobId);
    return lease != null && leases.isCurrent(lease, time);
  }

  private Verdict getVerdict(ObjectId objectId) {
    long fenceToken = objectId.fenceToken();
    if (!objects.hasNamespace() || !objectId.equals(objects.getObjectId(fenceToken))) {
      return Verdict.UNKNOWN;
    }
    if (leases.isActive(fenceToken)) {
      return Verdict.PENDING;
    }
    if (objects.hasObject(fenceToken)) {
      return Verdict.COMMITTED;
    }
    boolean isInterrupted =
        leases.precedesTokenEpoch(fenceToken)
            && records.find(TierKeys.INTERRUPTED_MOVES.add(fenceToken), Lease.class).isPresent();
    return leases.wasIssued(fenceToken) && !isInterrupted ? Verdict.DEAD : Verdict.UNKNOWN;
  }

  private List<BlobRef> getReservedBlobs(Lease lease) {
    return requireNonNull(reservationsByToken.get(lease.fenceToken())).blobs();
  }

  private void indexReservation(Reservation reservation) {
    reservationsByToken.put(reservation.lease().fenceToken(), reservation);
    reservation.blobs().forEach(blob -> leasesByBlob.put(blob.blobId(), reservation.lease()));
  }

  private void removeReservation(Lease lease) {
    getReservedBlobs(lease).forEach(blob -> leasesByBlob.remove(blob.blobId()));
    reservationsByToken.remove(lease.fenceToken());
    records.delete(TierKeys.RESERVATIONS.add(lease.fenceToken()));
  }
}
