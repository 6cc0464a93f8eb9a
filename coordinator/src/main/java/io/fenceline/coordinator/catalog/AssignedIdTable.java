package io.fenceline.coordinator.catalog;

import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;

/** Each dataset's use of the range of {@link AssignedIds}. Confined to its state machine. */
final class AssignedIdTable {
  /** Upper bounds of the reserved ids of all rows and of imported rows. A revert keeps them. */
  record UsedIds(long maxId, long maxImportedId) {}

  private final RecordStore records;

  AssignedIdTable(RecordStore records) {
    this.records = records;
  }

  /** Returns the offset for a feed batch of separate records, which are numbered from 0. */
  long selectOffset(Dataset dataset, SegmentStatistics batch, LogTime time) {
    boolean isAfterAllRows = batch.minEventTime() > dataset.content().statistics().maxEventTime();
    if (!time.policy().reservesAssignedIds()) {
      return isAfterAllRows ? 0 : dataset.getRowCount();
    }
    long offset =
        Math.max(AssignedIds.SEQUENCE_START, isAfterAllRows ? 0 : getUsedIds(dataset).maxId() + 1);
    var _ = AssignedIds.requireReserved(offset + batch.rowCount() - 1);
    return offset;
  }

  /** Records the greatest reserved id of new rows, whether it was assigned or copied. */
  void recordMaxId(Dataset dataset, long maxId, boolean isImported) {
    if (!AssignedIds.isReserved(maxId)) {
      return;
    }
    UsedIds used = getUsedIds(dataset);
    var raised =
        new UsedIds(
            Math.max(used.maxId(), maxId), Math.max(used.maxImportedId(), isImported ? maxId : 0));
    if (!raised.equals(used)) {
      records.put(CatalogKeys.USED_ASSIGNED_IDS.add(dataset.name()), raised);
    }
  }

  long getMaxImportedId(Dataset dataset) {
    return getUsedIds(dataset).maxImportedId();
  }

  private UsedIds getUsedIds(Dataset dataset) {
    return records
        .find(CatalogKeys.USED_ASSIGNED_IDS.add(dataset.name()), UsedIds.class)
        .orElse(new UsedIds(0, 0));
  }
}
