package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
  @TempDir Path directory;

  @Test
  void upgradesVersionFileOfEarlierReleases() throws IOException {
    var raftDirectory = new RaftDirectory(directory);
    for (String content : List.of("1", "2 2", "3 3", "4 4", "5 5")) {
      Path file = Files.writeString(directory.resolve("raft/format_version"), content);

      raftDirectory.checkFormatVersion();

      assertThat(file).hasContent("6 6");
    }
  }

  @Test
  void refusesDirectoryOfUnknownFormatVersion() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("raft")).resolve("format_version"), "9 9");

    assertThatThrownBy(new RaftDirectory(directory)::checkFormatVersion)
        .hasMessageContaining("is '9'");
  }

  @Test
  void reportsEveryFlippedBitOfFormatVersionAsCorruption() throws IOException {
    var raftDirectory = new RaftDirectory(directory);
    Path file = directory.resolve("raft/format_version");
    byte[] original = Files.readAllBytes(file);
    for (int bitIndex = 0; bitIndex < original.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = original.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(file, damaged);

      assertThatThrownBy(raftDirectory::checkFormatVersion)
          .isInstanceOfSatisfying(
              StorageException.class, failure -> assertThat(failure.isCorruption()).isTrue());
    }
  }
}
