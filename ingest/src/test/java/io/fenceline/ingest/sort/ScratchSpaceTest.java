package io.fenceline.ingest.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchSpaceTest {
  private static final int BLOCK_COUNT = 1_000;

  /** A check that was still reading when the error is thrown would make {@code close} fail. */
  @Test
  void reportsDamageOnlyAfterCheckingEveryBlock(@TempDir Path directory) throws IOException {
    try (var space = new ScratchSpace(directory)) {
      space.storeBlock(new byte[(int) ScratchSpace.MAX_HEAP_BYTE_COUNT]);
      for (int index = 0; index < BLOCK_COUNT; index++) {
        space.storeBlock(new byte[] {1});
      }
      space.verifyBlocks();
      try (Stream<Path> files = Files.list(directory)) {
        Files.write(
            files.findFirst().orElseThrow(), new byte[BLOCK_COUNT - 1], StandardOpenOption.WRITE);
      }

      assertThatThrownBy(space::verifyBlocks)
          .hasMessageContaining("damaged 999 of the 1000 temporary blocks");
    }

    assertThat(directory).isEmptyDirectory();
  }
}
