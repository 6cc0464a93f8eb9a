package io.fenceline.raft.storage;

import io.fenceline.core.Codec;
import io.fenceline.raft.state.Key;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterIdentity;
import java.util.List;

/** The coordinators that every start as a sole voter under {@code identity} has awaited. */
public record StoredWitnesses(String identity, List<Address> addresses) {
  private static final Key KEY = Key.of(8);

  /** Releases before 0.6.0 did not record what their starts awaited, so they have no witnesses. */
  public static StoredWitnesses read(LogDatabase database) {
    return database
        .find(KEY)
        .map(bytes -> Codec.decode(bytes, StoredWitnesses.class))
        .orElse(new StoredWitnesses(ClusterIdentity.INITIAL.text(), List.of()));
  }

  public void write(LogDatabase database) {
    database.writeDurably(batch -> batch.put(KEY.getBytes(), Codec.encode(this)));
  }
}
