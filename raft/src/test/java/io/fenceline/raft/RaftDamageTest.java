package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import io.fenceline.core.ErrorCode;
import io.fenceline.raft.storage.RaftSnapshots;
import io.fenceline.raft.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftDamageTest {
  private static final String METADATA_FILE_NAME = "__raft_snapshot_meta";

  @TempDir Path directory;

  enum Damage {
    FLIPPED_BIT,
    TRUNCATION,
    DELETION;

    void apply(Path file) throws IOException {
      byte[] content = Files.readAllBytes(file);
      switch (this) {
        case FLIPPED_BIT -> Files.write(file, flipBit(content, content.length * Byte.SIZE / 2));
        case TRUNCATION -> Files.write(file, Arrays.copyOf(content, content.length * 9 / 10));
        case DELETION -> Files.delete(file);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void recoversAllValuesAfterDamageToAnyFile(Damage damage) throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      // A restart moves the write-ahead log into a table.
      raft.commitValues(50);
      raft.stopNode(0);
      raft.startNode(0, false);
      stopWithSnapshot(raft);
      raft.saveDisks("intact");
      List<Path> files =
          listFiles(raft).stream()
              .filter(file ->
                  file.toFile().length() > 0 && !file.getParent().toString().endsWith(".state"))
              .toList();
      assertThat(files).anyMatch(file -> file.endsWith(METADATA_FILE_NAME));

      for (Path file : files) {
        System.out.printf("%s of %s%n", damage, file);
        raft.restoreDisk("intact", 0);
        damage.apply(file);
        raft.startNode(0, false);
        raft.awaitAcknowledgedValues(0);
        raft.stopNode(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "OPTIONS"})
  void refusesADamagedSnapshotOfTheLeaderAndCatchesUpFromItsSuccessor(String namePart)
      throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      // Node 0 has a log, and the leader has discarded the entries that follow it.
      raft.commitValues(5);
      raft.awaitAcknowledgedValues(0);
      raft.stopNode(0);
      raft.commitValues(150);
      int leader = raft.awaitLeader();
      Path snapshots = raft.getDataDirectory(leader).resolve("raft", "catalog.snapshots");
      raft.takeSnapshot(leader);
      try (Stream<Path> paths = Files.walk(snapshots)) {
        for (Path file :
            paths.filter(path -> path.getFileName().toString().contains(namePart)).toList()) {
          // The file is a hard link to one of the running database, which must stay intact.
          byte[] content = Files.readAllBytes(file);
          Files.delete(file);
          Files.write(file, flipBit(content, 80));
        }
      }

      raft.startNode(0, false);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> raft.getGroup(0).getMember().getRejectedFileCount() > 0);

      raft.awaitAcknowledgedValues(0);
      assertThat(raft.getDataDirectory(0)).isDirectoryNotContaining("glob:**/raft.corrupt-*");
    }
  }

  @Test
  void detectsEveryFlippedBitThatChangesSnapshotMetadata() throws IOException {
    try (var raft = new RaftFixture(directory, 1)) {
      Path file = stopWithSnapshot(raft);
      byte[] content = Files.readAllBytes(file);
      LocalSnapshotPbMeta expected = new ProtoBufFile(file.toString()).load();

      for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
        Files.write(file, flipBit(content, bitIndex), StandardOpenOption.WRITE);
        try {
          RaftSnapshots.verifySnapshot(file.getParent());
        } catch (StorageException e) {
          assertThat(e.isCorruption()).isTrue();
          continue;
        }
        LocalSnapshotPbMeta actual = new ProtoBufFile(file.toString()).load();
        assertThat(actual.getMeta()).as("bitIndex=%d", bitIndex).isEqualTo(expected.getMeta());
      }
    }
  }

  @Test
  void soleMemberRefusesDamagedMetadataAndKeepsItsSnapshot() throws IOException {
    try (var raft = new RaftFixture(directory, 1)) {
      Path file = stopWithSnapshot(raft);
      Files.write(file, flipBit(Files.readAllBytes(file), 6));

      assertThatThrownBy(() -> raft.startNode(0, false))
          .hasMessageContaining(METADATA_FILE_NAME + " is damaged");
      assertThat(file.resolveSibling("checkpoint")).isNotEmptyDirectory();
    }
  }

  /** The configuration still lists the lost coordinators, but they have none of its entries. */
  @Test
  void soleSurvivorRefusesCorruptLogAndKeepsIt() throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      raft.stopNode(1);
      raft.stopNode(2);
      raft.getGroup(0).getMember().forceSoleMembership();
      raft.commitValues(5);
      raft.stopNode(0);
      Path file =
          listFiles(raft).stream()
              .filter(path -> path.toString().matches(".*/log/\\d+\\.log"))
              .findAny()
              .orElseThrow();
      Damage.FLIPPED_BIT.apply(file);

      assertThatThrownBy(() -> raft.startNode(0, false))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CORRUPT_DATA);
      assertThat(file).exists();
    }
  }

  private static Path stopWithSnapshot(RaftFixture raft) throws IOException {
    raft.commitValues(50);
    raft.awaitAcknowledgedValues(0);
    raft.awaitSnapshot(0);
    raft.stopNode(0);
    return listFiles(raft).stream()
        .filter(file -> file.endsWith(METADATA_FILE_NAME))
        .findAny()
        .orElseThrow();
  }

  private static List<Path> listFiles(RaftFixture raft) throws IOException {
    try (Stream<Path> paths = Files.walk(raft.getDataDirectory(0).resolve("raft"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static byte[] flipBit(byte[] content, int bitIndex) {
    byte[] damaged = content.clone();
    damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    return damaged;
  }
}
