package io.fenceline.node.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketClaimTest {
  private static final BucketClaim CLAIM = new BucketClaim("bucket/prefix", "a");

  private Path original;
  private Path copy;
  private Path fileName;

  @BeforeEach
  void copyClaimedDirectory(@TempDir Path parent) throws IOException {
    original = Files.createDirectory(parent.resolve("original data"));
    copy = Files.createDirectory(parent.resolve("copy"));
    CLAIM.claimDirectory(original);
    try (Stream<Path> files = Files.list(original)) {
      fileName = files.findAny().orElseThrow().getFileName();
    }
    Files.copy(original.resolve(fileName), copy.resolve(fileName));
  }

  @Test
  void refusesCopyAlsoAfterItHasUsedAnotherPrefix() throws IOException {
    new BucketClaim("bucket/other", "a").claimDirectory(copy);

    assertThatThrownBy(() -> CLAIM.claimDirectory(copy)).hasMessageContaining("is a copy of");
  }

  @Test
  void acceptsRenamedOriginalAndStillRefusesItsCopy() throws IOException {
    Path renamed = Files.move(original, original.resolveSibling("renamed"));

    assertThatThrownBy(() -> CLAIM.claimDirectory(copy)).hasMessageContaining("is a copy of");
    assertThatCode(() -> CLAIM.claimDirectory(renamed)).doesNotThrowAnyException();
  }

  @Test
  void acceptsReplacedDiskOnlyOnTheSameHost() throws IOException {
    Files.move(original, original.resolveSibling("replaced"));
    Files.move(copy, original);

    assertThatThrownBy(() -> new BucketClaim("bucket/prefix", "b").claimDirectory(original))
        .hasMessageContaining("is a copy of");
    assertThatCode(() -> CLAIM.claimDirectory(original)).doesNotThrowAnyException();
  }

  @Test
  void acceptsRenamedHost() {
    assertThatCode(() -> new BucketClaim("bucket/prefix", "b").claimDirectory(original))
        .doesNotThrowAnyException();
  }
}
