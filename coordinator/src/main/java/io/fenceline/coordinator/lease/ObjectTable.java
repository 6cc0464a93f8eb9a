package io.fenceline.coordinator.lease;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.tier.BlobLocation;
import io.fenceline.protocol.tier.ObjectId;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.Map;
import java.util.Optional;

/**
 * The objects that hold one group's moved blobs, and each blob's location. Only the totals are on
 * the heap.
 *
 * <p>Invariant: an object has an entry exactly while a location names it. Confined to its state
 * machine.
 */
final class ObjectTable {
  private record Location(long objectToken, int offset) {}

  private record Entry(int byteCount, int blobCount) {}

  private final GroupId groupId;
  private final RecordStore records;
  private TierState state;

  ObjectTable(GroupId groupId, RecordStore records) {
    this.groupId = groupId;
    this.records = records;
    state = records.find(TierKeys.STATE, TierState.class).orElse(TierState.EMPTY);
  }

  TierState getState() {
    return state;
  }

  /**
   * Returns whether a move has ever begun. Until then the tier costs no lookup and stores nothing.
   */
  boolean hasNamespace() {
    return state.namespace() != null;
  }

  void proposeNamespace(String namespace) {
    if (!hasNamespace()) {
      saveState(new TierState(namespace, 0, 0, 0));
    }
  }

  ObjectId getObjectId(long fenceToken) {
    return new ObjectId(groupId, requireNonNull(state.namespace()), fenceToken);
  }

  boolean hasObject(long fenceToken) {
    return records.find(TierKeys.OBJECTS.add(fenceToken), Entry.class).isPresent();
  }

  Optional<BlobLocation> findLocation(BlobRef blob) {
    return hasNamespace()
        ? records
            .find(createKey(blob.blobId()), Location.class)
            .map(location ->
                new BlobLocation(blob, getObjectId(location.objectToken()), location.offset()))
        : Optional.empty();
  }

  /** Adds an object with the blobs of {@code offsetsByBlob}, unless there are none. */
  void addObject(long fenceToken, int byteCount, Map<BlobRef, Integer> offsetsByBlob) {
    if (offsetsByBlob.isEmpty()) {
      return;
    }
    offsetsByBlob.forEach(
        (blob, offset) -> records.put(createKey(blob.blobId()), new Location(fenceToken, offset)));
    records.put(TierKeys.OBJECTS.add(fenceToken), new Entry(byteCount, offsetsByBlob.size()));
    saveState(
        state.addCounts(
            1, byteCount, offsetsByBlob.keySet().stream().mapToLong(BlobRef::byteCount).sum()));
  }

  /** Removes a retired blob's location, and its object with the last one. */
  void removeLocation(BlobLocation location) {
    records.delete(createKey(location.blob().blobId()));
    Key objectKey = TierKeys.OBJECTS.add(location.objectId().fenceToken());
    Entry entry = records.find(objectKey, Entry.class).orElseThrow();
    if (entry.blobCount() > 1) {
      records.put(objectKey, new Entry(entry.byteCount(), entry.blobCount() - 1));
      saveState(state.addCounts(0, 0, -location.blob().byteCount()));
    } else {
      records.delete(objectKey);
      saveState(state.addCounts(-1, -entry.byteCount(), -location.blob().byteCount()));
    }
  }

  private void saveState(TierState newState) {
    state = newState;
    records.put(TierKeys.STATE, state);
  }

  private static Key createKey(BlobId blobId) {
    return TierKeys.LOCATIONS.add(blobId.fenceToken()).add(blobId.part());
  }
}
