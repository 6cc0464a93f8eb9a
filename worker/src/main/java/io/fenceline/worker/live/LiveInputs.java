package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.Manifest;
import io.fenceline.rpc.catalog.Snapshot;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.worker.input.InputServices;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Gives each live stream a folder, shared with the streams that have its datasets, its bar duration
 * and a similar lookback. So a long lookback neither delays short ones nor fails them by its size.
 * A folder lives a little longer than its last stream. Thread-safe.
 */
public final class LiveInputs {
  private static final long SHORT_RETENTION = 4 * Times.MINUTE;
  private static final int RETENTION_CLASS_FACTOR = 8;
  private static final int MAX_JOIN_LAG_BARS = 32;

  /** A worker that loses its streams during a pause gets their standbys soon after it. */
  private static final Executor AFTER_LINGER_TIME =
      CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Thread::startVirtualThread);

  private record FolderKey(Map<ContentHash, Integer> retentionClasses, long barDuration) {}

  /** A stream's share of a folder. */
  public record Membership(CompletableFuture<Subscription> subscription, Runnable release)
      implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  private final InputServices inputs;
  private final ViewMemory memory;
  private final Map<FolderKey, SharedFolder> folders = new HashMap<>();
  private final Map<SharedFolder, Integer> memberCounts = new HashMap<>();

  public LiveInputs(InputServices inputs, ViewMemory memory) {
    this.inputs = inputs;
    this.memory = memory;
  }

  public static long findFrontier(Collection<Manifest> manifests) {
    return manifests.stream()
        .mapToLong(manifest -> manifest.dataset().frontier())
        .min()
        .orElseThrow();
  }

  /** Returns the provenance of windows that are computed from {@code manifests}. */
  public static InputState describeInputs(Collection<Manifest> manifests) {
    List<DatasetInfo> datasets =
        manifests.stream()
            .map(Manifest::dataset)
            .sorted(Comparator.comparing(DatasetInfo::name))
            .toList();
    return new InputState(
        Snapshot.computeId(datasets),
        manifests.stream().flatMap(manifest -> manifest.silentProducerIds().stream()).toList());
  }

  /** Tells whether a stream must catch up from bar blocks before it joins a folder. */
  public static boolean isFarBehind(Plan plan, long nextWindow, long lastSealedWindow) {
    Schedule schedule = plan.getSchedule();
    return lastSealedWindow > nextWindow
        && schedule.getLastBarOfWindow(lastSealedWindow) - schedule.getLastBarOfWindow(nextWindow)
            > Math.max(MAX_JOIN_LAG_BARS, plan.getLookbackBars());
  }

  /** Tells whether a folder is close to {@code firstWindow}, and holds its whole lookback. */
  public synchronized CompletableFuture<Boolean> canJoinFromMemory(Plan plan, long firstWindow) {
    SharedFolder folder = folders.get(createKey(plan, firstWindow));
    return folder == null
        ? CompletableFuture.completedFuture(false)
        : folder.canJoinFromMemory(plan, firstWindow);
  }

  /** Subscribes {@code plan}. A new folder, if one is needed, starts at the current frontier. */
  public synchronized Membership joinFolder(Plan plan, long firstWindow) {
    FolderKey key = createKey(plan, firstWindow);
    SharedFolder folder =
        folders.compute(
            key,
            (_, current) ->
                current == null || current.isClosed()
                    ? SharedFolder.start(inputs, memory, inputs.manifests().reloadManifests(plan))
                    : current);
    memberCounts.merge(folder, 1, Integer::sum);
    CompletableFuture<Subscription> subscription = folder.subscribe(plan, firstWindow);
    Runnable release =
        () -> {
          subscription.thenAccept(folder::unsubscribe);
          leaveFolder(key, folder);
        };
    return new Membership(subscription, () -> scheduleRelease(folder, release));
  }

  private synchronized void scheduleRelease(SharedFolder folder, Runnable release) {
    if (memberCounts.getOrDefault(folder, 0) == 1) {
      AFTER_LINGER_TIME.execute(release);
    } else {
      release.run();
    }
  }

  private static FolderKey createKey(Plan plan, long window) {
    return new FolderKey(classifyRetention(plan, window), plan.getSchedule().getBarDuration());
  }

  /** Classifies how long each input's records are kept: up to 4 minutes, up to 32, and so on. */
  private static Map<ContentHash, Integer> classifyRetention(Plan plan, long window) {
    Map<ContentHash, Integer> classes = new HashMap<>();
    for (Input input : plan.getInputs()) {
      double retention =
          (double) plan.getSchedule().getWindowEnd(window)
              - plan.getEarliestEventTime(input, window);
      double factor = Math.max(1, retention / SHORT_RETENTION);
      classes.put(
          input.datasetId(), (int) Math.ceil(Math.log(factor) / Math.log(RETENTION_CLASS_FACTOR)));
    }
    return classes;
  }

  private synchronized void leaveFolder(FolderKey key, SharedFolder folder) {
    memberCounts.merge(folder, -1, Integer::sum);
    if (memberCounts.remove(folder, 0)) {
      folders.remove(key, folder);
      folder.submitFailure(new FencelineException(ErrorCode.CANCELLED, "The folder has no stream"));
    }
  }
}
