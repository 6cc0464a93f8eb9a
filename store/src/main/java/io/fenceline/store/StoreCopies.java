package io.fenceline.store;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.store.tier.LocalCopies;
import io.fenceline.transport.Payload;
import java.util.List;

/** The tier's access to a store's copies. Thread-safe. */
record StoreCopies(
    GroupClient groupClient, Inventory inventory, Scrubber scrubber, SpaceGuard space)
    implements LocalCopies {
  @Override
  public boolean isCommitted(BlobId blobId) {
    return inventory.isCommitted(blobId);
  }

  @Override
  public long countStagedResultBytes() {
    return inventory.countStagedBytes() - inventory.countStagedBytes(GroupId.CATALOG);
  }

  @Override
  public long getMaxBlobCount() {
    return space.getMaxBlobCount();
  }

  @Override
  public List<Verdict> dropMovedCopies(GroupId groupId, List<BlobId> blobIds) {
    List<Verdict> verdicts = groupClient.call(new FencingProtocol.GetVerdicts(groupId, blobIds));
    for (int index = 0; index < blobIds.size(); index++) {
      if (verdicts.get(index) == Verdict.MOVED) {
        inventory.applyVerdict(blobIds.get(index), Verdict.MOVED);
      }
    }
    return verdicts;
  }

  @Override
  public void verifyCopy(BlobId blobId) {
    scrubber.verifyCommittedContent(blobId);
  }

  @Override
  public void addCopy(BlobId blobId, byte[] content) {
    Futures.await(
        space.addBlob(blobId, Payload.of(content), Urgency.BACKGROUND, SpacePriority.CONTINUOUS));
  }
}
