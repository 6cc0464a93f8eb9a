package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.catalog.RevertedSettingsTable.Settings;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the holds of earlier releases into stated frontiers, at the first entry of release 0.6.0.
 * No id, frontier or segment changes. Confined to its state machine.
 */
final class HoldUpgrade {
  private final RecordStore records;
  private final DatasetTable datasets;
  private final SnapshotTable snapshots;
  private final LiveHoldTable holds;
  private final RevertTargetTable revertTargets;
  private final RevertedSettingsTable revertedSettings;
  private boolean isComplete;

  HoldUpgrade(
      RecordStore records,
      DatasetTable datasets,
      SnapshotTable snapshots,
      LiveHoldTable holds,
      RevertTargetTable revertTargets) {
    this.records = records;
    this.datasets = datasets;
    this.snapshots = snapshots;
    this.holds = holds;
    this.revertTargets = revertTargets;
    revertedSettings = new RevertedSettingsTable(records);
    isComplete = records.find(CatalogKeys.HOLD_UPGRADE, Ack.class).isPresent();
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Refuses a read as stated while a held dataset's stated frontier is still too high. */
  void checkCompletion() {
    if (!isComplete) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The catalog has not logged an entry since its upgrade");
    }
  }

  void applyIfDue(LogTime time) {
    if (isComplete || !time.policy().separatesFrontiers()) {
      return;
    }
    Set<String> heldNames =
        datasets.listDatasets().stream()
            .map(Dataset::name)
            .filter(name -> holds.hasHoldRecord(name) || revertedSettings.hasHolds(name))
            .collect(Collectors.toSet());
    if (!heldNames.isEmpty()) {
      datasets.listGenerationIds(heldNames::contains).values().stream()
          .flatMap(List::stream)
          .forEach(datasetId -> upgradeGeneration(datasets.getGeneration(datasetId)));
      snapshots.updateSnapshots(info -> heldNames.contains(info.name()) ? upgradeSeal(info) : info);
      revertTargets.raiseVersion(time);
    }
    records.put(CatalogKeys.HOLD_UPGRADE, Ack.INSTANCE);
    isComplete = true;
  }

  /** A superseded generation gets no more rows, so it is complete up to its frontier. */
  private void upgradeGeneration(Dataset dataset) {
    boolean isCurrent = datasets.getDataset(dataset.name()).generation() == dataset.generation();
    Long statedFrontier =
        holds
            .findHold(dataset.name())
            .filter(hold -> isCurrent && hold.explainsFrontier(dataset.sealedFrontier()))
            .map(LiveHold::historyFrontier)
            .orElse(null);
    DatasetContent content = dataset.content();
    datasets.saveDataset(
        dataset
            .withContent(content.withStatistics(content.statistics().withDeferredRows()))
            .withStatedFrontier(statedFrontier));
  }

  private DatasetInfo upgradeSeal(DatasetInfo info) {
    return new DatasetInfo(
        info.name(),
        info.datasetId(),
        info.generation(),
        info.schema(),
        info.frontier(),
        info.isLive(),
        info.chainHead(),
        info.statistics().withDeferredRows(),
        info.assumedKnownDelayNanos(),
        findStatedFrontier(info));
  }

  /** Uses the hold that a revert of release 0.5.0 to {@code sealed} would have restored. */
  private @Nullable Long findStatedFrontier(DatasetInfo sealed) {
    String name = sealed.name();
    LiveHold hold =
        revertedSettings
            .findSettings(name, sealed.generation())
            .orElseGet(() ->
                new Settings(
                    0,
                    null,
                    false,
                    holds.findHold(name).orElse(null),
                    holds.findEndedHold(name).orElse(null)))
            .findHoldAt(sealed.frontier());
    if (hold == null) {
      return null;
    }
    boolean isMovedByHold =
        sealed.frontier() > hold.historyFrontier()
            && (hold.holdTime() != null || sealed.frontier() <= hold.releaseFrontier());
    return sealed.isLive() || isMovedByHold
        ? Long.valueOf(Math.min(hold.historyFrontier(), sealed.frontier()))
        : null;
  }
}
