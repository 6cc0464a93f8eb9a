package io.fenceline.plugin;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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

  double[] executeBatch(PluginJar jar, CallBatch batch) {
    PluginProcess process = takeIdleProcess(jar);
    boolean succeeded = false;
    try (var _ = Trace.enterPhase(Phase.PLUGIN)) {
      process = process != null ? process : new PluginProcess(jar);
      double[] results = process.executeBatch(batch);
      succeeded = true;
      addIdleProcess(process);
      return results;
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The process of operator %s is unavailable: %s".formatted(batch.className(), e),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new FencelineException(
          ErrorCode.CANCELLED, "Interrupted in operator " + batch.className(), e);
    } finally {
      if (process != null && !succeeded) {
        process.close();
      }
    }
  }

  private synchronized @Nullable PluginProcess takeIdleProcess(PluginJar jar) {
    IdleProcess idle =
        idleProcesses.stream().filter(each -> each.process().canRun(jar)).findFirst().orElse(null);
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
