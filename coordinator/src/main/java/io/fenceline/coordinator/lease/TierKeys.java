package io.fenceline.coordinator.lease;

import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.KeyValueStore;
import java.util.ArrayList;
import java.util.List;

/** The tables of the object-store tier, in every group; see docs/formats/object-store.md. */
public final class TierKeys {
  static final Key STATE = Key.of(5);
  static final Key OWNER_TOKENS = STATE.add("owner");
  static final Key OWNER_CHANGE = STATE.add("owner-change");
  static final Key DELETIONS = STATE.add("deletions");
  static final Key LEASES = Key.of(6);
  static final Key TOKENS = Key.of(7);
  static final Key RESERVATIONS = Key.of(8);
  static final Key INTERRUPTED_MOVES = Key.of(9);
  static final Key OBJECTS = Key.of(10);
  static final Key LOCATIONS = Key.of(11);

  private static final int PAGE_SIZE = 10_000;

  private TierKeys() {}

  /** Makes a restored group forget the objects of the cluster that it was copied from. */
  public static void deleteTables(KeyValueStore store) {
    byte[] fromKey = STATE.getBytes();
    while (true) {
      List<byte[]> keys = new ArrayList<>();
      store.scan(
          fromKey,
          LOCATIONS.getPrefixEnd().getBytes(),
          entry -> keys.add(entry.key()) && keys.size() < PAGE_SIZE);
      if (keys.isEmpty()) {
        return;
      }
      keys.forEach(store::delete);
      fromKey = keys.getLast();
    }
  }
}
