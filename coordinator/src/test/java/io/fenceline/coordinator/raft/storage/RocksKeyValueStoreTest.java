package io.fenceline.coordinator.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.coordinator.state.InMemoryKeyValueStore;
import io.fenceline.coordinator.state.Key;
import io.fenceline.coordinator.state.KeyValueStore;
import io.fenceline.coordinator.state.RecordStore;
import io.fenceline.core.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksKeyValueStoreTest {
  private static final long SEED = 11;

  private final SplittableRandom random = new SplittableRandom(SEED);
  @TempDir Path directory;

  @Test
  void agreesWithInMemoryStoreAfterCheckpoint() {
    Path stateDirectory = new RaftDirectory(directory).getStateDirectory(GroupId.CATALOG);
    Path checkpoint = directory.resolve("checkpoint");
    var expected = new InMemoryKeyValueStore();
    try (var store = new RocksKeyValueStore(stateDirectory, null)) {
      compareRandomOperations(store, expected);
      store.createCheckpoint(checkpoint);
    }
    try (var store = new RocksKeyValueStore(stateDirectory, checkpoint)) {
      compareRandomOperations(store, expected);
    }
  }

  @Test
  void refusesDirectoryOfUnknownFormatVersion() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("raft")).resolve("format_version"), "9");

    assertThatThrownBy(() -> new RaftDirectory(directory)).hasMessageContaining("is '9'");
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
        store.find(first, Integer.class),
        store.listRange(first, second, 7, Integer.class),
        store.findFloor(first, second, Integer.class));
  }

  private Key createKey() {
    return Key.of(random.nextBoolean() ? 1 : 200).add(random.nextLong(-50, 50));
  }
}
