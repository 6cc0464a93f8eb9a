package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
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
import io.fenceline.protocol.tier.TierState;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Moves the blobs of two imports. The replica restarts after each command. */
class TierLedgerTest {
  private static final GroupId GROUP = GroupId.CATALOG;
  private static final NodeId STORE = new NodeId("store");

  private final CatalogFixture catalog = new CatalogFixture();
  private final List<BlobId> blobIds = List.of(importBlob("first", 1), importBlob("second", 2));

  @Test
  void movesBlobsOnlyWithTheCommit() {
    Move move = beginMove("move", blobIds);
    assertThat(getVerdicts()).containsOnly(Verdict.COMMITTED);
    assertThat(getVerdict(move)).isEqualTo(Verdict.PENDING);
    assertThat(query(new TierQuery.LocateBlobs(GROUP, blobIds))).isEmpty();

    commitMove(move);
    commitMove(move);

    assertThat(getVerdicts()).containsOnly(Verdict.MOVED);
    assertThat(getVerdict(move)).isEqualTo(Verdict.COMMITTED);
    assertThat(query(new TierQuery.LocateBlobs(GROUP, blobIds)))
        .containsExactly(
            new BlobLocation(move.blobs().get(0), move.objectId(), 0),
            new BlobLocation(move.blobs().get(1), move.objectId(), 50));
    assertThat(query(new TierQuery.GetTierState(GROUP)))
        .isEqualTo(new TierState("move", 1, 100, 20));
    assertThat(beginMove("later", blobIds).blobs()).isEmpty();
  }

  @Test
  void grantsEachCommittedBlobToOneMove() {
    BlobId stagedBlobId = catalog.acquireLease().getBlobId(0);
    Move move = beginMove("move", List.of(blobIds.get(0), stagedBlobId));

    assertThat(move.blobs()).extracting(BlobRef::blobId).containsExactly(blobIds.get(0));
    assertThat(beginMove("move", blobIds)).isEqualTo(move);
    assertThat(beginMove("other", blobIds).blobs())
        .extracting(BlobRef::blobId)
        .containsExactly(blobIds.get(1));
  }

  @Test
  void rejectsAZombieAndDeclaresItsObjectDead() {
    Move zombie = beginMove("zombie", blobIds);
    catalog.clock.advanceTime(Lease.DURATION.toNanos());
    assertThat(query(new TierQuery.FindMovableBlobs(GROUP, blobIds))).isEqualTo(blobIds);

    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> commitMove(zombie));

    assertThat(getVerdicts()).containsOnly(Verdict.COMMITTED);
    assertThat(getVerdict(zombie)).isEqualTo(Verdict.DEAD);
    assertThat(beginMove("successor", blobIds).objectId()).isNotEqualTo(zombie.objectId());
  }

  @Test
  void keepsARenewedMove() {
    Move move = beginMove("move", blobIds);
    for (int count = 0; count < 3; count++) {
      catalog.clock.advanceTime(Lease.DURATION.toNanos() / 2);
      apply(new RenewMoves(new RenewLeases(GROUP, STORE, List.of(move.lease().fenceToken()))));
    }

    commitMove(move);

    assertThat(getVerdicts()).containsOnly(Verdict.MOVED);
  }

  @Test
  void declaresAnObjectDeadWithItsLastBlob() {
    Move move = beginMove("move", blobIds);
    commitMove(move);

    retireBlob(blobIds.get(0));
    assertThat(getVerdict(move)).isEqualTo(Verdict.COMMITTED);
    assertThat(getVerdicts()).containsExactly(Verdict.DEAD, Verdict.MOVED);

    retireBlob(blobIds.get(1));
    assertThat(getVerdict(move)).isEqualTo(Verdict.DEAD);
    assertThat(query(new TierQuery.GetTierState(GROUP))).isEqualTo(new TierState("move", 0, 0, 0));
  }

  @Test
  void skipsABlobThatIsRetiredDuringItsMove() {
    Move move = beginMove("move", blobIds);
    retireBlob(blobIds.get(0));

    commitMove(move);

    assertThat(query(new TierQuery.LocateBlobs(GROUP, blobIds)))
        .extracting(BlobLocation::offset)
        .containsExactly(50);
    retireBlob(blobIds.get(1));
    assertThat(getVerdict(move)).isEqualTo(Verdict.DEAD);
  }

  @Test
  void keepsTheObjectsThatLostEntriesMayHaveCommitted() {
    Move move = beginMove("move", blobIds);
    var lostObject = new ObjectId(GROUP, "move", move.lease().fenceToken() + 1);

    catalog.group.readLocal((machine, now) -> {
      machine.startTokenEpoch(now);
      return Ack.INSTANCE;
    });

    assertThat(query(new TierQuery.GetObjectVerdicts(GROUP, List.of(move.objectId(), lostObject))))
        .containsOnly(Verdict.UNKNOWN);
    assertThat(query(new TierQuery.FindMovableBlobs(GROUP, blobIds))).isEqualTo(blobIds);
  }

  /** A paused leader's last entry expires a move that its successor's lost entries committed. */
  @Test
  void keepsTheObjectOfAMoveThatExpiredBeforeATokenEpoch() {
    Move move = beginMove("move", blobIds);
    catalog.clock.advanceTime(Lease.DURATION.toNanos());
    apply(new RenewMoves(new RenewLeases(GROUP, STORE, List.of())));

    catalog.group.readLocal((machine, now) -> {
      machine.startTokenEpoch(now);
      return Ack.INSTANCE;
    });
    Move laterMove = beginMove("later", blobIds);
    catalog.clock.advanceTime(Lease.DURATION.toNanos());
    apply(new RenewMoves(new RenewLeases(GROUP, STORE, List.of())));

    assertThat(getVerdict(move)).isEqualTo(Verdict.UNKNOWN);
    assertThat(getVerdict(laterMove)).isEqualTo(Verdict.DEAD);
  }

  @Test
  void startsDeletionDelayOnceAndOnlyForDeadObject() {
    Move move = beginMove("move", blobIds);
    commitMove(move);
    List<Long> tokens = List.of(move.lease().fenceToken());
    var pendingQuery = new TierQuery.FindPendingDeletions(GROUP, tokens);
    apply(new TierCommand.ScheduleDeletions(GROUP, tokens, 10));
    blobIds.forEach(this::retireBlob);

    apply(new TierCommand.ScheduleDeletions(GROUP, tokens, 20));
    apply(new TierCommand.ScheduleDeletions(GROUP, tokens, 30));

    assertThat(query(pendingQuery)).containsExactly(new PendingDeletion(tokens.getFirst(), 20));
    apply(new TierCommand.CompleteDeletions(GROUP, tokens));
    assertThat(query(pendingQuery)).isEmpty();
  }

  @Test
  void takeoverExceedsTheTokensOfACopyWithALaterClock() {
    beginMove("move", blobIds);
    long markerToken = Long.MAX_VALUE / 2;

    var taken = (OwnerState) apply(new TierCommand.TakeOwnership(GROUP, 0, markerToken, 50, 7));
    apply(new TierCommand.TakeOwnership(GROUP, 0, markerToken, 50, 8));
    apply(new TierCommand.SetOwnerChange(GROUP, 0, null));
    var next = (OwnerState) apply(new TierCommand.AdvanceOwnerToken(GROUP, taken.token(), false));

    assertThat(taken.token()).isGreaterThan(markerToken).isLessThan(next.token());
    assertThat(next.change()).isEqualTo(new OwnerChange(false, 7));
    assertThat(beginMove("later", blobIds).lease().fenceToken()).isGreaterThan(50);
    assertThat(
            query(new TierQuery.GetObjectVerdicts(GROUP, List.of(new ObjectId(GROUP, "move", 50)))))
        .containsExactly(Verdict.DEAD);
  }

  private BlobId importBlob(String fileName, long knownTime) {
    return catalog
        .readManifest(catalog.importFile(fileName, knownTime))
        .segments()
        .getLast()
        .blob()
        .blobId();
  }

  private Move beginMove(String name, List<BlobId> offeredBlobIds) {
    return (Move) apply(new BeginMove(GROUP, STORE, name, name, offeredBlobIds));
  }

  private void commitMove(Move move) {
    apply(new CommitMove(move.lease(), List.of(0, 50), 100));
  }

  private void retireBlob(BlobId blobId) {
    catalog.group.readLocal((machine, _) -> {
      machine.getBlobLedger().retireBlob(blobId);
      return Ack.INSTANCE;
    });
  }

  private List<Verdict> getVerdicts() {
    return catalog.group.readLocal((machine, _) -> machine.getBlobLedger().getVerdicts(blobIds));
  }

  private Verdict getVerdict(Move move) {
    return query(new TierQuery.GetObjectVerdicts(GROUP, List.of(move.objectId()))).getFirst();
  }

  private Object apply(TierCommand command) {
    CompletableFuture<Object> reply = catalog.group.propose(new CatalogEntry.Tier(command));
    catalog.group.restartReplica();
    return Futures.await(reply);
  }

  @SuppressWarnings("unchecked") // The ledger answers each query with its declared type.
  private <R> R query(GroupRequest<R> query) {
    return (R)
        catalog.group.readLocal((machine, now) ->
            machine.getBlobLedger().getTier().executeQuery((TierQuery) query, now));
  }
}
