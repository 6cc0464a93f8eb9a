package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkEvent.PendingChanged;
import io.fenceline.coordinator.gate.WorkEvent.RunEnded;
import io.fenceline.coordinator.gate.WorkEvent.RunStarted;
import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The work events that a shard's leader has not yet delivered to the scheduler. It is soft state: a
 * cursor that it cannot serve gets a snapshot. Confined to the shard's group lock.
 */
final class WorkJournal {
  private static final int MAX_EVENT_COUNT = 20_000;

  private final GateState state;
  private final long journalId;
  private final List<WorkEvent> events = new ArrayList<>();

  private final Map<RunId, List<WindowRange>> reportedPendingWindows = new HashMap<>();

  /** The events that have announced the runs whose submissions are being logged. */
  private final Map<RunId, List<WorkEvent>> announcements = new LinkedHashMap<>();

  private long firstSequence;

  WorkJournal(GateState state, long journalId) {
    this.state = state;
    this.journalId = journalId;
  }

  void appendEvent(WorkEvent event) {
    if (events.size() == MAX_EVENT_COUNT) {
      discardEvents(MAX_EVENT_COUNT);
    }
    events.add(event);
    if (event instanceof RunEnded(RunId runId)) {
      reportedPendingWindows.remove(runId);
    } else if (event instanceof RunStarted(RunSpec spec)) {
      announcements.remove(spec.runId());
    }
  }

  /**
   * Reports a batch run whose submission has been proposed, so that its first grants are logged
   * beside it instead of after it. Returns false if its pending windows are not known yet.
   */
  boolean announceRun(RunSpec spec) {
    RunId runId = spec.runId();
    ContentHash flowId = spec.flow().flowId();
    if (spec.mode() != RunMode.BATCH
        || spec.supervision() != null
        || !WindowRange.ALL.contains(spec.windows())
        || announcements.containsKey(runId)
        || state.runs.findFlow(flowId).isPresent()
        || state.runs.findRun(runId).isPresent()) {
      return false;
    }
    List<WindowRange> pendingWindows =
        spec.reusesPublications()
            ? state.publications.loadFlow(flowId).publishedWindows().listGaps(spec.windows())
            : List.of(spec.windows());
    List<WorkEvent> announcement =
        List.of(new RunStarted(spec), new PendingChanged(runId, pendingWindows));
    announcement.forEach(this::appendEvent);
    announcements.put(runId, announcement);
    return true;
  }

  /** Withdraws an announced run, unless it has started since. */
  void settleAnnouncement(RunId runId) {
    if (announcements.remove(runId) != null) {
      appendEvent(new RunEnded(runId));
    }
  }

  /** Appends the changes of the flow's pending windows. */
  void appendPendingWindows(ActiveFlow flow) {
    for (PendingChanged pending : flow.listPendingWindows(state.tasks)) {
      if (!pending
          .pendingWindows()
          .equals(reportedPendingWindows.put(pending.runId(), pending.pendingWindows()))) {
        appendEvent(pending);
      }
    }
  }

  boolean hasEventsAfter(WorkCursor cursor) {
    return !cursor.equals(getEndCursor());
  }

  /** Discards the events up to {@code cursor}, which the scheduler has applied. */
  void acknowledgeEvents(WorkCursor cursor) {
    if (canServe(cursor)) {
      discardEvents((int) (cursor.sequence() - firstSequence));
    }
  }

  WorkUpdate readUpdate(WorkCursor cursor) {
    return canServe(cursor) ? readUnacknowledgedEvents() : createSnapshot();
  }

  WorkUpdate readUnacknowledgedEvents() {
    return new WorkUpdate(false, List.copyOf(events), getEndCursor());
  }

  private boolean canServe(WorkCursor cursor) {
    return cursor.journalId() == journalId
        && cursor.sequence() >= firstSequence
        && cursor.sequence() <= getEndCursor().sequence();
  }

  private WorkCursor getEndCursor() {
    return new WorkCursor(journalId, firstSequence + events.size());
  }

  private void discardEvents(int eventCount) {
    events.subList(0, eventCount).clear();
    firstSequence += eventCount;
  }

  private WorkUpdate createSnapshot() {
    List<WorkEvent> snapshot = new ArrayList<>();
    Map<ContentHash, ActiveFlow> flows = new LinkedHashMap<>();
    for (Run run : state.runs.listRunningRuns()) {
      if (run.isBlocked()) {
        continue;
      }
      snapshot.add(new RunStarted(run.spec));
      state.tasks.listTasks(run.spec.runId()).forEach(task -> snapshot.add(new TaskChanged(task)));
      flows.put(run.getFlowId(), state.runs.getFlow(run));
    }
    flows.values().forEach(flow -> snapshot.addAll(flow.listPendingWindows(state.tasks)));
    announcements.values().forEach(snapshot::addAll);
    return new WorkUpdate(true, snapshot, getEndCursor());
  }
}
