package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.disk.PacedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackDeleterTest {
  @Test
  void keepsContentOfAnotherHardLink(@TempDir Path directory) throws IOException {
    PackFile pack = PackFile.generateName(directory);
    Files.writeString(pack.path(), "records");
    Path link = Files.createLink(directory.resolve("link"), pack.path());

    new PackDeleter(new PacedDisk(directory)).deletePack(pack, 7, new RateLimiter(Long.MAX_VALUE));

    assertThat(pack.path()).doesNotExist();
    assertThat(link).hasContent("records");
  }
}
