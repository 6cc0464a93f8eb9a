package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.EntryCodec;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.LoggedCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
  private final List<Task> entries = new ArrayList<>();
  private final ProposalQueue queue = new ProposalQueue(GroupId.CATALOG, entries::add);

  @BeforeEach
  void fillReplicationWindow() {
    for (int index = 0; index < ProposalQueue.MAX_REPLICATING_ENTRY_COUNT; index++) {
      addCommand("early", 1);
    }
  }

  @Test
  void packsWaitingCommandsOfOneTermIntoNextEntry() {
    addCommand("a", 1);
    addCommand("b", 1);
    addCommand("c", 2);
    assertThat(entries).hasSize(ProposalQueue.MAX_REPLICATING_ENTRY_COUNT);

    commitLastEntry();
    assertThat(listLastCommands()).containsExactly("a", "b");
    commitLastEntry();
    assertThat(listLastCommands()).containsExactly("c");
    assertThat(entries.getLast().getExpectedTerm()).isEqualTo(2);
  }

  @Test
  void failsEveryCommandOfAbandonedEntryAndContinues() {
    List<CompletableFuture<Object>> replies = List.of(addCommand("a", 1), addCommand("b", 1));
    commitLastEntry();
    addCommand("c", 1);

    entries.getLast().getDone().run(new Status(RaftError.EPERM, "Leader stepped down"));

    replies.forEach(reply -> assertFails(reply, ErrorCode.TIMEOUT));
    assertThat(listLastCommands()).containsExactly("c");
  }

  @Test
  void compressesEntryOfManyCommands() {
    List<String> commands =
        IntStream.range(0, 100).mapToObj(index -> "a".repeat(5_000) + index).toList();
    commands.forEach(command -> addCommand(command, 1));

    commitLastEntry();

    assertThat(listLastCommands()).isEqualTo(commands);
    assertThat(entries.getLast().getData().remaining()).isLessThan(10_000);
  }

  @Test
  void refusesCommandWhenFull() {
    for (int index = 0; index < ProposalQueue.MAX_WAITING_COMMAND_COUNT; index++) {
      assertThat(addCommand("a", 1)).isNotDone();
    }

    assertFails(addCommand("b", 1), ErrorCode.OVERLOADED);
  }

  private CompletableFuture<Object> addCommand(String command, long term) {
    return queue.addCommand(new LoggedCommand<>(LogTime.ZERO, command).encode(), term);
  }

  private void commitLastEntry() {
    ((Proposal) entries.getLast().getDone()).onCommitted();
  }

  private List<String> listLastCommands() {
    return EntryCodec.decodeEntry(entries.getLast().getData().duplicate(), String.class).stream()
        .map(LoggedCommand::command)
        .toList();
  }

  private static void assertFails(CompletableFuture<Object> reply, ErrorCode expectedCode) {
    assertThatThrownBy(() -> Futures.await(reply))
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }
}
