package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.RecordStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksKeyValueStoreTest {
  private static final long SEED = 11;

  private final SplittableRandom random = new SplittableRandom(SEED);
  @TempDir Path directory;

  @Test
  void agreesWithInMemoryStoreDuringCheckpointAndExcludesLaterWrites() {
    Path stateDirectory = new RaftDirectory(directory).getStateDirectory(GroupId.CATALOG);
    Path checkpoint = directory.resolve("checkpoint");
    var expected = new InMemoryKeyValueStore();
    try (var store = new RocksKeyValueStore(stateDirectory, null)) {
      compareRandomOperations(store, expected);
      CompletableFuture<?> completion = store.startCheckpoint(checkpoint);
      compareRandomOperations(store, expected.createCopy());
      completion.join();
    }
    try (var store = new RocksKeyValueStore(stateDirectory, checkpoint)) {
      compareRandomOperations(store, expected);
    }
  }

  @Test
  void readsItsWritesWhileBatchesAreWrittenInBackground() {
    var expected = new RecordStore(new InMemoryKeyValueStore());
    try (var store =
        new RocksKeyValueStore(
            new RaftDirectory(directory).getStateDirectory(GroupId.CATALOG), null)) {
      var actual = new RecordStore(store);
      for (int step = 0; step < 50_000; step++) {
        List<Key> keys = random.longs(3, 0, 1_000).mapToObj(Key.of(1)::add).toList();
        for (RecordStore records : List.of(actual, expected)) {
          records.put(keys.get(0), step);
          records.delete(keys.get(1));
        }
        assertThat(actual.find(keys.get(2), Integer.class))
            .as("seed %d, step %d", SEED, step)
            .isEqualTo(expected.find(keys.get(2), Integer.class));
      }
      assertThat(actual.listPrefix(Key.of(1), Integer.class))
          .isEqualTo(expected.listPrefix(Key.of(1), Integer.class));
    }
  }

  @Test
  void refusesCheckpointWhoseTruncatedManifestOmitsTable() throws IOException {
    Path stateDirectory = new RaftDirectory(directory).getStateDirectory(GroupId.CATALOG);
    Path checkpoint = directory.resolve("checkpoint");
    try (var store = new RocksKeyValueStore(stateDirectory, null)) {
      new RecordStore(store).put(Key.of(1), 7);
      store.startCheckpoint(checkpoint).join();
    }
    Path manifest = checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip());
    byte[] content = Files.readAllBytes(manifest);

    for (int length = content.length; length >= 0; length -= 10) {
      Files.write(manifest, Arrays.copyOf(content, length));
      try (var store = new RocksKeyValueStore(stateDirectory, checkpoint)) {
        assertThat(new RecordStore(store).find(Key.of(1), Integer.class))
            .as("length=%d", length)
            .contains(7);
      } catch (StorageException e) {
        assertThat(length).isLessThan(content.length);
        assertThat(e.isCorruption()).as(e.getMessage()).isTrue();
      }
    }
  }

  private void compareRandomOperations(KeyValueStore actualStore, KeyValueStore expectedStore) {
    var actual = new RecordStore(actualStore);
    var expected = new RecordStore(expectedStore);
    for (int step = 0; step < 2_000; step++) {
      Key writtenKey = createKey();
      Key deletedKey = createKey();
      for (RecordStore store : List.of(actual, expected)) {
        store.put(writtenKey, step);
        store.delete(deletedKey);
      }
      Key first = createKey();
      Key second = createKey();
      assertThat(readRange(actual, first, second))
          .as("seed %d, step %d", SEED, step)
          .isEqualTo(readRange(expected, first, second));
    }
  }

  private static List<Object> readRange(RecordStore store, Key first, Key second) {
    return List.of(
        store.find(first, Integer.class), store.listRange(first, second, 7, Integer.class));
  }

  private Key createKey() {
    return Key.of(random.nextBoolean() ? 1 : 200).add(random.nextLong(-200, 200));
  }
}
