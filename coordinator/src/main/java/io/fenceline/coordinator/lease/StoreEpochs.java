package io.fenceline.coordinator.lease;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.RecordStore;
import java.util.HashMap;
import java.util.Map;

/**
 * The current epoch of each store in one group, in table tag 3, and the check of receipts against
 * them. A restarted store can have lost blobs, so its earlier receipts are void. Confined to its
 * state machine.
 */
final class StoreEpochs {
  private static final Key EPOCHS = Key.of(3);
  private static final StoreEpoch INITIAL_EPOCH = new StoreEpoch(0, 0);

  private record Entry(NodeId storeId, StoreEpoch epoch) {}

  private final RecordStore records;
  private final Map<NodeId, StoreEpoch> epochs = new HashMap<>();

  StoreEpochs(KeyValueStore store) {
    records = new RecordStore(store);
    records
        .listPrefix(EPOCHS, Entry.class)
        .forEach(entry -> epochs.put(entry.storeId(), entry.epoch()));
  }

  StoreEpoch raiseEpoch(NodeId storeId, StoreEpoch proposed) {
    if (proposed.epoch() > getEpoch(storeId).epoch()) {
      epochs.put(storeId, proposed);
      records.put(EPOCHS.add(storeId.name()), new Entry(storeId, proposed));
    }
    return getEpoch(storeId);
  }

  void verifyEpochs(StagedBlob blob) {
    blob.receipts().forEach(receipt -> verifyEpoch(blob, receipt));
  }

  private void verifyEpoch(StagedBlob blob, Receipt receipt) {
    long currentEpoch = getEpoch(receipt.storeId()).epoch();
    if (receipt.storeEpoch() != currentEpoch) {
      throw new FencelineException(
          ErrorCode.STALE_STORE_EPOCH,
          "The receipt of %s for blob %s has storeEpoch=%d; the current epoch is %d"
              .formatted(receipt.storeId(), blob.blobId(), receipt.storeEpoch(), currentEpoch));
    }
  }

  StoreEpoch getEpoch(NodeId storeId) {
    return epochs.getOrDefault(storeId, INITIAL_EPOCH);
  }
}
