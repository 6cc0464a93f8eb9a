package io.fenceline.store;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.store.disk.RateLimiter;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks a group for verdicts on its blobs, and deletes only those that it declares dead. */
final class GarbageCollector {
  /** Small enough that one request does not delay the group's commits. */
  private static final int BATCH_SIZE = 400;

  /** A million orphans take 25 of the 60 seconds in which their space must be free. */
  private static final int MAX_VERDICTS_PER_SECOND = 40_000;

  private final RateLimiter limiter = new RateLimiter(MAX_VERDICTS_PER_SECOND);

  private final GroupClient groupClient;
  private final Inventory inventory;
  private final Consumer<BlobId> commitListener;

  GarbageCollector(GroupClient groupClient, Inventory inventory, Consumer<BlobId> commitListener) {
    this.groupClient = groupClient;
    this.inventory = inventory;
    this.commitListener = commitListener;
  }

  void collectGarbage(GroupId groupId) {
    collectStagedBlobs(groupId);
    Stream.generate(() -> inventory.pollBlobsDueForRecheck(groupId, BATCH_SIZE))
        .takeWhile(blobIds -> !blobIds.isEmpty())
        .forEachOrdered(blobIds -> applyVerdicts(groupId, blobIds));
  }

  /** Skips the parts after a pending one, which are pending too because parts commit in order. */
  private void collectStagedBlobs(GroupId groupId) {
    NavigableSet<BlobId> remaining = inventory.getStagedBlobs(groupId);
    while (true) {
      List<BlobId> batch = remaining.stream().limit(BATCH_SIZE).toList();
      if (batch.isEmpty()) {
        return;
      }
      BlobId last = batch.getLast();
      if (applyVerdicts(groupId, batch).getLast() == Verdict.PENDING) {
        last = new BlobId(groupId, last.resource(), last.fenceToken(), Long.MAX_VALUE);
      }
      remaining = remaining.tailSet(last, false);
    }
  }

  private List<Verdict> applyVerdicts(GroupId groupId, List<BlobId> blobIds) {
    limiter.acquirePermits(blobIds.size());
    List<Verdict> verdicts = groupClient.call(new GetVerdicts(groupId, blobIds));
    for (int index = 0; index < blobIds.size(); index++) {
      if (inventory.applyVerdict(blobIds.get(index), verdicts.get(index))) {
        commitListener.accept(blobIds.get(index));
      }
    }
    return verdicts;
  }
}
