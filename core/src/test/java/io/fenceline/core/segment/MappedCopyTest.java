package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class MappedCopyTest {
  private static final int PAGE_BYTE_COUNT = 64 << 10;

  /**
   * A direct write changes the disk and evicts the page, as a faulty disk and memory pressure do.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void detectsPageThatChangedOnDisk(@TempDir Path directory)
      throws IOException, InterruptedException {
    assumeTrue(
        Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()),
        "Needs direct writes to a disk");
    byte[] content = new byte[4 * PAGE_BYTE_COUNT];
    Arrays.fill(content, (byte) 1);
    Path file = Files.write(directory.resolve("copy"), content);
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      var copy =
          new MappedCopy(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length, arena), content);
      copy.getMemory().load();
      copy.verifyContent();

      Process writer =
          new ProcessBuilder(
                  "dd",
                  "if=/dev/zero",
                  "of=" + file,
                  "bs=" + PAGE_BYTE_COUNT,
                  "count=1",
                  "conv=notrunc",
                  "oflag=direct")
              .start();
      assertThat(writer.waitFor()).isZero();

      assertThat(copy.getMemory().asByteBuffer().get(0)).isZero();
      assertThatThrownBy(copy::verifyContent).hasMessageContaining("disk has damaged");
    }
  }
}
