package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferredVerifierTest {
  @Test
  void reportsCorruptTableAfterTheStartAndRefusesItAtTheNext(@TempDir Path directory)
      throws Exception {
    Path stateDirectory = new RaftDirectory(directory).getStateDirectory(GroupId.CATALOG);
    Path checkpoint = directory.resolve("checkpoint");
    try (var store = new RocksKeyValueStore(stateDirectory, null)) {
      LongStream.range(0, 5_000)
          .forEach(key ->
              new RecordStore(store).put(Key.of(1).add(key), ContentHash.of("value " + key)));
      store.startCheckpoint(checkpoint).join();
    }
    Path table =
        RaftDirectory.listFiles(checkpoint).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, bytes);
    var corruption = new CompletableFuture<StorageException>();
    var verifier = new DeferredVerifier(stateDirectory, 0, corruption::complete);

    try (RocksKeyValueStore store = verifier.openStore(checkpoint)) {
      var records = new RecordStore(store);
      assertThat(records.find(Key.of(1).add(0), ContentHash.class))
          .contains(ContentHash.of("value 0"));
      assertThatThrownBy(() -> records.listPrefix(Key.of(1), ContentHash.class))
          .isInstanceOf(StorageException.class);
      assertThat(corruption.get(1, TimeUnit.MINUTES).isCorruption()).isTrue();
    }
    verifier.markCorrupt();

    assertThatThrownBy(() -> verifier.openStore(checkpoint))
        .isInstanceOfSatisfying(StorageException.class, e -> assertThat(e.isCorruption()).isTrue());
  }
}
