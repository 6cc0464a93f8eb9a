package io.fenceline.raft;

import io.fenceline.raft.SimulatedDisk.Entry;
import io.fenceline.raft.storage.LogPosition;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A model of JRaft's log manager: changes take effect in memory, and reach the disk later, in
 * order.
 */
final class SimulatedLog {
  private final SimulatedDisk disk;
  private final Executor diskThread;
  private final NavigableMap<Long, Entry> entries;
  private final Queue<Runnable> pendingWrites = new ArrayDeque<>();

  SimulatedLog(SimulatedDisk disk, Executor diskThread) {
    this.disk = disk;
    this.diskThread = diskThread;
    entries = new TreeMap<>(disk.entries);
    if (disk.snapshot.index() > 0) {
      removeReplacedEntries(0);
    }
  }

  LogPosition getLastPosition() {
    return entries.isEmpty() ? disk.snapshot : SimulatedDisk.getLastPosition(entries);
  }

  Entry getEntry(long index) {
    return entries.get(index);
  }

  /** Returns 0 for an index that is not in the log. */
  long getTerm(long index) {
    if (index == disk.snapshot.index()) {
      return disk.snapshot.term();
    }
    return entries.containsKey(index) ? entries.get(index).term() : 0;
  }

  /** Replaces the entries from {@code index} on. */
  void appendEntry(long index, Entry entry) {
    changeEntries(log -> log.tailMap(index).clear());
    changeEntries(log -> log.put(index, entry));
  }

  /** The snapshot is durable before the entries that it replaces are removed. */
  void setSnapshot(LogPosition snapshot) {
    long previousIndex = disk.snapshot.index();
    disk.snapshot = snapshot;
    removeReplacedEntries(previousIndex);
  }

  void runWhenDurable(Runnable action) {
    addWrite(() -> diskThread.execute(action));
  }

  void completeWrite() {
    if (!pendingWrites.isEmpty()) {
      pendingWrites.remove().run();
    }
  }

  void completeAllWrites() {
    while (!pendingWrites.isEmpty()) {
      completeWrite();
    }
  }

  private void removeReplacedEntries(long previousSnapshotIndex) {
    Entry last = entries.get(disk.snapshot.index());
    long lastRemovedIndex =
        last == null
            ? disk.snapshot.index()
            : last.term() == disk.snapshot.term() ? previousSnapshotIndex : Long.MAX_VALUE;
    changeEntries(log -> log.headMap(lastRemovedIndex, true).clear());
  }

  private void changeEntries(Consumer<NavigableMap<Long, Entry>> change) {
    change.accept(entries);
    addWrite(() -> change.accept(disk.entries));
  }

  private void addWrite(Runnable write) {
    pendingWrites.add(write);
    diskThread.execute(this::completeWrite);
  }
}
