package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.InputReads;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Repeats the check of a stream's default delay, for records that have arrived since its
 * submission. Thread-safe.
 */
final class StreamNotes {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  /** A run's status must not wait for a store that is down. */
  private static final int TIMEOUT_SECONDS = 1;

  private record StreamKey(RunId runId, long submitTime) {}

  private final AsyncLoadingCache<StreamKey, List<String>> notesByRun;

  StreamNotes(StoredFlows storedFlows, InputTimes inputTimes) {
    notesByRun =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .expireAfterWrite(CHECK_INTERVAL)
            .buildAsync(key -> {
              try {
                BoundFlow flow = storedFlows.bindCurrentInputs(key.runId().text());
                var checker = new DelayChecker(flow, new InputReads(flow), inputTimes);
                return checker
                    .describeMissingDelay()
                    .or(() -> checker.describeMissingDelay(key.submitTime()))
                    .stream()
                    .toList();
              } catch (FencelineException _) {
                return List.of();
              }
            });
  }

  /** Returns no note if the check fails or is unfinished. */
  List<String> listNotes(RunStatus run) {
    if (run.mode() != RunMode.LIVE || RunMetadata.decode(run.metadata()).delay() > 0) {
      return List.of();
    }
    var key = new StreamKey(run.runId(), run.submitTime());
    // Only the request that starts a check waits for it.
    int timeoutSeconds = notesByRun.getIfPresent(key) == null ? TIMEOUT_SECONDS : 0;
    return notesByRun
        .get(key)
        .exceptionally(_ -> List.of())
        .completeOnTimeout(List.of(), timeoutSeconds, TimeUnit.SECONDS)
        .join();
  }
}
