package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateQuery.OwnerRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the quotas need of one user's running runs. A run's metadata never changes, so it is
 * fetched and decoded once, and its summary is kept while the run is listed. Not thread-safe.
 */
final class ActiveRunReader {
  /**
   * A running run, without its metadata.
   *
   * @param readerRunId the run whose end makes {@link RunSupervisor} cancel this one, if any
   */
  record ActiveRun(
      RunId runId,
      boolean isLive,
      boolean isPreview,
      RunOutput output,
      @Nullable RunId readerRunId) {
    static ActiveRun of(RunStatus run) {
      RunLinks links = RunLinks.of(run);
      RunLinks.Origin origin = links.origin();
      boolean isLive = run.mode() == RunMode.LIVE;
      return new ActiveRun(
          run.runId(),
          isLive,
          links.previewWindows() != null,
          RunOutput.of(run),
          origin == null || isLive || ResultRestorer.isRestoration(run) ? null : origin.runId());
    }

    ActiveRun withWindows(WindowRange windows) {
      return new ActiveRun(runId, isLive, isPreview, output.withWindows(windows), readerRunId);
    }
  }

  private final Function<Set<RunId>, List<OwnerRun>> listRuns;
  private Map<RunId, ActiveRun> knownRuns = Map.of();

  /** {@code listRuns} takes the ids of the runs whose status it can omit. */
  ActiveRunReader(Function<Set<RunId>, List<OwnerRun>> listRuns) {
    this.listRuns = listRuns;
  }

  /** Repeats the listing while it omits the status of an unknown run. */
  List<ActiveRun> readRuns() {
    boolean isComplete;
    do {
      isComplete = true;
      Map<RunId, ActiveRun> listedRuns = new HashMap<>();
      for (OwnerRun run : listRuns.apply(knownRuns.keySet())) {
        ActiveRun known = knownRuns.get(run.runId());
        if (known != null) {
          listedRuns.put(run.runId(), known.withWindows(run.windows()));
        } else if (run.status() != null) {
          listedRuns.put(run.runId(), ActiveRun.of(run.status()));
        } else {
          isComplete = false;
        }
      }
      knownRuns = listedRuns;
    } while (!isComplete);
    return List.copyOf(knownRuns.values());
  }
}
