package io.fenceline.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.transport.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFingerprintTest {
  private final ClusterFingerprint fingerprint =
      new ClusterFingerprint(new ClusterSecret("a".repeat(32)), 3);

  @TempDir Path directory;

  @Test
  void refusesAnotherSecretOrCopyCount() throws IOException {
    fingerprint.bindDirectory(directory);

    for (ClusterFingerprint other :
        List.of(
            new ClusterFingerprint(new ClusterSecret("b".repeat(32)), 3),
            new ClusterFingerprint(fingerprint.secret(), 1))) {
      assertThatThrownBy(() -> other.bindDirectory(directory))
          .hasMessageContaining("another cluster.secret or copy_count");
    }
  }

  @Test
  void rewritesACorruptFile() throws IOException {
    fingerprint.bindDirectory(directory);
    Path file = directory.resolve(ClusterFingerprint.FILE_NAME);
    byte[] intact = Files.readAllBytes(file);
    byte[] flipped = intact.clone();
    flipped[0] ^= 1;

    for (byte[] corrupt : List.of(flipped, Arrays.copyOf(intact, intact.length / 2))) {
      Files.write(file, corrupt);
      fingerprint.bindDirectory(directory);
      assertThat(file).hasBinaryContent(intact);
    }
  }
}
