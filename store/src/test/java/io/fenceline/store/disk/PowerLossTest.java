package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A receipt is signed when its write completes, so a power loss must then keep the blob. */
class PowerLossTest {
  @TempDir Path directory;
  private final Map<BlobId, byte[]> expected = new HashMap<>();

  @ParameterizedTest
  @CsvSource({
    "true, LIVE",
    "true, SHORT",
    "true, LONG",
    "true, BACKGROUND",
    "false, LIVE",
    "false, LONG"
  })
  void keepsEachCompletedWrite(boolean hasDirectIo, Urgency urgency) throws IOException {
    var layer = new VolatileFileLayer(hasDirectIo);
    try (BlobDisk disk = openDisk(layer)) {
      for (GroupId groupId : List.of(GroupId.CATALOG, new GroupId(1))) {
        // Large contents end at the end of a piece with their header, without it, and within a
        // page.
        for (int byteCount :
            new int[] {
              0,
              900,
              PacedDisk.PIECE_BYTE_COUNT - 46,
              2 * PacedDisk.PIECE_BYTE_COUNT,
              1_300_000,
              1_400_000
            }) {
          writeBlob(disk, groupId, byteCount, urgency);
          assertDurable(layer);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void keepsTheSurvivorsOfADeletedPack(boolean hasDirectIo) throws IOException {
    var layer = new VolatileFileLayer(hasDirectIo);
    try (BlobDisk disk = openDisk(layer)) {
      writeBlob(disk, GroupId.CATALOG, 500, Urgency.LIVE);
      BlobId orphan = writeBlob(disk, GroupId.CATALOG, 900, Urgency.LIVE);
      Path pack = PackFile.listPacks(directory).getFirst().path();
      disk.deleteBlob(orphan, true);
      expected.remove(orphan);
      disk.getRewriter().reclaimSpace(true);

      assertThat(pack).doesNotExist();
      assertDurable(layer);
    }
  }

  private BlobDisk openDisk(VolatileFileLayer layer) throws IOException {
    return BlobDisk.open(
        new PacedDisk(directory, layer), Long.MAX_VALUE, Runnable::run, TimeSource.SYSTEM);
  }

  private BlobId writeBlob(BlobDisk disk, GroupId groupId, int byteCount, Urgency urgency) {
    var blobId = new BlobId(groupId, "task", 1, expected.size());
    byte[] content = new byte[byteCount];
    new SplittableRandom(expected.size()).nextBytes(content);
    Futures.await(disk.writeBlob(blobId, Payload.of(content), urgency));
    expected.put(blobId, content);
    return blobId;
  }

  private void assertDurable(VolatileFileLayer layer) throws IOException {
    Path copy = Files.createTempDirectory(directory, "after-power-loss");
    layer.copyDurableFiles(copy);
    try (BlobDisk disk = BlobDisk.open(copy, Long.MAX_VALUE, Runnable::run, TimeSource.SYSTEM)) {
      expected.forEach((blobId, content) ->
          assertThat(disk.getReader().readVerifiedContent(blobId)).contains(content));
    }
  }
}
