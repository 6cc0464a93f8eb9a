package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.raft.state.RecordStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The unfinished tasks of a shard, all of which are on the heap. A leased task changes with each
 * commit, so only {@link #flushState} stores it.
 */
final class TaskTable {
  private final RecordStore records;
  private final Map<RunId, NavigableMap<Long, Task>> tasksByRun = new HashMap<>();
  private final Map<Long, Task> tasksByToken = new HashMap<>();
  private final NavigableSet<Task> recoveringTasks =
      new TreeSet<>(
          Comparator.<Task>comparingLong(task -> requireNonNull(task.recovery()).startNanos())
              .thenComparingLong(Task::taskId));
  private final NavigableSet<Task> recoveringTasksByWallTime =
      new TreeSet<>(
          Comparator.<Task>comparingLong(task -> requireNonNull(task.recovery()).startWallNanos())
              .thenComparingLong(Task::taskId));
  private long nextTaskId;

  TaskTable(RecordStore records) {
    this.records = records;
    nextTaskId = records.find(GateKeys.NEXT_TASK_ID, Long.class).orElse(1L);
    records.listPrefix(GateKeys.TASKS, Task.class).forEach(this::indexTask);
  }

  /** Returns a task with a new id, which {@link #putTask} must add. */
  Task createTask(RunId runId, TaskKind kind, WindowRange windows) {
    return new Task(nextTaskId++, runId, kind, windows, null, null);
  }

  Optional<Task> findTask(RunId runId, long taskId) {
    return Optional.ofNullable(tasksByRun.get(runId)).map(tasks -> tasks.get(taskId));
  }

  Optional<Task> findLeasedTask(long fenceToken) {
    return Optional.ofNullable(tasksByToken.get(fenceToken));
  }

  /** Returns the task whose recovery started first. */
  Optional<Task> findOldestRecoveringTask() {
    return recoveringTasks.isEmpty() ? Optional.empty() : Optional.of(recoveringTasks.first());
  }

  /** The same by the wall clock, which also runs while the shard has no leader. */
  Optional<Task> findOldestRecoveringTaskByWallTime() {
    return recoveringTasksByWallTime.isEmpty()
        ? Optional.empty()
        : Optional.of(recoveringTasksByWallTime.first());
  }

  /** Returns a copy of a run's tasks, in order of creation. */
  List<Task> listTasks(RunId runId) {
    NavigableMap<Long, Task> tasks = tasksByRun.get(runId);
    return tasks == null ? List.of() : List.copyOf(tasks.values());
  }

  /** Returns the other copies of a hedged task. Only they end at the same window in one run. */
  List<Task> listCopies(Task task) {
    return task.kind() != TaskKind.RANGE
        ? List.of()
        : listTasks(task.runId()).stream()
            .filter(other ->
                other.taskId() != task.taskId() && other.windows().end() == task.windows().end())
            .toList();
  }

  void putTask(Task task) {
    indexTask(task);
    if (task.attempt() == null) {
      saveTask(task);
    }
  }

  void deleteTask(Task task) {
    NavigableMap<Long, Task> tasks = requireNonNull(tasksByRun.get(task.runId()));
    unindexTask(requireNonNull(tasks.remove(task.taskId())));
    if (tasks.isEmpty()) {
      tasksByRun.remove(task.runId());
    }
    records.delete(GateKeys.TASKS.add(task.taskId()));
  }

  void flushState() {
    records.put(GateKeys.NEXT_TASK_ID, nextTaskId);
    tasksByToken.values().forEach(this::saveTask);
  }

  private void saveTask(Task task) {
    records.put(GateKeys.TASKS.add(task.taskId()), task);
  }

  private void indexTask(Task task) {
    Task previous =
        tasksByRun.computeIfAbsent(task.runId(), _ -> new TreeMap<>()).put(task.taskId(), task);
    if (previous != null) {
      unindexTask(previous);
    }
    if (task.attempt() != null) {
      tasksByToken.put(task.attempt().lease().fenceToken(), task);
    }
    if (task.hasDeadline()) {
      recoveringTasks.add(task);
      recoveringTasksByWallTime.add(task);
    }
  }

  private void unindexTask(Task task) {
    if (task.attempt() != null) {
      tasksByToken.remove(task.attempt().lease().fenceToken());
    }
    if (task.hasDeadline()) {
      recoveringTasks.remove(task);
      recoveringTasksByWallTime.remove(task);
    }
  }
}
