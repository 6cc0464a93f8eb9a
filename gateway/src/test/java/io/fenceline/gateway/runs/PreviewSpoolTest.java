package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreviewSpoolTest {
  @Test
  void reportsAnUnwritableDirectoryAsRetryable(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> new PreviewSpool(file))
        .extracting("errorCode")
        .isEqualTo(ErrorCode.DISK_FULL);
  }

  @Test
  void reportsAFullDiskAsRetryable(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("spool");
    try (var spool = new PreviewSpool(directory)) {
      // A missing directory has 0 usable bytes, and the spool's unlinked file stays writable.
      Files.delete(directory);

      assertThatThrownBy(() -> spool.addBlob(new byte[1]))
          .hasMessageContaining("no space")
          .extracting("errorCode")
          .isEqualTo(ErrorCode.DISK_FULL);
    }
  }
}
