package io.fenceline.raft.state;

import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of a group's replica that is independent of the consensus protocol: its state machine,
 * logged clocks and listeners. Raft and the simulation drive it alike.
 *
 * <p>Invariant: every replica keeps the elapsed clock running on its own monotonic clock, so an
 * election neither resets nor extends a lease. Only {@link #isLeader}, {@link #proposeCommand} and
 * the methods that read or set the time are thread-safe.
 */
public final class Replica<C, M extends StateMachine<C>> {
  private static final Key TIME_KEY = Key.of(0).add("time");

  private final Function<KeyValueStore, M> machineFactory;
  private final TimeSource timeSource;
  private final List<GroupListener<M>> listeners = new ArrayList<>();
  private final PolicySelector policies = new PolicySelector(LogPolicy.PREVIOUS, LogPolicy.CURRENT);
  private RecordStore records;
  private volatile TermTable terms;
  private volatile M machine;
  private volatile Lineage lineage;
  private volatile LogTime appliedTime;
  private volatile long elapsedOffsetNanos;
  private volatile boolean isLeader;

  public Replica(
      KeyValueStore store, Function<KeyValueStore, M> machineFactory, TimeSource timeSource) {
    this.machineFactory = machineFactory;
    this.timeSource = timeSource;
    setElapsedTime(0);
    loadState(store);
  }

  /** Replaces the state machine with one over {@code store}, which holds a snapshot. */
  public void loadState(KeyValueStore store) {
    records = new RecordStore(store);
    machine = machineFactory.apply(store);
    lineage = Lineage.read(records);
    terms = new TermTable(records);
    appliedTime = readAppliedTime(records);
    advanceElapsedTime(appliedTime.elapsedNanos());
  }

  static LogTime readAppliedTime(RecordStore records) {
    return records.find(TIME_KEY, LogTime.class).orElse(LogTime.ZERO);
  }

  public LogCutoffs readCutoffs() {
    return LogCutoffs.readCutoffs(records);
  }

  /** Returns the position of the last applied command. */
  public HistoryPosition getPosition() {
    return terms.getPosition(appliedTime);
  }

  /** Returns whether it has applied every command up to {@code position}. */
  public boolean containsPosition(HistoryPosition position) {
    return terms.containsPosition(position, appliedTime);
  }

  /** Thread-safe. */
  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the time with which to stamp an entry that is proposed now. */
  public LogTime getCurrentTime() {
    LogTime applied = appliedTime;
    return applied.advanceTo(
        new LogTime(
            timeSource.getMonotonicNanos() + elapsedOffsetNanos,
            timeSource.getWallNanos(),
            policies.selectPolicy(applied)));
  }

  /** Thread-safe. */
  public PolicySelector getPolicySelector() {
    return policies;
  }

  /**
   * Gives {@code appender} the bytes to log for {@code command}, and returns its reply, or the
   * refusal of {@link StateMachine#prepareCommand}.
   *
   * @param command null for the start of a token epoch
   */
  public CompletableFuture<Object> proposeCommand(
      @Nullable C command, Function<byte[], CompletableFuture<Object>> appender) {
    C prepared;
    try {
      prepared = command == null ? null : machine.prepareCommand(command);
    } catch (FencelineException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return appender.apply(new LoggedCommand<>(getCurrentTime(), prepared).encode());
  }

  /** Applies a committed entry, and returns its reply or throws its rejection. */
  public Object applyEntry(LoggedCommand<C> entry) {
    long previousWallNanos = appliedTime.wallNanos();
    LogTime time = PolicySelector.advanceTime(appliedTime, entry.time());
    // A token epoch or branch can be the first command of a leader, so each starts a term too.
    if ((entry.command() == null || terms.isEmpty())
        && time.policy().isAtLeast(FeatureLevel.RELEASE_0_7)) {
      terms.startTerm(appliedTime, time);
    }
    appliedTime = time;
    advanceElapsedTime(time.elapsedNanos());
    if (lineage.historyIds().isEmpty() && time.policy().assignsHistoryId()) {
      lineage =
          new Lineage(List.of(time.wallNanos()), false, null, List.of(), false).write(records);
    }
    if (entry.isTermStart()) {
      return time;
    }
    if (entry.hasSoleVoter() != null) {
      lineage = lineage.startBranch(time.wallNanos(), entry.hasSoleVoter()).write(records);
      return time;
    }
    C command = entry.command();
    if (command == null) {
      machine.startTokenEpoch(time);
      if (time.policy().recordsLogCutoffs()) {
        LogCutoffs.addCutoff(records, previousWallNanos);
      }
      if (lineage.isTokenEpochPending()) {
        lineage =
            new Lineage(lineage.historyIds(), false, time.wallNanos(), List.of(), false)
                .write(records);
      }
      return time;
    }
    return machine.applyCommand(command, time);
  }

  /** Completes the state in the store. Must precede a checkpoint. */
  public void flushState() {
    machine.flushState();
    records.put(TIME_KEY, appliedTime);
  }

  /** Ends a batch of entries. */
  public void finishBatch() {
    if (isLeader) {
      LogTime now = getCurrentTime();
      listeners.forEach(listener -> listener.onEntriesApplied(machine, now));
    }
  }

  public <R> R executeQuery(ReplicatedGroup.Query<M, R> query) {
    return query.execute(machine, getCurrentTime());
  }

  public boolean isLeader() {
    return isLeader;
  }

  /** Reports a change of leadership to the listeners. */
  public void setLeader(boolean isLeader) {
    if (this.isLeader == isLeader) {
      return;
    }
    this.isLeader = isLeader;
    for (GroupListener<M> listener : listeners) {
      if (isLeader) {
        listener.onLeadershipAcquired(machine, getCurrentTime());
      } else {
        listener.onLeadershipLost();
      }
    }
  }

  public void addListener(GroupListener<M> listener) {
    listeners.add(listener);
    if (isLeader) {
      listener.onLeadershipAcquired(machine, getCurrentTime());
    }
  }

  /** Sets a follower's elapsed clock to its leader's, which removes accumulated drift. */
  public synchronized void setElapsedTime(long elapsedNanos) {
    elapsedOffsetNanos = elapsedNanos - timeSource.getMonotonicNanos();
  }

  /** Moves the elapsed clock to {@code elapsedNanos} if it is behind. */
  public synchronized void advanceElapsedTime(long elapsedNanos) {
    if (elapsedNanos > timeSource.getMonotonicNanos() + elapsedOffsetNanos) {
      setElapsedTime(elapsedNanos);
    }
  }
}
