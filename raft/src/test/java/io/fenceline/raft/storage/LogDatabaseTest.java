package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.raft.state.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogDatabaseTest {
  private static final Key TABLE = Key.of(1);

  /** The first value spans two blocks of the write-ahead log. */
  private static final List<Integer> VALUE_BYTE_COUNTS = List.of(40_000, 100, 100, 100);

  private final List<Integer> recordOffsets = new ArrayList<>();
  private final List<byte[]> sequencesBeforeWrites = new ArrayList<>();
  @TempDir Path directory;
  private Path logDirectory;
  private Path logFile;
  private byte[] content;

  @BeforeEach
  void writeRecords() throws IOException {
    logDirectory = new RaftDirectory(directory).getLogDirectory();
    try (var database = new LogDatabase(logDirectory, false)) {
      logFile =
          RaftDirectory.listFiles(logDirectory).stream()
              .filter(file -> file.toString().endsWith(".log"))
              .findAny()
              .orElseThrow();
      for (int byteCount : VALUE_BYTE_COUNTS) {
        recordOffsets.add((int) Files.size(logFile));
        sequencesBeforeWrites.add(Files.readAllBytes(getSequenceFile()));
        database.writeDurably(
            batch -> batch.put(TABLE.add(recordOffsets.size()).getBytes(), new byte[byteCount]));
      }
    }
    content = Files.readAllBytes(logFile);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesRecordLengthBeyondEndOfFile(int recordIndex) throws IOException {
    content[recordOffsets.get(recordIndex) + 5] ^= 0x10;

    assertRefusedAsCorrupt();
  }

  @Test
  void refusesZeroedRecordBeforeIntactRecord() throws IOException {
    Arrays.fill(content, recordOffsets.get(1), recordOffsets.get(2), (byte) 0);

    assertRefusedAsCorrupt();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7, 50})
  void acceptsTornLastWrite(int writtenByteCount) throws IOException {
    Files.write(logFile, Arrays.copyOf(content, recordOffsets.getLast() + writtenByteCount));
    Files.write(getSequenceFile(), sequencesBeforeWrites.getLast());

    assertThat(countKeys()).isEqualTo(3);
  }

  @Test
  void acceptsTornWriteThatSpansBlocks() throws IOException {
    Files.write(logFile, Arrays.copyOf(content, 35_000));
    Files.write(getSequenceFile(), sequencesBeforeWrites.getFirst());

    assertThat(countKeys()).isZero();
  }

  @Test
  void acceptsZerosAfterLastWrite() throws IOException {
    Files.write(logFile, Arrays.copyOf(content, content.length + 4_096));

    assertThat(countKeys()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void refusesLogWithoutAcknowledgedWriteAtEachStart(int recordCount) throws IOException {
    Files.write(logFile, Arrays.copyOf(content, recordOffsets.get(recordCount)));

    assertThatThrownBy(this::countKeys).hasFieldOrPropertyWithValue("corruption", true);
    assertThatThrownBy(this::countKeys).hasMessageContaining("has lost acknowledged writes");
  }

  @Test
  void acceptsTruncatedLogThatPeersHaveReplaced() throws IOException {
    Files.write(logFile, Arrays.copyOf(content, recordOffsets.get(2)));
    new LogDatabase(logDirectory, true).close();

    assertThat(countKeys()).isEqualTo(2);
  }

  private Path getSequenceFile() {
    return logDirectory.resolve("synced_sequence");
  }

  private void assertRefusedAsCorrupt() throws IOException {
    Files.write(logFile, content);

    assertThatThrownBy(this::countKeys).hasFieldOrPropertyWithValue("corruption", true);
    assertThat(logFile).hasBinaryContent(content);
  }

  private long countKeys() {
    try (var database = new LogDatabase(logDirectory, false)) {
      return database.countKeys(TABLE);
    }
  }
}
