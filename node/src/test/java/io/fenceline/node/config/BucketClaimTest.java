package io.fenceline.node.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketClaimTest {
  private static final BucketClaim CLAIM = new BucketClaim("bucket/prefix", "a", "1");

  private Path original;
  private Path copy;
  private Path fileName;

  @BeforeEach
  void copyClaimedDirectory(@TempDir Path parent) throws IOException {
    original = Files.createDirectory(parent.resolve("original data"));
    copy = Files.createDirectory(parent.resolve("copy"));
    CLAIM.bindDirectory(original, List.of());
    try (Stream<Path> files = Files.list(original)) {
      fileName = files.findAny().orElseThrow().getFileName();
    }
    Files.copy(original.resolve(fileName), copy.resolve(fileName));
  }

  @Test
  void refusesCopyAlsoAfterItHasUsedAnotherPrefix() throws IOException {
    new BucketClaim("bucket/other", "a", "1").bindDirectory(copy, List.of());

    assertThatThrownBy(() -> CLAIM.bindDirectory(copy, List.of()))
        .hasMessageContaining("is a copy of");
  }

  @Test
  void acceptsRenamedOriginalAndStillRefusesItsCopy() throws IOException {
    Path renamed = Files.move(original, original.resolveSibling("renamed"));

    assertThatThrownBy(() -> CLAIM.bindDirectory(copy, List.of()))
        .hasMessageContaining("is a copy of");
    assertThatCode(() -> CLAIM.bindDirectory(renamed, List.of())).doesNotThrowAnyException();
  }

  @Test
  void acceptsReplacedDiskOnlyOnTheSameHost() throws IOException {
    Files.move(original, original.resolveSibling("replaced"));
    Files.move(copy, original);

    assertThatThrownBy(
            () -> new BucketClaim("bucket/prefix", "b", "1").bindDirectory(original, List.of()))
        .hasMessageContaining("is a copy of");
    assertThatCode(() -> CLAIM.bindDirectory(original, List.of())).doesNotThrowAnyException();
  }

  @Test
  void acceptsRenamedHost() {
    assertThatCode(
            () -> new BucketClaim("bucket/prefix", "b", "1").bindDirectory(original, List.of()))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesVolumeOnlyIfHostNameAndMachineIdHaveChanged() {
    assertThatThrownBy(
            () -> new BucketClaim("bucket/prefix", "b", "2").bindDirectory(original, List.of()))
        .hasMessageContaining("is a copy of");
    assertThatCode(
            () -> new BucketClaim("bucket/prefix", "a", "2").bindDirectory(original, List.of()))
        .doesNotThrowAnyException();
  }

  @Test
  void nodeWithoutClaimIsNoOriginal(@TempDir Path unclaimed) throws IOException {
    Files.move(original, original.resolveSibling("replaced"));
    Files.move(copy, original);

    assertThatThrownBy(() ->
            CLAIM.bindDirectory(
                original, List.of(original, unclaimed, unclaimed.resolve("missing"))))
        .hasMessageContaining("is a copy of");
  }

  @Test
  void refusesReplacedDiskOnlyIfNoOtherNodeHasItsOriginal(@TempDir Path peer) throws IOException {
    CLAIM.bindDirectory(peer, List.of());
    Files.move(original, original.resolveSibling("replaced"));
    Files.move(copy, original);

    assertThatThrownBy(() -> CLAIM.bindDirectory(original, List.of(original)))
        .hasMessageContaining("is a copy of");
    assertThatCode(() -> CLAIM.bindDirectory(original, List.of(original, peer)))
        .doesNotThrowAnyException();
  }

  @Test
  void unclaimedNodeOfACopyIsRefusedBeforeItWritesAClaim(@TempDir Path parent) throws IOException {
    var localClaim = new BucketClaim("bucket/prefix", "host", "machine");
    Path store = Files.createDirectory(parent.resolve("store"));
    Path coordinator = Files.createDirectory(parent.resolve("coordinator"));
    List<Path> directories = List.of(coordinator, store);
    localClaim.bindDirectory(store, directories);
    Path originalStore = Files.move(store, parent.resolve("original-store"));
    Files.createDirectory(store);
    for (String name : originalStore.toFile().list()) {
      Files.copy(originalStore.resolve(name), store.resolve(name));
    }

    for (Path dataDirectory : directories) {
      assertThatThrownBy(() -> localClaim.bindDirectory(dataDirectory, directories))
          .hasMessageContaining("is a copy of");
    }
  }
}
