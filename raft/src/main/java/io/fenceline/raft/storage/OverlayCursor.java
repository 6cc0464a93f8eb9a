package io.fenceline.raft.storage;

import io.fenceline.raft.state.KeyValueStore.Entry;
import io.fenceline.raft.storage.WritePipeline.Write;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Merges newer writes, in key order, into the entries of another cursor. */
final class OverlayCursor implements EntryCursor {
  private final Iterator<Write> writes;
  private final EntryCursor olderEntries;
  private @Nullable Write nextWrite;
  private @Nullable Entry nextEntry;

  /** An older entry is read only when it is needed, because that can cross many deleted keys. */
  private boolean isEntryConsumed = true;

  OverlayCursor(Iterable<Write> newerWrites, EntryCursor olderEntries) {
    this.olderEntries = olderEntries;
    writes = newerWrites.iterator();
    advanceWrites();
  }

  @Override
  public @Nullable Entry readEntry() {
    while (true) {
      if (isEntryConsumed) {
        nextEntry = olderEntries.readEntry();
      }
      Write write = nextWrite;
      Entry entry = nextEntry;
      int order =
          write == null ? 1 : entry == null ? -1 : Arrays.compareUnsigned(write.key(), entry.key());
      isEntryConsumed = order >= 0;
      if (write == null || order > 0) {
        return entry;
      }
      advanceWrites();
      if (write.value() != null) {
        return new Entry(write.key(), write.value());
      }
    }
  }

  private void advanceWrites() {
    nextWrite = writes.hasNext() ? writes.next() : null;
  }
}
