package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replays the holds of releases before 0.6.0, by which the frontier of an imported dataset followed
 * the clock while streams read it. No record changes after the {@link HoldUpgrade}.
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

  private boolean canReaderHold(String name) {
    return findHold(name).isEmpty() ? datasets.getDataset(name).isLive() : isGenerationHeld(name);
  }

  /** A hold of a release before 0.5.0 recorded no generation, and counts for the current one. */
  private boolean isGenerationHeld(String name) {
    return records
        .find(CatalogKeys.HELD_GENERATIONS.add(name), ContentHash.class)
        .map(datasets.getDataset(name).datasetId()::equals)
        .orElse(true);
  }

  /** Tells whether a record shows that a stream has held the dataset. */
  boolean hasHoldRecord(String name) {
    return findHold(name).isPresent()
        || findEndedHold(name).isPresent()
        || records.find(CatalogKeys.HELD_GENERATIONS.add(name), ContentHash.class).isPresent();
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
    findHold(name)
        .filter(hold -> Objects.equals(hold.holdTime(), holdTime))
        .ifPresent(hold -> stopFrontier(name, hold.historyFrontier(), datasets.getTime()));
    return Ack.INSTANCE;
  }

  void updateHoldAfterRevert(String name) {
    LiveHold hold = findHold(name).orElse(null);
    if (hold == null) {
      return;
    }
    if (datasets.getDataset(name).isLive()) {
      putHold(name, hold.historyFrontier());
    } else {
      records.delete(createKey(name));
    }
  }

  private void stopFrontier(String name, long historyFrontier, long frontier) {
    records.put(createKey(name), new LiveHold(name, historyFrontier, null, frontier));
    datasets.saveDataset(datasets.getDataset(name).withFrontier(frontier, false));
  }

  /** Sets the hold that {@link #updateHoldAfterRevert} reads, and forgets any ended hold. */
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
    if (time.policy().separatesFrontiers()) {
      return result;
    }
    if (time.policy().endsHoldAtOpen()) {
      findHold(name)
          .ifPresent(hold ->
              records.put(
                  CatalogKeys.ENDED_HOLDS.add(name),
                  new LiveHold(name, hold.historyFrontier(), null, datasets.getTime())));
    }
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
