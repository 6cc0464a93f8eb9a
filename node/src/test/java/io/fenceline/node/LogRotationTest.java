package io.fenceline.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void keepsTheNewestLinesOfAnOpenLogInTwoFiles(@TempDir Path directory) throws IOException {
    Path logFile = Files.createFile(directory.resolve("store-1.log"));
    var rotation = new LogRotation(logFile, 10);

    try (OutputStream stderr = Files.newOutputStream(logFile, StandardOpenOption.APPEND)) {
      for (int index = 1; index <= 5; index++) {
        stderr.write("line %d\n".formatted(index).getBytes(UTF_8));
        rotation.rotateIfFull();
      }
    }

    assertThat(directory.resolve("store-1.log.1")).hasContent("line 3\nline 4\n");
    assertThat(logFile).hasContent("line 5\n");
  }
}
