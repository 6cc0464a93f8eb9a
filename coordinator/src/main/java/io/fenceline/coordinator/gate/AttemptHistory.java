package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The most recent attempt events of a shard, in a ring buffer in its store. */
final class AttemptHistory {
  /** Part of the format: an event's key is its sequence modulo this number. */
  static final int CAPACITY = 32_768;

  private final RecordStore records;
  private final GateCounters counters;
  private final LeaseTable leases;

  /** The hash code of each event's run id, so that listing one run reads only its events. */
  private final int[] runHashes = new int[CAPACITY];

  /**
   * The events that expired, revoked or superseded attempts, oldest first. Their later writes are
   * recorded.
   */
  private final SequencedMap<Long, AttemptEvent> fencingEventsByToken = new LinkedHashMap<>();

  private long lastSequence;

  AttemptHistory(RecordStore records, GateCounters counters, LeaseTable leases) {
    this.leases = leases;
    this.records = records;
    this.counters = counters;
    records.listPrefix(GateKeys.EVENTS, AttemptEvent.class).forEach(this::indexEvent);
    records
        .listPrefix(GateKeys.FENCED_ATTEMPTS, AttemptEvent.class)
        .forEach(event -> fencingEventsByToken.put(event.fenceToken(), event));
  }

  void recordEvent(
      AttemptEvent.Type type,
      Task task,
      Task.Attempt attempt,
      long durationNanos,
      String detail,
      LogTime time) {
    Lease lease = attempt.lease();
    var event =
        new AttemptEvent(
            lastSequence + 1,
            time.wallNanos(),
            type,
            task.runId(),
            task.taskId(),
            task.kind(),
            attempt.windows(),
            lease.holder(),
            lease.fenceToken(),
            durationNanos,
            detail,
            leases.findRenewalTime(lease.fenceToken()),
            attempt.trace());
    appendEvent(event);
    if (type == AttemptEvent.Type.EXPIRED
        || type == AttemptEvent.Type.REVOKED
        || type == AttemptEvent.Type.SUPERSEDED) {
      rememberFencedAttempt(event, time);
    }
  }

  /**
   * Returns false for a token whose attempt ended by itself, so that its stray messages are not
   * counted.
   */
  boolean isFenced(long fenceToken) {
    return fencingEventsByToken.containsKey(fenceToken);
  }

  /** Records a rejected write if its attempt {@link #isFenced}. */
  void recordRejection(AttemptEvent.Type type, long fenceToken, LogTime time) {
    AttemptEvent fencing = fencingEventsByToken.get(fenceToken);
    if (fencing != null) {
      appendEvent(
          new AttemptEvent(
              lastSequence + 1,
              time.wallNanos(),
              type,
              fencing.runId(),
              fencing.taskId(),
              fencing.taskKind(),
              fencing.windows(),
              fencing.workerId(),
              fenceToken,
              0,
              "fenceToken=%d is stale: %s".formatted(fenceToken, fencing.detail()),
              null,
              null));
    }
  }

  List<AttemptEvent> listEvents(@Nullable RunId runId, long afterSequence, int maxCount) {
    List<AttemptEvent> events = new ArrayList<>();
    long sequence = Math.clamp(afterSequence, Math.max(0, lastSequence - CAPACITY), lastSequence);
    while (++sequence <= lastSequence && events.size() < maxCount) {
      int slotIndex = getSlotIndex(sequence);
      if (runId == null || runHashes[slotIndex] == runId.hashCode()) {
        records
            .find(GateKeys.EVENTS.add(slotIndex), AttemptEvent.class)
            .filter(event -> runId == null || event.runId().equals(runId))
            .ifPresent(events::add);
      }
    }
    return events;
  }

  /** Returns whether no event at or after the wall time {@code time} has been overwritten. */
  boolean retainsEventsSince(long time) {
    return lastSequence <= CAPACITY || listEvents(null, 0, 1).getFirst().time() < time;
  }

  private void appendEvent(AttemptEvent event) {
    records.put(GateKeys.EVENTS.add(getSlotIndex(event.sequence())), event);
    indexEvent(event);
    counters.countEvent(event);
  }

  private void indexEvent(AttemptEvent event) {
    runHashes[getSlotIndex(event.sequence())] = event.runId().hashCode();
    lastSequence = Math.max(lastSequence, event.sequence());
  }

  private void rememberFencedAttempt(AttemptEvent event, LogTime time) {
    fencingEventsByToken.put(event.fenceToken(), event);
    records.put(GateKeys.FENCED_ATTEMPTS.add(event.sequence()), event);
    while (fencingEventsByToken.size() > time.policy().gate().retainedFencedAttemptCount()) {
      records.delete(
          GateKeys.FENCED_ATTEMPTS.add(
              requireNonNull(fencingEventsByToken.pollFirstEntry()).getValue().sequence()));
    }
  }

  private static int getSlotIndex(long sequence) {
    return (int) (sequence % CAPACITY);
  }
}
