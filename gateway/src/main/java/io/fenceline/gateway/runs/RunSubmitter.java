package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.RetryAfterException;
import io.fenceline.core.Times;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.Principal;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits planned runs against capacity and quotas, and submits each at most once. Thread-safe. */
final class RunSubmitter {
  /** The queue can shrink faster than estimated, such as when workers are added. */
  private static final long MAX_DELAY_SECONDS = 15;

  /** The scheduler computes its load no more often, so the submissions of this time share it. */
  private static final long LOAD_READ_INTERVAL_NANOS = 25 * Times.MILLISECOND;

  private final GateClient gate;
  private final OutputAdmission output;
  private final RunQuotas quotas;
  private @Nullable Future<ClusterLoad> lastLoadRead;
  private long lastLoadReadNanos;

  RunSubmitter(ClusterClients cluster, OutputAdmission output) {
    this.output = output;
    gate = cluster.gate();
    quotas = new RunQuotas(cluster, output);
  }

  /** What the admission of one request needs. It is read while the request is planned. */
  record AdmissionState(
      Principal user, Future<ClusterLoad> load, Supplier<RunQuotas.Usage> usage) {}

  AdmissionState startAdmission(Principal user) {
    Future<ClusterLoad> load = getOrStartLoadRead();
    Supplier<RunQuotas.Usage> usageReader = () -> quotas.readUsage(user.name());
    if (user.quota().maxActiveRuns() == null) {
      return new AdmissionState(user, load, usageReader);
    }
    Future<RunQuotas.Usage> usage = Futures.startAsync(usageReader);
    return new AdmissionState(user, load, () -> Futures.await(usage));
  }

  private synchronized Future<ClusterLoad> getOrStartLoadRead() {
    long nowNanos = System.nanoTime();
    if (lastLoadRead == null || nowNanos - lastLoadReadNanos > LOAD_READ_INTERVAL_NANOS) {
      lastLoadRead = Futures.startAsync(gate::getClusterLoad);
      lastLoadReadNanos = nowNanos;
    }
    return lastLoadRead;
  }

  /** Calls {@code submitter}, unless the runs fit no worker or exceed the user's quota. */
  <R> R admitRuns(AdmissionState state, List<RunSpec> specs, Supplier<R> submitter) {
    Principal user = state.user();
    ClusterLoad load = Futures.await(state.load());
    long memoryBytes =
        specs.stream().mapToLong(spec -> spec.flow().cost().memoryBytes()).max().orElse(0);
    if (load.workerCount() > 0 && memoryBytes > load.maxWorkerMemoryBytes()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The flow needs an estimated %d MiB of memory, but the largest worker offers %d MiB. Shorten its lookback, use longer bars or narrow its keys"
              .formatted(memoryBytes >> 20, load.maxWorkerMemoryBytes() >> 20));
    }
    if (!specs.getFirst().isStream()) {
      checkQueueTime(user, load.queueSecondsByOwner().getOrDefault(user.name(), 0L));
    }
    output.checkOutput(user.name(), user.quota(), specs);
    return quotas.submitWithinQuota(user.name(), user.quota(), specs, state.usage(), submitter);
  }

  /**
   * Submits a run. A repeat returns the first run, even if its defaults now resolve differently.
   */
  RunStatus submitRun(RunSpec spec, long requestTime) {
    try {
      return gate.submitRun(spec, requestTime);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.ALREADY_EXISTS) {
        throw e;
      }
      RunStatus existing = gate.getRun(spec.runId());
      checkRepeat(
          existing,
          RunMetadata.decode(spec.metadata()).requestHash(),
          RunLinks.decode(spec.metadata()).previewWindows() != null);
      return existing;
    }
  }

  private static void checkQueueTime(Principal user, long queueSeconds) {
    Integer maxSeconds = user.quota().maxQueueSeconds();
    if (maxSeconds != null && queueSeconds > maxSeconds) {
      // The random part keeps a user's refused requests from returning all at once.
      long delaySeconds = Math.min(queueSeconds - maxSeconds, MAX_DELAY_SECONDS);
      throw new RetryAfterException(
          "The waiting runs of user %s need about %d s, which exceeds max_queue_seconds=%d"
              .formatted(user.name(), queueSeconds, maxSeconds),
          Duration.ofSeconds(delaySeconds + ThreadLocalRandom.current().nextLong(delaySeconds)));
    }
  }

  /** Refuses a request that has the idempotency key of {@code existing}, but other options. */
  static void checkRepeat(RunStatus existing, ContentHash requestHash, boolean isPreview) {
    if (!RunMetadata.decode(existing.metadata()).requestHash().equals(requestHash)
        || isPreview != (Previews.findPreviewWindows(existing) != null)) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "The idempotency key was already used for run %s, with other options; use a new key"
              .formatted(existing.runId()));
    }
  }
}
