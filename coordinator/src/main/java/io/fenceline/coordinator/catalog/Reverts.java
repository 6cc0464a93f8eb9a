package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.catalog.RevertedSettingsTable.Settings;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.CatalogCommand.RevertDataset;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RepeatRule;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Starts a generation with an earlier content of its dataset.
 *
 * <p>Invariant: every generation has all rows that a feed acknowledged before it ended. Confined to
 * its state machine.
 */
final class Reverts {
  private final RecordStore records;
  private final LiveHoldTable holds;
  private final DatasetTable datasets;
  private final SnapshotTable snapshots;
  private final ProducerTable producers;
  private final RepeatRuleTable repeatRules;
  private final BlobLedger blobs;
  private final RevertTargetTable targets;
  private final RevertedSettingsTable revertedSettings;

  Reverts(
      RecordStore records,
      LiveHoldTable holds,
      DatasetTable datasets,
      SnapshotTable snapshots,
      ProducerTable producers,
      RepeatRuleTable repeatRules,
      BlobLedger blobs,
      RevertTargetTable targets) {
    this.targets = targets;
    this.records = records;
    this.holds = holds;
    this.datasets = datasets;
    this.snapshots = snapshots;
    this.producers = producers;
    this.repeatRules = repeatRules;
    this.blobs = blobs;
    revertedSettings = new RevertedSettingsTable(records);
  }

  /** Returns the content to revert to, or refuses it. */
  DatasetInfo checkTarget(String name, @Nullable ContentHash snapshotId, LogPolicy policy) {
    Dataset current = datasets.getDataset(name);
    DatasetInfo target =
        snapshotId == null
            ? current
                .withContent(DatasetContent.EMPTY)
                .withFrontier(DatasetInfo.NO_FRONTIER, false)
                .withStatedFrontier(null)
                .toInfo(datasets.getTime())
            : snapshots
                .getSnapshot(snapshotId)
                .findDataset(name)
                .orElseThrow(() ->
                    new FencelineException(
                        ErrorCode.NOT_FOUND,
                        "Dataset '%s' is not in snapshot %s".formatted(name, snapshotId)));
    long lastAppendTime = producers.getLastAppendTime(name);
    boolean canHaveBatches = target.isLive() || policy.separatesFrontiers();
    if (lastAppendTime > (canHaveBatches ? target.frontier() : Long.MIN_VALUE)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The revert would drop rows that a feed of dataset '%s' acknowledged, the last at %s. Revert to a later snapshot, or correct the rows with revisions or deletions"
              .formatted(name, Times.format(lastAppendTime)));
    }
    return target;
  }

  Optional<Snapshot> findResult(String name, String idempotencyKey) {
    return records
        .find(createKey(name, idempotencyKey), ContentHash.class)
        .map(snapshots::getSnapshot);
  }

  /** A delayed repeat changes nothing, or it would drop the imports that followed the revert. */
  Snapshot applyRevert(RevertDataset revert, LogTime time) {
    String name = revert.datasetName();
    return findResult(name, revert.idempotencyKey())
        .orElseGet(() -> {
          Dataset replaced = datasets.getDataset(name);
          Snapshot snapshot = startGeneration(revert, time);
          if (revert.streamsStoppedBy() != null) {
            datasets.recordStreamStop(replaced, revert.streamsStoppedBy());
          }
          records.put(createKey(name, revert.idempotencyKey()), snapshot.snapshotId());
          return snapshot;
        });
  }

  private static Key createKey(String name, String idempotencyKey) {
    CatalogKeys.checkName("dataset", name);
    CatalogKeys.checkName("idempotency_key", idempotencyKey);
    return CatalogKeys.REVERT_RESULTS.add(name).add(idempotencyKey);
  }

  /** Also seals the generation, so that no run reads the dropped rows by default. */
  private Snapshot startGeneration(RevertDataset revert, LogTime time) {
    String name = revert.datasetName();
    DatasetInfo target = checkTarget(name, revert.snapshotId(), time.policy());
    Dataset source = datasets.getGeneration(target.datasetId());
    long rowCount = target.statistics().rowCount();
    SegmentTable.Prefix sharedSegments =
        datasets.getSegmentTable().getPrefix(source.datasetId(), rowCount);
    List<SegmentRef> trimmedSegments =
        revert.segments().stream()
            .map(staged -> new SegmentRef(staged.blob().toBlobRef(), staged.statistics()))
            .toList();
    SegmentTotals totals = sharedSegments.sumSegments(trimmedSegments);
    if (totals.statistics().rowCount() != rowCount
        || (rowCount > 0 && source.compactionCount() != revert.compactionCount())) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Dataset '%s' was compacted during the revert".formatted(name));
    }
    totals.checkOrdinals();
    blobs.commitBlobs(revert.lease(), revert.listBlobs(), time);

    if (time.policy().restoresSettingsAtRevert()) {
      restoreSettings(target, time);
    }
    Dataset replaced = datasets.getDataset(name);
    repeatRules.revertRule(replaced, rowCount);
    Dataset next = datasets.startRevertedGeneration(source, target, sharedSegments);
    if (!time.policy().separatesFrontiers()) {
      holds.updateHoldAfterRevert(name);
    }
    targets.addRevert(next, target, time);
    datasets.getSegmentTable().addSegments(next.datasetId(), trimmedSegments);
    if (rowCount == 0) {
      snapshots.clearSparse(name);
    }
    return snapshots.saveSeal(List.of(datasets.getDataset(name)));
  }

  /** Saves the current settings, and returns to those of the generation of {@code target}. */
  private void restoreSettings(DatasetInfo target, LogTime time) {
    String name = target.name();
    Dataset current = datasets.getDataset(name);
    revertedSettings.saveSettings(
        current,
        new Settings(
            datasets.getLastRevertGeneration(name),
            repeatRules.findStoredRule(current),
            snapshots.isSparse(current),
            holds.findHold(name).orElse(null),
            holds.findEndedHold(name).orElse(null)));

    // Without saved settings, the current rule can be that of other rows.
    var unknownRule =
        new RepeatRuleTable.StoredRule(RepeatRule.UNSTATED, target.statistics().rowCount());
    Settings settings =
        revertedSettings
            .findSettings(name, target.generation())
            .orElseGet(() ->
                new Settings(
                    0,
                    unknownRule,
                    snapshots.isSparse(current),
                    holds.findHold(name).orElse(null),
                    null));
    repeatRules.restoreRule(current, settings.rule());
    if (!time.policy().separatesFrontiers()) {
      holds.restoreHold(name, settings.findHoldAt(target.frontier()));
    }
    if (settings.isSparse()) {
      snapshots.markSparse(name);
    } else {
      snapshots.clearSparse(name);
    }
  }
}
