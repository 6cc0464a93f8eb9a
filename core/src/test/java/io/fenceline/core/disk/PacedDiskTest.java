package io.fenceline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk.Caching;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PacedDiskTest {
  @ParameterizedTest
  @EnumSource
  void copiesUnalignedRangesUpToTheEndOfTheFile(Caching caching, @TempDir Path directory)
      throws IOException {
    byte[] content = new byte[2 * PacedDisk.PIECE_BYTE_COUNT + 5_001];
    new SplittableRandom(1).nextBytes(content);
    var disk = new PacedDisk(directory);
    Path path = directory.resolve("file");
    try (PacedFile file = disk.createFile(path, Caching.PAGE_CACHE, Urgency.LONG)) {
      file.appendBytes(MemorySegment.ofArray(content));
      file.syncContent();
    }
    assertThat(Files.readAllBytes(path)).isEqualTo(content);

    for (int[] range : new int[][] {{0, 1}, {4_095, 2}, {77, 1_500_000}, {1_000_001, 3_000_000}}) {
      var output = new ByteArrayOutputStream();
      disk.copyRange(path, range[0], range[1], caching, output);
      assertThat(output.toByteArray())
          .isEqualTo(
              Arrays.copyOfRange(content, range[0], Math.min(content.length, range[0] + range[1])));
    }
  }
}
