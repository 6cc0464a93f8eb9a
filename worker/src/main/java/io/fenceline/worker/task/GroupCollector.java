package io.fenceline.worker.task;

import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.session.TaskAttempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the attempts that share a slot, whose leases arrive from different shards. An attempt
 * that is late runs separately. Thread-safe.
 */
public final class GroupCollector {
  private static final long TIMEOUT_MILLIS = 200;

  private record GroupKey(@Nullable RunGroup group, long endWindow) {}

  private final Consumer<List<TaskAttempt>> executor;
  private final Map<GroupKey, List<TaskAttempt>> pendingGroups = new HashMap<>();

  /** {@code executor} must not block. */
  public GroupCollector(Consumer<List<TaskAttempt>> executor) {
    this.executor = executor;
  }

  public synchronized void addAttempt(TaskAttempt attempt) {
    Assignment assignment = attempt.getAssignment();
    if (assignment.slotTaskCount() == 1) {
      executor.accept(List.of(attempt));
      return;
    }
    var key = new GroupKey(assignment.run().group(), assignment.windows().end());
    List<TaskAttempt> attempts = pendingGroups.computeIfAbsent(key, _ -> new ArrayList<>());
    attempts.add(attempt);
    if (attempts.size() >= assignment.slotTaskCount()) {
      startGroup(key);
    } else if (attempts.size() == 1) {
      CompletableFuture.delayedExecutor(
              TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(() -> startGroup(key));
    }
  }

  private synchronized void startGroup(GroupKey key) {
    Optional.ofNullable(pendingGroups.remove(key)).ifPresent(executor);
  }
}
