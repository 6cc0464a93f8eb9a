package io.fenceline.worker.live;

import static java.util.stream.Collectors.toSet;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives each live stream a folder, shared with the streams that have its datasets and bar duration.
 * Other streams cannot delay it. A folder lives as long as it has a stream. Thread-safe.
 */
public final class LiveInputs {
  private record FolderKey(Set<ContentHash> datasetIds, long barDuration) {}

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

  /** Subscribes {@code plan}. A new folder, if one is needed, starts from {@code manifests}. */
  public synchronized Membership joinFolder(Plan plan, List<Manifest> manifests) {
    var key =
        new FolderKey(
            plan.getInputs().stream().map(Input::datasetId).collect(toSet()),
            plan.getSchedule().getBarDuration());
    SharedFolder folder =
        folders.compute(
            key,
            (_, current) ->
                current == null || current.isClosed()
                    ? SharedFolder.start(inputs, memory, manifests)
                    : current);
    memberCounts.merge(folder, 1, Integer::sum);
    CompletableFuture<Subscription> subscription = folder.subscribe(plan);
    return new Membership(
        subscription,
        () -> {
          subscription.thenAccept(folder::unsubscribe);
          leaveFolder(key, folder);
        });
  }

  private synchronized void leaveFolder(FolderKey key, SharedFolder folder) {
    memberCounts.merge(folder, -1, Integer::sum);
    if (memberCounts.remove(folder, 0)) {
      folders.remove(key, folder);
      folder.submitFailure(new FencelineException(ErrorCode.CANCELLED, "The folder has no stream"));
    }
  }
}
