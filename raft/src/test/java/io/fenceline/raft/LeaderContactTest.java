package io.fenceline.raft;

import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderContactTest {
  private static final long START_NANOS = 5 * MINUTE;

  private final LeaderContact contact = new LeaderContact(0);
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();

  @Test
  void losesRemoteLeaderSoonerThanLocalOne() {
    contact.recordMessage(closeReason, START_NANOS);
    assertThat(hasLeaderAt(700)).isTrue();
    assertThat(hasLeaderAt(800)).isFalse();

    contact.setRemote(true);
    assertThat(hasLeaderAt(300)).isTrue();
    assertThat(hasLeaderAt(400)).isFalse();
  }

  @Test
  void toleratesRemoteLeadersRecentPauses() {
    contact.setRemote(true);
    contact.recordMessage(closeReason, START_NANOS - 500 * MILLISECOND);
    contact.recordMessage(closeReason, START_NANOS);

    assertThat(hasLeaderAt(800)).isTrue();
    assertThat(hasLeaderAt(1_000)).isFalse();
  }

  @Test
  void losesLeaderWhenItsConnectionCloses() {
    contact.recordMessage(closeReason, START_NANOS);
    closeReason.complete("closed");

    assertThat(hasLeaderAt(0)).isFalse();
  }

  private boolean hasLeaderAt(long millis) {
    return contact.hasLeader(START_NANOS + millis * MILLISECOND);
  }
}
