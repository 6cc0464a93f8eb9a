package io.fenceline.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.DiskSpace;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  private static final int FILE_BYTE_COUNT = 10_000;

  @TempDir Path directory;
  private DiskSpace space = new DiskSpace(10_000_000, 9_000_000);

  @Test
  void freesWhatTheDiskLacksOfItsMargin() {
    DiskCache cache = openCache("cluster");
    for (int index = 0; index < 10; index++) {
      writeFile(cache, index);
    }

    space = new DiskSpace(10_000_000, 1_000_000 - 3 * FILE_BYTE_COUNT);
    cache.adjustLimit();

    assertThat(cache.getByteCount()).isEqualTo(7 * FILE_BYTE_COUNT);
    assertThat(directory.toFile().list()).hasSize(7);
  }

  @Test
  void deletesPartialFilesAndThoseOfAnotherScope() throws IOException {
    writeFile(openCache("cluster"), 1);
    Files.writeString(directory.resolve("partial1.tmp"), "x");

    assertThat(openCache("cluster").findFile(createKey(1))).isPresent();
    assertThat(directory.toFile().list()).hasSize(1);
    assertThat(openCache("other").findFile(createKey(1))).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  private DiskCache openCache(String scope) {
    return new DiskCache(
        directory, ContentHash.of(scope), new DiskCache.Limit(1 << 20, 3), () -> space);
  }

  private static void writeFile(DiskCache cache, int index) {
    cache.writeFile(createKey(index), MemorySegment.ofArray(new byte[FILE_BYTE_COUNT]), 0);
  }

  private static CacheKey createKey(int index) {
    return new CacheKey(CacheKey.Kind.SEGMENT, ContentHash.of("segment " + index));
  }
}
