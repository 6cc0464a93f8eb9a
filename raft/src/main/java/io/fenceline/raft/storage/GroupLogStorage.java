package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.fenceline.core.Codec;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Key;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** One group's Raft log in the {@link LogDatabase}. One thread writes; any thread reads. */
public final class GroupLogStorage implements LogStorage, DurableLog {
  private static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private static final int RECENT_ENTRY_COUNT = 8;
  private static final int MAX_RECENT_ENTRY_BYTE_COUNT = 256 << 10;

  private final LogDatabase database;
  private final GroupId groupId;
  private final Key entries;
  private final Key configurations;
  private final Key firstIndexKey;

  /** JRaft drops an entry once it is applied, and then reads it for its term at the next append. */
  private final AtomicReferenceArray<@Nullable LogEntry> recentEntries =
      new AtomicReferenceArray<>(RECENT_ENTRY_COUNT);

  private volatile long firstIndex;
  private volatile LogPosition lastPosition;

  public GroupLogStorage(LogDatabase database, GroupId groupId) {
    this.database = database;
    this.groupId = groupId;
    entries = Key.of(1).add(groupId.index());
    configurations = Key.of(2).add(groupId.index());
    firstIndexKey = Key.of(3).add(groupId.index());
    firstIndex =
        database.find(firstIndexKey).map(bytes -> Codec.decode(bytes, Long.class)).orElse(1L);
    lastPosition = readLastPosition();
  }

  @Override
  public LogPosition getLastPosition() {
    return lastPosition;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (byte[] bytes : database.listPrefix(configurations)) {
      LogEntry entry = CODEC.decoder().decode(bytes);
      List<PeerId> oldPeers = Objects.requireNonNullElse(entry.getOldPeers(), List.of());
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  entry.getId(), new Configuration(entry.getPeers()), new Configuration(oldPeers)));
    }
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  @Override
  public long getLastLogIndex() {
    return lastPosition.index();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry recent = recentEntries.get(Math.floorMod(index, RECENT_ENTRY_COUNT));
    if (recent != null && recent.getId().getIndex() == index) {
      return recent;
    }
    return database.find(entries.add(index)).map(CODEC.decoder()::decode).orElse(null);
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still requires it.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> newEntries) {
    database.writeDurably(batch -> {
      for (LogEntry entry : newEntries) {
        byte[] bytes = CODEC.encoder().encode(entry);
        batch.put(entries.add(entry.getId().getIndex()).getBytes(), bytes);
        if (entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_CONFIGURATION) {
          batch.put(configurations.add(entry.getId().getIndex()).getBytes(), bytes);
        }
      }
    });
    newEntries.forEach(this::cacheEntry);
    if (!newEntries.isEmpty()) {
      lastPosition = getPosition(newEntries.getLast());
    }
    return newEntries.size();
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    deleteEntries(0, firstIndexKept, Math.max(firstIndex, firstIndexKept));
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    deleteEntries(lastIndexKept + 1, Long.MAX_VALUE, firstIndex);
    return true;
  }

  @Override
  public boolean reset(long nextLogIndex) {
    deleteEntries(0, Long.MAX_VALUE, nextLogIndex);
    return true;
  }

  /** RocksDB takes a truncated manifest for an earlier one, and then omits tables silently. */
  public void verifyEntryCount() {
    long entryCount = database.countKeys(entries);
    if (entryCount > 0 && entryCount != lastPosition.index() - firstIndex + 1) {
      throw new StorageException(
          "The log of %s has %d entries from index %d to %d"
              .formatted(groupId, entryCount, firstIndex, lastPosition.index()),
          true,
          null);
    }
  }

  private void cacheEntry(LogEntry entry) {
    if (entry.getData() == null || entry.getData().remaining() <= MAX_RECENT_ENTRY_BYTE_COUNT) {
      recentEntries.set(Math.floorMod(entry.getId().getIndex(), RECENT_ENTRY_COUNT), entry);
    }
  }

  private void deleteEntries(long fromIndex, long toIndex, long newFirstIndex) {
    for (int slotIndex = 0; slotIndex < RECENT_ENTRY_COUNT; slotIndex++) {
      recentEntries.set(slotIndex, null);
    }
    database.writeDurably(batch -> {
      for (Key table : List.of(entries, configurations)) {
        batch.deleteRange(table.add(fromIndex).getBytes(), table.add(toIndex).getBytes());
      }
      batch.put(firstIndexKey.getBytes(), Codec.encode(newFirstIndex));
    });
    firstIndex = newFirstIndex;
    lastPosition = readLastPosition();
  }

  private LogPosition readLastPosition() {
    return database
        .findLast(entries)
        .map(bytes -> getPosition(CODEC.decoder().decode(bytes)))
        .orElse(LogPosition.EMPTY);
  }

  private static LogPosition getPosition(LogEntry entry) {
    return new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
  }
}
