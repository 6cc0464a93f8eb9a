package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.Task;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.EntryCodec;
import io.fenceline.raft.state.LoggedCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Packs one group's commands into log entries, in order. A command gets its own entry at once while
 * few entries are being replicated. Otherwise it shares the next one, so the cost of replication
 * grows more slowly than the load. Thread-safe.
 */
final class ProposalQueue {
  static final int MAX_REPLICATING_ENTRY_COUNT = 2;
  static final int MAX_WAITING_COMMAND_COUNT = 4_096;
  private static final int MAX_ENTRY_COMMAND_COUNT = 1_024;
  private static final int MAX_COMMAND_BYTE_COUNT = 16 << 20;

  /** An entry of this size takes no further command. */
  private static final int FULL_ENTRY_BYTE_COUNT = 512 << 10;

  private record Command(byte[] bytes, long term, CompletableFuture<Object> reply) {}

  private final GroupId groupId;
  private final Consumer<Task> appender;
  private final Queue<Command> waitingCommands = new ArrayDeque<>();
  private int replicatingEntryCount;

  /** {@code appender} must not block, and must commit or fail each task's {@link Proposal}. */
  ProposalQueue(GroupId groupId, Consumer<Task> appender) {
    this.groupId = groupId;
    this.appender = appender;
  }

  /**
   * Logs an encoded {@link LoggedCommand} unless {@code term} ends first, and returns its reply.
   */
  synchronized CompletableFuture<Object> addCommand(byte[] bytes, long term) {
    if (bytes.length > MAX_COMMAND_BYTE_COUNT) {
      return CompletableFuture.failedFuture(
          new FencelineException(
              ErrorCode.LIMIT_EXCEEDED,
              "A command of %d bytes exceeds the limit of %d"
                  .formatted(bytes.length, MAX_COMMAND_BYTE_COUNT)));
    }
    if (waitingCommands.size() >= MAX_WAITING_COMMAND_COUNT) {
      return CompletableFuture.failedFuture(
          new FencelineException(
              ErrorCode.OVERLOADED,
              "Group %s has %d waiting commands".formatted(groupId, waitingCommands.size())));
    }
    var command = new Command(bytes, term, new CompletableFuture<>());
    waitingCommands.add(command);
    appendEntries();
    return command.reply();
  }

  private synchronized void finishReplication() {
    replicatingEntryCount--;
    appendEntries();
  }

  private void appendEntries() {
    while (replicatingEntryCount < MAX_REPLICATING_ENTRY_COUNT && !waitingCommands.isEmpty()) {
      appendEntry(waitingCommands.element().term());
    }
  }

  private void appendEntry(long term) {
    List<byte[]> commands = new ArrayList<>();
    var proposal = new Proposal(groupId, new ArrayList<>(), new CompletableFuture<>());
    int byteCount = 0;
    while (!waitingCommands.isEmpty()
        && waitingCommands.element().term() == term
        && commands.size() < MAX_ENTRY_COMMAND_COUNT
        && byteCount < FULL_ENTRY_BYTE_COUNT) {
      Command command = waitingCommands.remove();
      commands.add(command.bytes());
      proposal.replies().add(command.reply());
      byteCount += command.bytes().length;
    }
    replicatingEntryCount++;
    proposal.replication().thenRun(this::finishReplication);
    appender.accept(new Task(EntryCodec.encodeEntry(commands), proposal, term));
  }
}
