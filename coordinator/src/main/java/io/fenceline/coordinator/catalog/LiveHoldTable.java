package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.FeatureLevel;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets the frontier of an imported dataset follow the clock while streams read it.
 *
 * <p>Invariant: a dataset that is live for good has no entry. Confined to its state machine.
 */
final class LiveHoldTable {
  private final RecordStore records;
  private final DatasetTable datasets;

  LiveHoldTable(RecordStore records, DatasetTable datasets) {
    this.records = records;
    this.datasets = datasets;
  }

  List<LiveHold> listHolds() {
    return records.listPrefix(CatalogKeys.LIVE_HOLDS, LiveHold.class);
  }

  boolean isHeld(String name) {
    return findHold(name).map(LiveHold::holdTime).isPresent();
  }

  Ack holdDatasets(List<DatasetAccess> accesses, Author author) {
    for (DatasetAccess access : accesses) {
      if (!author.isAdmin() && !access.canWrite(author.user()) && !canReaderHold(access.name())) {
        throw new FencelineException(
            ErrorCode.PERMISSION_DENIED,
            "The stream would move the frontier of the imported dataset '%1$s' to the present, and user %2$s may not change that dataset. Its owner %3$s can allow the stream with `dataset open %1$s`, with `dataset grant %1$s %2$s`, or by first running a live flow over it"
                .formatted(access.name(), author.user(), access.owner()));
      }
    }
    for (DatasetAccess access : accesses) {
      records.put(
          CatalogKeys.HELD_GENERATIONS.add(access.name()),
          datasets.getDataset(access.name()).datasetId());
      holdDataset(access.name());
    }
    return Ack.INSTANCE;
  }

  /** A hold of a release before 0.5.0 recorded no generation, and counts for the current one. */
  private boolean canReaderHold(String name) {
    Dataset dataset = datasets.getDataset(name);
    return findHold(name).isEmpty()
        ? dataset.isLive()
        : records
            .find(CatalogKeys.HELD_GENERATIONS.add(name), ContentHash.class)
            .map(dataset.datasetId()::equals)
            .orElse(true);
  }

  Ack holdDataset(String name) {
    Dataset dataset = datasets.getDataset(name);
    long now = datasets.getTime();
    Optional<LiveHold> previous = findHold(name);
    if (dataset.isLive() && previous.isEmpty()) {
      return Ack.INSTANCE;
    }
    long historyFrontier =
        previous
            .filter(hold -> hold.explainsFrontier(dataset.sealedFrontier()))
            .map(LiveHold::historyFrontier)
            .orElse(
                Math.clamp(
                    dataset.content().statistics().maxKnownTime(), dataset.sealedFrontier(), now));
    putHold(name, historyFrontier);
    datasets.saveDataset(dataset.withFrontier(now, true));
    return Ack.INSTANCE;
  }

  Ack releaseDataset(String name, long holdTime) {
    long now = datasets.getTime();
    findHold(name)
        .filter(hold -> Objects.equals(hold.holdTime(), holdTime))
        .ifPresent(hold -> {
          records.put(createKey(name), new LiveHold(name, hold.historyFrontier(), null, now));
          datasets.saveDataset(datasets.getDataset(name).withFrontier(now, false));
        });
    return Ack.INSTANCE;
  }

  /** A revert restores whether the dataset was live, which it can have been only by a hold. */
  Snapshot followRevert(String name, Snapshot result) {
    if (!datasets.getDataset(name).isLive()) {
      return forgetHold(name, result);
    }
    findHold(name).ifPresent(hold -> putHold(name, hold.historyFrontier()));
    return result;
  }

  /** Sets the hold that {@link #followRevert} continues, and forgets any ended hold. */
  void restoreHold(String name, @Nullable LiveHold hold) {
    records.delete(CatalogKeys.ENDED_HOLDS.add(name));
    records.delete(createKey(name));
    if (hold != null) {
      putHold(name, hold.historyFrontier());
    }
  }

  Optional<LiveHold> findEndedHold(String name) {
    return records.find(CatalogKeys.ENDED_HOLDS.add(name), LiveHold.class);
  }

  /** Passes on the {@code result} of a command that has made a dataset live for good. */
  <R> R endHold(String name, LogTime time, R result) {
    if (time.policy().isAtLeast(FeatureLevel.RELEASE_0_5)) {
      findHold(name)
          .ifPresent(hold ->
              records.put(
                  CatalogKeys.ENDED_HOLDS.add(name),
                  new LiveHold(name, hold.historyFrontier(), null, datasets.getTime())));
    }
    return forgetHold(name, result);
  }

  private <R> R forgetHold(String name, R result) {
    if (findHold(name).isPresent()) {
      records.delete(createKey(name));
    }
    return result;
  }

  private void putHold(String name, long historyFrontier) {
    long now = datasets.getTime();
    records.put(createKey(name), new LiveHold(name, historyFrontier, now, now));
  }

  Optional<LiveHold> findHold(String name) {
    return records.find(createKey(name), LiveHold.class);
  }

  private static Key createKey(String name) {
    return CatalogKeys.LIVE_HOLDS.add(name);
  }
}
