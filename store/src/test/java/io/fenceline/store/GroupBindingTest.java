package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupBindingTest {
  private static final long HISTORY_ID = 1_800_000_000_000_000_000L;

  @TempDir Path directory;

  @Test
  void refusesAnotherHistoryEvenIfItHasIssuedMoreTokens() throws IOException {
    assertThat(openBinding(5).acceptStatus(createStatus(HISTORY_ID, 6, 1, 10))).isTrue();

    assertThat(openBinding(5).acceptStatus(createStatus(HISTORY_ID + 1, 99, 1, 10))).isFalse();
    assertThat(openBinding(5).acceptStatus(createStatus(HISTORY_ID, 6, 1, 10))).isTrue();
  }

  @Test
  void refusesGroupThatHasNotIssuedTheTokensOfItsBlobs() throws IOException {
    assertThat(openBinding(5).acceptStatus(createStatus(HISTORY_ID, 5, 1, 10))).isFalse();

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void acceptsIdOfForcedRecoveryThatLostTheFirstId() throws IOException {
    openBinding(5).acceptStatus(createStatus(HISTORY_ID, 6, 3, 10));
    long recoveryNanos = HISTORY_ID + 1_000_000_000;
    long firstToken = recoveryNanos / 1_000;
    var history =
        new GroupHistory(List.of(recoveryNanos), List.of(4L, firstToken), List.of(firstToken));

    assertThat(
            openBinding(5).acceptStatus(new GroupStatus(history, 1, 1_000_002, 9, 9, 0, List.of())))
        .isTrue();
    assertThat(openBinding(5).acceptStatus(createStatus(HISTORY_ID, 6, 3, 10))).isFalse();
  }

  @Test
  void writesNothingUntilEveryGroupIsVerified() throws IOException {
    var binding = new GroupBinding(directory, GroupId.CATALOG, 0, () -> false);

    assertThat(binding.acceptStatus(createStatus(HISTORY_ID, 1, 3, 10))).isTrue();

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesAnotherRestoreOfTheSameBackup() throws IOException {
    GroupHistory history = createStatus(HISTORY_ID, 6, 1, 10).history();
    assertThat(openBinding(5).acceptStatus(new GroupStatus(history, 1, 1, 9, 9, 70, List.of())))
        .isTrue();

    assertThat(openBinding(5).acceptStatus(new GroupStatus(history, 1, 1, 9, 9, 80, List.of())))
        .isFalse();
    assertThat(openBinding(5).acceptStatus(new GroupStatus(history, 1, 1, 9, 9, 70, List.of())))
        .isTrue();
  }

  @Test
  void refusesAnotherBranchUnlessAForcedRecoveryFollows() throws IOException {
    GroupHistory history = createStatus(HISTORY_ID, 6, 1, 10).history();
    var recoveredHistory = new GroupHistory(List.of(HISTORY_ID), List.of(6L, 90L), List.of(90L));
    List<Long> staleIds = List.of(10_000L, 30_000L);
    var staleStatus = new GroupStatus(history, 1, 1, 9, 9, 0, staleIds);
    openBinding(5).acceptStatus(new GroupStatus(history, 3, 1, 9, 9, 0, List.of(10_000L, 20_000L)));

    assertThat(openBinding(5).acceptStatus(staleStatus)).isFalse();
    assertThat(openBinding(5).findMissingBranch(staleStatus)).hasValue(20_000);
    assertThat(
            openBinding(5).acceptStatus(new GroupStatus(recoveredHistory, 1, 1, 9, 9, 0, staleIds)))
        .isTrue();
  }

  @Test
  void replacesCorruptFile() throws IOException {
    Path file =
        Files.writeString(directory.resolve("catalog.history"), "7 0 0 0 0 5 0\n8 0 0 0 0 5 0\n");

    assertThat(openBinding(5).acceptStatus(createStatus(9, 6, 1, 10))).isTrue();
    assertThat(file).hasContent("9 0 0 0 0 5 0\n9 0 0 0 0 5 0\n");
  }

  private GroupBinding openBinding(long maxFenceToken) throws IOException {
    return new GroupBinding(directory, GroupId.CATALOG, maxFenceToken, () -> true);
  }

  private static GroupStatus createStatus(
      long historyId, long nextToken, int voterCount, long committedIndex) {
    var history = new GroupHistory(List.of(historyId), List.of(nextToken), List.of());
    return new GroupStatus(history, voterCount, 1, committedIndex, 0, 0, List.of());
  }
}
