package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.http.Principal;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Admits planned runs against capacity and quotas, and submits each at most once. Thread-safe. */
final class RunSubmitter {
  private final GateClient gate;
  private final OutputAdmission output;

  RunSubmitter(GateClient gate, OutputAdmission output) {
    this.output = output;
    this.gate = gate;
  }

  /**
   * Refuses runs that fit no worker or exceed the user's quota. Gateways do not coordinate, so
   * simultaneous requests can exceed a quota together.
   */
  void checkAdmission(Principal user, List<RunSpec> specs, ClusterLoad load) {
    long memoryBytes =
        specs.stream().mapToLong(spec -> spec.flow().cost().memoryBytes()).max().orElse(0);
    if (load.workerCount() > 0 && memoryBytes > load.maxWorkerMemoryBytes()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The flow needs an estimated %d MiB of memory, but the largest worker offers %d MiB. Shorten its lookback, use longer bars or narrow its keys"
              .formatted(memoryBytes >> 20, load.maxWorkerMemoryBytes() >> 20));
    }
    output.checkOutput(user.name(), user.quota(), specs);
    long activeRunCount = load.activeRunCountByOwner().getOrDefault(user.name(), 0);
    Integer maxActiveRuns = user.quota().maxActiveRuns();
    // The scheduler's count is cheap but can lag, so a refusal rests on the shards' exact one.
    if (maxActiveRuns != null && activeRunCount + specs.size() > maxActiveRuns / 2) {
      checkQuota(user, "max_active_runs", maxActiveRuns, specs, _ -> true);
    }
    Integer maxLiveStreams = user.quota().maxLiveStreams();
    if (maxLiveStreams != null && specs.getFirst().mode() == RunMode.LIVE) {
      checkQuota(
          user, "max_live_streams", maxLiveStreams, specs, run -> run.mode() == RunMode.LIVE);
    }
  }

  /**
   * Submits a run. A repeat returns the first run, even if its defaults now resolve differently.
   */
  RunStatus submitRun(RunSpec spec) {
    try {
      return gate.submitRun(spec);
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

  /** Counts distinct ids, so that the repeat of an admitted request is admitted again. */
  private void checkQuota(
      Principal user,
      String quotaName,
      int limit,
      List<RunSpec> specs,
      Predicate<RunStatus> isCounted) {
    Set<RunId> runIds =
        specs.stream().map(RunSpec::runId).collect(Collectors.toCollection(HashSet::new));
    gate.listRunningRuns(user.name()).stream()
        .filter(isCounted)
        .forEach(run -> runIds.add(run.runId()));
    if (runIds.size() > limit) {
      throw new FencelineException(
          ErrorCode.QUOTA_EXCEEDED,
          "User %s would have %d runs that count toward %s=%d. Wait for some to end, or cancel them"
              .formatted(user.name(), runIds.size(), quotaName, limit));
    }
  }
}
