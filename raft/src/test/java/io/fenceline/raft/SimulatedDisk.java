package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.fenceline.raft.storage.LogPosition;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What one simulated coordinator keeps across a crash. An entry's value identifies it. */
final class SimulatedDisk {
  record Entry(long term, long value) {
    LogEntry toLogEntry(long index) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, term));
      entry.setData(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
      return entry;
    }
  }

  final NavigableMap<Long, Entry> entries = new TreeMap<>();
  LogPosition snapshot = LogPosition.EMPTY;
  long term;
  String votedFor = "";

  static LogPosition getLastPosition(NavigableMap<Long, Entry> entries) {
    return entries.isEmpty()
        ? LogPosition.EMPTY
        : new LogPosition(entries.lastEntry().getValue().term(), entries.lastKey());
  }

  SimulatedDisk createCopy() {
    var copy = new SimulatedDisk();
    copy.entries.putAll(entries);
    copy.snapshot = snapshot;
    copy.term = term;
    copy.votedFor = votedFor;
    return copy;
  }

  /** A snapshot counts as every entry up to its index, because it holds only committed ones. */
  boolean hasEntry(long index, Entry entry) {
    return index <= snapshot.index() || entry.equals(entries.get(index));
  }

  LogPosition getPosition() {
    return Collections.max(List.of(getLastPosition(entries), snapshot));
  }

  boolean isEmpty() {
    return getPosition().index() == 0;
  }

  SnapshotMeta describeSnapshot() {
    return SnapshotMeta.newBuilder()
        .setLastIncludedTerm(snapshot.term())
        .setLastIncludedIndex(snapshot.index())
        .build();
  }

  SnapshotReader openSnapshot() {
    return snapshot.index() == 0 ? null : new MetadataReader(describeSnapshot());
  }

  /** A snapshot without files. */
  private static final class MetadataReader extends SnapshotReader {
    private final SnapshotMeta meta;

    MetadataReader(SnapshotMeta meta) {
      this.meta = meta;
    }

    @Override
    public SnapshotMeta load() {
      return meta;
    }

    @Override
    public String generateURIForCopy() {
      return getPath();
    }

    @Override
    public String getPath() {
      return "snapshot";
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public Message getFileMeta(String fileName) {
      return null;
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}
  }
}
