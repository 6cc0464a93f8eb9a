package io.fenceline.plugin;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lends each calling thread a process of its own, so that one run's operator cannot delay or fail
 * another's. A few idle processes are kept for reuse. Thread-safe.
 */
final class PluginProcessPool {
  /** Processes hold no state between calls, so all plans in a JVM share them. */
  static final PluginProcessPool SHARED = new PluginProcessPool();

  private static final int MAX_IDLE_COUNT = 8;
  private static final long IDLE_TIMEOUT_SECONDS = 120;

  /** {@code timeout} fails when the process has been idle for too long. */
  private record IdleProcess(PluginProcess process, CompletableFuture<Boolean> timeout) {}

  private final Deque<IdleProcess> idleProcesses = new ArrayDeque<>();

  private PluginProcessPool() {}

  <R> R executeBatch(PluginCode code, PluginCall<R> batch) {
    return executeInDistinctProcesses(code, batch, 1).getFirst();
  }

  /** Returns the result of {@code batch} in each of {@code processCount} processes. */
  <R> List<R> executeInDistinctProcesses(PluginCode code, PluginCall<R> batch, int processCount) {
    List<PluginProcess> processes = new ArrayList<>();
    List<R> results = new ArrayList<>();
    try (var _ = Trace.enterPhase(Phase.PLUGIN)) {
      while (results.size() < processCount) {
        PluginProcess idle = takeIdleProcess(code);
        processes.add(idle != null ? idle : new PluginProcess(code, code.startProcess()));
        results.add(processes.getLast().executeBatch(batch));
      }
      return results;
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The process of operator %s is unavailable: %s".formatted(batch.getOperatorName(), e),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new FencelineException(
          ErrorCode.CANCELLED, "Interrupted in operator " + batch.getOperatorName(), e);
    } finally {
      processes.subList(0, results.size()).forEach(this::addIdleProcess);
      processes.subList(results.size(), processes.size()).forEach(PluginProcess::close);
    }
  }

  private synchronized @Nullable PluginProcess takeIdleProcess(PluginCode code) {
    IdleProcess idle =
        idleProcesses.stream().filter(each -> each.process().canRun(code)).findFirst().orElse(null);
    if (idle == null) {
      return null;
    }
    idleProcesses.remove(idle);
    idle.timeout().complete(true);
    return idle.process();
  }

  private synchronized void addIdleProcess(PluginProcess process) {
    var idle = new IdleProcess(process, new CompletableFuture<>());
    idleProcesses.addFirst(idle);
    idle.timeout()
        .orTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> closeIfIdle(idle));
    if (idleProcesses.size() > MAX_IDLE_COUNT) {
      closeIfIdle(idleProcesses.getLast());
    }
  }

  private synchronized void closeIfIdle(IdleProcess idle) {
    if (idleProcesses.remove(idle)) {
      idle.process().close();
    }
  }
}
