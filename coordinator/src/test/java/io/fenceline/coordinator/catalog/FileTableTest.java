package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileTableTest {
  /** Records the greatest number of entries that one scan returned. */
  private static final class ScanCountingStore implements KeyValueStore {
    private final KeyValueStore store = new InMemoryKeyValueStore();
    private int entryCount;
    private int maxEntryCount;

    @Override
    public byte[] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      store.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      store.delete(key);
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
      entryCount = 0;
      store.scan(
          fromKey,
          toKey,
          entry -> {
            entryCount++;
            return visitor.test(entry);
          });
      maxEntryCount = Math.max(maxEntryCount, entryCount);
    }
  }

  @Test
  void copiesAllFilesToANewGenerationInBoundedPages() {
    var store = new ScanCountingStore();
    var files = new FileTable(new RecordStore(store));
    var catalog = new CatalogFixture();
    catalog.importFile("rows", 100);
    Dataset target =
        catalog.group.readLocal(
            (machine, _) -> machine.getDatasetTable().getDataset(CatalogFixture.DATASET));
    Dataset source = Dataset.create(target.name(), -1);
    List<ContentHash> fileIds =
        IntStream.range(0, 5_000).mapToObj(index -> ContentHash.of("file " + index)).toList();
    files.addFiles(
        source,
        new CommitImport(
            catalog.acquireLease(),
            source.name(),
            CatalogFixture.SCHEMA,
            List.of(),
            fileIds,
            false,
            null,
            null),
        LogTime.ZERO);

    files.revertOldFiles(source, 0);
    files.copyFiles(source, target);

    assertThat(files.findFiles(target, fileIds)).hasSameSizeAs(fileIds);
    assertThat(store.maxEntryCount).isLessThanOrEqualTo(256);
  }
}
