package io.fenceline.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.admin.LogOffset;
import io.fenceline.raft.state.EntryCodec;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.raft.state.StateMachine;
import io.fenceline.raft.storage.DeferredVerifier;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.RaftSnapshots;
import io.fenceline.raft.storage.RocksKeyValueStore;
import io.fenceline.raft.storage.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one group's committed entries and snapshots to its {@link Replica}, and owns the lock
 * that serializes all access to it. A failure halts the process, since the state could have
 * diverged.
 */
final class LogApplier<C, M extends StateMachine<C>> extends StateMachineAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogApplier.class);
  private static final int MAX_BATCH_COMMAND_COUNT = 256;
  private static final int MAX_DIRECT_REPLY_COUNT = 64;
  static final int HALT_EXIT_CODE = 70;

  /** No client waits for a follower's state, so it collects entries and applies them together. */
  private static final long FOLLOWER_APPLY_INTERVAL_NANOS = 25 * Times.MILLISECOND;

  /** {@code reply} is null unless this replica proposed the command. */
  private record Committed<C>(
      LoggedCommand<C> command, @Nullable CompletableFuture<Object> reply, LogOffset end) {}

  private final GroupDefinition<C, M> definition;
  private final DeferredVerifier verifier;
  private final LongConsumer electionListener;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final Replica<C, M> replica;
  private RocksKeyValueStore store;
  private volatile LogPosition snapshotPosition = LogPosition.EMPTY;
  private final AtomicLong unsavedCommandCount = new AtomicLong();
  private LogOffset appliedEnd = new LogOffset(1, 0);
  private volatile long leaderTerm;
  private volatile boolean isStarted;

  /** Confined to the thread that applies entries. */
  private CompletableFuture<?> backgroundReplies = CompletableFuture.completedFuture(true);

  /** {@code electionListener} gets each term that this replica wins, and calls startLeading. */
  LogApplier(
      GroupDefinition<C, M> definition,
      Path stateDirectory,
      TimeSource clock,
      LongConsumer electionListener) {
    this.definition = definition;
    verifier = new DeferredVerifier(stateDirectory, this::haltReplica);
    this.electionListener = electionListener;
    store = new RocksKeyValueStore(stateDirectory, null);
    replica = new Replica<>(store, definition.machineFactory(), clock);
  }

  Replica<C, M> getReplica() {
    return replica;
  }

  /** Returns the position of the last snapshot that was loaded. */
  LogPosition getSnapshotPosition() {
    return snapshotPosition;
  }

  /** Returns the number of commands applied since the last snapshot was started. */
  long getUnsavedCommandCount() {
    return unsavedCommandCount.get();
  }

  /** Returns the term in which this replica leads, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  <R> R callExclusively(Supplier<R> action) {
    lock.lock();
    try {
      return action.get();
    } catch (StorageException e) {
      if (e.isCorruption()) {
        haltReplica(e);
      }
      throw new FencelineException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    } finally {
      lock.unlock();
    }
  }

  void runExclusively(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  /** Starts serving as the leader, unless {@code term} has ended. */
  void startLeading(long term) {
    runOrHalt(() -> replica.setLeader(replica.isLeader() || leaderTerm == term));
  }

  LogOffset createCheckpoint(Path checkpoint) {
    return Futures.await(
        callExclusively(() -> {
          LogOffset end = appliedEnd;
          return flushStore().startCheckpoint(checkpoint).thenApply(_ -> end);
        }));
  }

  void closeStore() {
    runExclusively(() -> store.close());
  }

  @Override
  public void onApply(Iterator entries) {
    List<Committed<C>> batch = new ArrayList<>();
    try {
      for (; entries.hasNext(); entries.next()) {
        var proposal = (Proposal) entries.done();
        List<LoggedCommand<C>> commands =
            EntryCodec.decodeEntry(entries.getData().duplicate(), definition.commandType());
        for (int index = 0; index < commands.size(); index++) {
          if (batch.size() == MAX_BATCH_COMMAND_COUNT) {
            applyBatch(batch);
            batch.clear();
          }
          batch.add(
              new Committed<>(
                  commands.get(index),
                  proposal == null ? null : proposal.replies().get(index),
                  index + 1 < commands.size()
                      ? new LogOffset(entries.getIndex(), index + 1)
                      : new LogOffset(entries.getIndex() + 1, 0)));
        }
      }
      applyBatch(batch);
    } catch (RuntimeException | Error e) {
      haltReplica(e);
    }
    if (leaderTerm == 0) {
      LockSupport.parkNanos(FOLLOWER_APPLY_INTERVAL_NANOS);
    }
  }

  @Override
  public void onLeaderStart(long term) {
    LOGGER.info("Elected leader of {} in term {}", definition.groupId(), term);
    leaderTerm = term;
    electionListener.accept(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    LOGGER.info("Stopped leading {}: {}", definition.groupId(), status.getErrorMsg());
    leaderTerm = 0;
    runOrHalt(() -> replica.setLeader(false));
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    unsavedCommandCount.set(0);
    runOrHalt(() ->
        RaftSnapshots.addCheckpoint(writer, writer.getCurrentMeta(), flushStore())
            .whenComplete((_, failure) -> {
              if (failure != null) {
                haltReplica(failure);
              }
              done.run(Status.OK());
            }));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      RaftSnapshots.verifySnapshot(Path.of(reader.getPath()));
      LogPosition position = RaftSnapshots.readPosition(reader);
      // JRaft truncates the log next, but has not synced the subdirectory of a downloaded snapshot.
      RaftDirectory.syncTree(Path.of(reader.getPath()));
      runExclusively(() -> {
        store.close();
        store = verifier.openStore(RaftSnapshots.getCheckpoint(reader));
        replica.loadState(store);
        appliedEnd = new LogOffset(position.index() + 1, 0);
      });
      snapshotPosition = position;
      return true;
    } catch (RuntimeException e) {
      if (!(e instanceof StorageException failure && failure.isCorruption())) {
        haltReplica(e);
      }
      LOGGER.error("Snapshot {} is corrupt: {}", reader.getPath(), e.getMessage());
      return false;
    }
  }

  /** Makes later errors of JRaft halt the process. Until then, they fail the group's start. */
  void markStarted() {
    isStarted = true;
  }

  @Override
  public void onError(RaftException failure) {
    if (isStarted) {
      haltReplica(failure);
    }
  }

  private RocksKeyValueStore flushStore() {
    replica.flushState();
    return store;
  }

  /** Sends the replies after releasing the lock. */
  private void applyBatch(List<Committed<C>> batch) {
    List<Runnable> completions = new ArrayList<>();
    runOrHalt(() -> {
      batch.forEach(committed -> applyCommand(committed, completions));
      replica.finishBatch();
    });
    unsavedCommandCount.addAndGet(batch.size());
    sendReplies(completions);
  }

  /** Keeps the replies in log order. Many are encoded and sent while the next batch is applied. */
  private void sendReplies(List<Runnable> completions) {
    Runnable sender = () -> completions.forEach(Runnable::run);
    if (completions.size() <= MAX_DIRECT_REPLY_COUNT && backgroundReplies.isDone()) {
      sender.run();
    } else {
      backgroundReplies = backgroundReplies.thenRunAsync(sender, Thread::startVirtualThread);
    }
  }

  private void applyCommand(Committed<C> committed, List<Runnable> completions) {
    CompletableFuture<Object> reply = committed.reply();
    appliedEnd = committed.end();
    try {
      Object result = replica.applyEntry(committed.command());
      if (reply != null) {
        completions.add(() -> reply.complete(result));
      }
    } catch (FencelineException rejection) {
      if (reply != null) {
        completions.add(() -> reply.completeExceptionally(rejection));
      }
    }
  }

  private void runOrHalt(Runnable action) {
    try {
      runExclusively(action);
    } catch (RuntimeException | Error e) {
      haltReplica(e);
    }
  }

  private void haltReplica(Throwable cause) {
    try {
      if (Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
          .anyMatch(each -> each instanceof StorageException failure && failure.isCorruption())) {
        verifier.markCorrupt();
      }
    } finally {
      haltProcess(cause);
    }
  }

  static void haltProcess(Throwable cause) {
    LOGGER.error("A replica failed; halting the process", cause);
    Runtime.getRuntime().halt(HALT_EXIT_CODE);
  }
}
