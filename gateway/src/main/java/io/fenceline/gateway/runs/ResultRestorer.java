package io.fenceline.gateway.runs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.cluster.gate.PublicationReader.RunWindows;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has evicted windows computed again, by a run that repeats the submission that published them. No
 * check of a submission applies to it, and its worker compares each window with the committed hash.
 * Its id follows from the eviction, so readers share it. Thread-safe.
 */
public final class ResultRestorer {
  /** Shorter than a client's read timeout, so that it gets the cause. The run continues. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(45);

  private static final String KEY_PREFIX = "restoration/";

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final int CONCURRENT_PART_COUNT = 32;

  /** What a restoration takes from its source run, apart from a snapshot that it only names. */
  private record Recipe(
      ContentHash definitionHash, RunMode mode, String owner, @Nullable Long retentionNanos) {}

  private final GateClient gate;
  private final PublicationReader reader;

  public ResultRestorer(ClusterClients cluster) {
    gate = cluster.gate();
    reader = new PublicationReader(gate, cluster.blobs());
  }

  /**
   * Replaces each evicted one of {@code publications}, when it is reached, by the restored ones.
   *
   * @param waitListener runs about every second while it waits, on the thread that reads the stream
   */
  public Stream<Publication> restorePublications(
      ContentHash flowId, Stream<Publication> publications, Runnable waitListener) {
    var lastCallNanos = new AtomicLong(System.nanoTime());
    Runnable pacedListener =
        () -> {
          if (System.nanoTime() - lastCallNanos.get() >= POLL_INTERVAL.toNanos() / 2) {
            waitListener.run();
            lastCallNanos.set(System.nanoTime());
          }
        };
    return publications.flatMap(publication -> {
      if (!publication.isEvicted()) {
        return Stream.of(publication);
      }
      restoreParts(flowId, publication, pacedListener);
      return restorePublications(
          flowId, gate.streamPublications(flowId, publication.windows()), waitListener);
    });
  }

  private void restoreParts(ContentHash flowId, Publication evicted, Runnable waitListener) {
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    splitByRun(flowId, evicted, waitListener).stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_PART_COUNT, this::startRestoration))
        .gather(Gatherers.windowFixed(CONCURRENT_PART_COUNT))
        .forEach(runs -> runs.forEach(run -> awaitRestoration(run, deadlineNanos, waitListener)));
  }

  /**
   * Splits an evicted publication so that the source run of each part computes its windows as the
   * runs that published them did. The runs of one flow can differ in their schemas, calendars,
   * owners and retentions. Equal reruns give one part.
   */
  List<Publication> splitByRun(ContentHash flowId, Publication evicted) {
    return splitByRun(flowId, evicted, () -> {});
  }

  private List<Publication> splitByRun(
      ContentHash flowId, Publication evicted, Runnable waitListener) {
    long time = requireNonNull(evicted.eviction()).time();
    List<RunWindows> sources = reader.splitByRun(flowId, evicted);
    Iterator<Recipe> recipes =
        sources.stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_PART_COUNT, this::readRecipe))
            .iterator();
    List<Publication> parts = new ArrayList<>();
    Recipe lastRecipe = null;
    for (RunWindows source : sources) {
      Recipe recipe = recipes.next();
      WindowRange windows =
          recipe.equals(lastRecipe)
              ? parts.removeLast().windows().span(source.windows())
              : source.windows();
      parts.add(Publication.ofEvicted(windows, evicted.blob(), source.runId(), time));
      lastRecipe = recipe;
      waitListener.run();
    }
    return parts;
  }

  private Recipe readRecipe(RunWindows source) {
    RunSpec run = gate.getRunSpec(source.runId());
    return new Recipe(
        ContentHash.of(run.flow().definition()), run.mode(), run.owner(), run.retentionNanos());
  }

  /**
   * Starts the restoration that readers share, or retries it if it has failed.
   *
   * @param evicted a part from {@link #splitByRun}
   */
  RunStatus startRestoration(Publication evicted) {
    RunStatus run = submitRestoration(evicted, "", null);
    return run.state() == RunState.FAILED || run.state() == RunState.CANCELLED
        ? gate.retryRun(run.runId())
        : run;
  }

  static boolean isRestoration(RunStatus run) {
    RunLinks.Origin origin = RunLinks.of(run).origin();
    return origin != null && origin.key().startsWith(KEY_PREFIX);
  }

  /**
   * Starts the restoration of a part, unless the one with {@code keySuffix} exists.
   *
   * @param restoringUser is charged for the rows. Null for the owner of the source run
   */
  RunStatus submitRestoration(
      Publication evicted, String keySuffix, @Nullable String restoringUser) {
    Publication.Eviction eviction = requireNonNull(evicted.eviction());
    RunSpec source = gate.getRunSpec(eviction.sourceRunId());
    String key =
        KEY_PREFIX + eviction.time() + "/" + evicted.windows() + "/" + source.runId() + keySuffix;
    var links = new RunLinks(List.of(), false, new RunLinks.Origin(source.runId(), key), null);
    String owner = requireNonNullElse(restoringUser, source.owner());
    return gate.submitRun(
        new RunSpec(
            gate.createRunId(source.flow().flowId(), owner, key),
            owner,
            source.flow(),
            source.snapshotId(),
            source.mode(),
            evicted.windows(),
            false,
            0,
            VersionedRecords.encode(RunMetadata.decode(source.metadata()).withLinks(links)),
            null,
            null,
            null,
            // The windows stay visible after a revert of their inputs.
            FlowDefinition.decode(source.flow().definition()).listSourceDatasets().stream()
                .map(SourceDataset::datasetId)
                .toList(),
            source.retentionNanos(),
            false));
  }

  private void awaitRestoration(RunStatus started, long deadlineNanos, Runnable waitListener) {
    RunStatus run = started;
    while (run.state() == RunState.RUNNING && deadlineNanos - System.nanoTime() > 0) {
      run = gate.awaitRun(run.runId(), POLL_INTERVAL);
      waitListener.run();
    }
    RunFailure failure = run.failure();
    if (failure != null) {
      throw new FencelineException(
          ErrorCode.RUN_FAILED,
          "The windows have expired, and run %s failed to recompute them with %s: %s"
              .formatted(run.runId(), failure.errorCode(), failure.message()));
    }
    if (run.state() != RunState.SUCCEEDED) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The windows have expired, and run %s has not yet recomputed them. Read them again after 'fenceline runs wait'"
              .formatted(run.runId()));
    }
  }
}
