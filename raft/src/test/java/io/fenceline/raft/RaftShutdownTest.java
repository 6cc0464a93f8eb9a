package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftShutdownTest {
  @TempDir Path directory;

  /** The query holds the replica's lock, so the replica cannot learn that it no longer leads. */
  @Test
  void failsProposalToStoppedLeaderWithRetryableError() throws InterruptedException {
    try (var raft = new RaftFixture(directory, 1)) {
      var group = raft.getGroup(raft.awaitLeader());
      Thread shutdown = Thread.ofPlatform().unstarted(group.getMember()::stopNode);

      var reply =
          group.readLocal((_, _) -> {
            shutdown.start();
            await().until(RaftShutdownTest::isWaitingForStateMachine);
            return group.propose("value");
          });
      shutdown.join();

      assertThatThrownBy(() -> Futures.await(reply))
          .isInstanceOfSatisfying(
              FencelineException.class,
              error -> assertThat(error.getErrorCode().isRetryable()).isTrue());
    }
  }

  /** JRaft's shutdown also joins the node in a thread of its own, and only one of the two can. */
  private static boolean isWaitingForStateMachine() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame ->
            frame.getClassName().endsWith(".FSMCallerImpl")
                && frame.getMethodName().equals("join"));
  }
}
