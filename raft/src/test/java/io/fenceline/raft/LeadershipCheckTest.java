package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeadershipCheckTest {
  private static final GroupId GROUP_ID = GroupId.ofGateShard(0);
  private static final long TERM = 5;
  private static final Address FIRST_PEER = new Address("first", 1);
  private static final Address SECOND_PEER = new Address("second", 1);

  private final Map<Address, List<CompletableFuture<List<Long>>>> queries =
      Map.of(FIRST_PEER, new ArrayList<>(), SECOND_PEER, new ArrayList<>());
  private final LeadershipCheck check =
      new LeadershipCheck(peer -> {
        queries.get(peer).add(new CompletableFuture<>());
        return queries.get(peer).getLast();
      });

  @Test
  void neverUsesAnswerToQueryThatStartedBeforeRead() {
    CompletableFuture<Boolean> first = confirmTerm(1);
    CompletableFuture<Boolean> second = confirmTerm(1);
    CompletableFuture<Boolean> third = confirmTerm(1);

    answerQuery(FIRST_PEER, TERM);
    answerQuery(SECOND_PEER, TERM);
    assertThat(first).isCompletedWithValue(true);
    assertThat(second).isNotDone();

    answerQuery(SECOND_PEER, TERM);
    assertThat(second).isCompletedWithValue(true);
    assertThat(third).isCompletedWithValue(true);
    assertThat(queries.get(SECOND_PEER)).hasSize(2);
  }

  @Test
  void refusesWhenOnePeerHasLaterTermAndOtherFails() {
    CompletableFuture<Boolean> outcome = confirmTerm(1);

    answerQuery(FIRST_PEER, TERM + 1);
    assertThat(outcome).isNotDone();
    queries
        .get(SECOND_PEER)
        .getLast()
        .completeExceptionally(new FencelineException(ErrorCode.TIMEOUT, "No reply"));

    assertThat(outcome).isCompletedWithValue(false);
  }

  @Test
  void doesNotCountPeerThatMayHaveForgottenItsTerm() {
    CompletableFuture<Boolean> outcome = confirmTerm(2);

    answerQuery(FIRST_PEER, TERM);
    answerQuery(SECOND_PEER, LeadershipCheck.UNKNOWN_TERM);

    assertThat(outcome).isCompletedWithValue(false);
  }

  private CompletableFuture<Boolean> confirmTerm(int requiredCount) {
    return check.confirmTerm(GROUP_ID, TERM, List.of(FIRST_PEER, SECOND_PEER), requiredCount);
  }

  private void answerQuery(Address peer, long term) {
    queries.get(peer).getLast().complete(List.of(1L, term));
  }
}
