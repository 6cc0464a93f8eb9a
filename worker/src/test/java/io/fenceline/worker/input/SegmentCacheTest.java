package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.DiskSpace;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.worker.memory.DiskCache;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.TestHostCaches;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SegmentCacheTest {
  private static final EncodedSegment ENCODED = encodeSegment();
  private static final SegmentRef SEGMENT =
      new SegmentRef(
          new BlobRef(
              new BlobId(GroupId.CATALOG, "prices", 1, 0),
              ContentHash.of(ENCODED.bytes()),
              ENCODED.bytes().length,
              List.of()),
          ENCODED.statistics());

  @TempDir Path directory;
  @TempDir Path hostRoot;
  private HostCache host = TestHostCaches.openUnavailableCache();
  private DiskSpace space = new DiskSpace(1L << 40, 1L << 39);

  @Test
  void failsReadOfFileThatChangesAndDownloadsSegmentAgain() {
    SegmentCache cache = createCache();
    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());

    assertThatThrownBy(() ->
            cache.readVerified(loader -> {
              Segment segment = loader.load(SEGMENT);
              flipBit();
              return segment;
            }))
        .hasMessageContaining("disk has damaged");

    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
    assertThat(cache.getDownloadCount()).isEqualTo(2);
  }

  @Test
  void downloadsSegmentAgainAfterTruncationOfItsMappedFile() throws IOException {
    SegmentCache cache = createCache();
    readContent(cache);

    Files.write(findFile(), new byte[10]);

    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
  }

  @Test
  void keepsSegmentOverRestart() {
    readContent(createCache());

    SegmentCache restarted = createCache();

    assertThat(readContent(restarted)).isEqualTo(ENCODED.bytes());
    assertThat(restarted.getDownloadCount()).isZero();
  }

  @Test
  void findsDamageThatLeftTheModificationTimeAfterRestart() throws IOException {
    readContent(createCache());
    flipBit();
    Files.setLastModifiedTime(findFile(), FileTime.fromMillis(0));

    SegmentCache restarted = createCache();

    assertThat(readContent(restarted)).isEqualTo(ENCODED.bytes());
    assertThat(restarted.getDownloadCount()).isEqualTo(1);
  }

  @Test
  void servesSegmentFromMemoryWhileDiskIsNearlyFull() {
    space = new DiskSpace(1L << 40, 1L << 30);

    assertThat(readContent(createCache())).isEqualTo(ENCODED.bytes());
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void workersOfAHostDownloadSegmentOnceAndWriteNothingToTheDisk() {
    host = TestHostCaches.openCache(hostRoot.resolve("cache"), 64 << 20);
    readContent(createCache());
    host = TestHostCaches.openCache(hostRoot.resolve("cache"), 64 << 20);
    SegmentCache other = createCache();

    assertThat(readContent(other)).isEqualTo(ENCODED.bytes());
    assertThat(other.getDownloadCount()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void failsReadOfSharedFileThatChangesAndDownloadsSegmentAgain() {
    directory = hostRoot.resolve("cache");
    host = TestHostCaches.openCache(directory, 64 << 20);
    SegmentCache cache = createCache(hostRoot.resolve("disk"));

    assertThatThrownBy(() ->
            cache.readVerified(loader -> {
              Segment segment = loader.load(SEGMENT);
              flipBit();
              return segment;
            }))
        .hasMessageContaining("changed a shared segment");

    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
  }

  private Path findFile() {
    return directory.toFile().listFiles((_, name) -> name.contains("SEGMENT"))[0].toPath();
  }

  private void flipBit() {
    try (var file = new RandomAccessFile(findFile().toFile(), "rw")) {
      int offset = ENCODED.bytes().length / 2;
      file.seek(offset);
      file.write(ENCODED.bytes()[offset] ^ 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] readContent(SegmentCache cache) {
    return cache.readVerified(
        loader -> loader.load(SEGMENT).getMemory().toArray(ValueLayout.JAVA_BYTE));
  }

  private SegmentCache createCache() {
    return createCache(directory);
  }

  private SegmentCache createCache(Path diskDirectory) {
    var disk =
        new DiskCache(
            diskDirectory, ContentHash.ZERO, new DiskCache.Limit(64 << 20, 3), () -> space);
    return new SegmentCache(
        _ -> ENCODED.bytes().clone(),
        (_, _, _) -> {
          throw new AssertionError();
        },
        host,
        disk,
        MemoryUse.SMALL_SEGMENTS);
  }

  private static EncodedSegment encodeSegment() {
    var random = new SplittableRandom(1);
    var rows = new RecordBatchBuilder(Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    for (int row = 0; row < SegmentCache.MIN_MAPPED_BYTE_COUNT / Integer.BYTES; row++) {
      rows.addRow("A", row, 0, row, false).setDouble(0, random.nextDouble());
    }
    return SegmentWriter.write(rows.build());
  }
}
