package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.BatchHashes;
import io.fenceline.protocol.catalog.CatalogCommand.CheckedRows;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;

/** A ring of each dataset's last feed batches. Confined to its state machine. */
record RecentBatchTable(RecordStore records, DatasetTable datasets) {
  private static final int SLOT_COUNT = 512;

  private record Batch(
      ContentHash datasetId,
      SegmentStatistics statistics,
      BatchHashes hashes,
      boolean hasRecordIds) {}

  void addBatch(
      Dataset dataset, SegmentStatistics statistics, BatchHashes hashes, boolean hasRecordIds) {
    long count = getBatchCount(dataset);
    records.put(
        createKey(dataset, count),
        new Batch(dataset.datasetId(), statistics, hashes, hasRecordIds));
    records.put(CatalogKeys.RECENT_BATCH_COUNTS.add(dataset.name()), count + 1);
  }

  /**
   * Tells whether a row after {@code checked} can have a key and event time of the new batch. If
   * {@code requiresRecordIds}, feed batches without record ids do not count.
   */
  boolean mayHaveRecord(
      Dataset dataset,
      CheckedRows checked,
      SegmentStatistics statistics,
      boolean requiresRecordIds) {
    long count = getBatchCount(dataset);
    long endOrdinal = dataset.getRowCount();
    for (long index = count - 1;
        index >= Math.max(0, count - SLOT_COUNT) && endOrdinal > checked.rowCount();
        index--) {
      Batch batch = records.find(createKey(dataset, index), Batch.class).orElseThrow();
      if (!batch.datasetId().equals(dataset.datasetId())
          || batch.statistics().maxOrdinal() != endOrdinal - 1) {
        break;
      }
      if ((batch.hasRecordIds() || !requiresRecordIds)
          && batch
              .statistics()
              .overlapsEventTimes(statistics.minEventTime() - 1, statistics.maxEventTime())
          && batch.hashes().mayShareRecord(checked.hashes())) {
        return true;
      }
      endOrdinal = batch.statistics().minOrdinal();
    }
    // Imports have no hashes.
    return endOrdinal > checked.rowCount()
        && datasets.mayOverlapEventTimes(
            dataset, checked.rowCount(), statistics.minEventTime(), statistics.maxEventTime());
  }

  private long getBatchCount(Dataset dataset) {
    return records.find(CatalogKeys.RECENT_BATCH_COUNTS.add(dataset.name()), Long.class).orElse(0L);
  }

  private static Key createKey(Dataset dataset, long index) {
    return CatalogKeys.RECENT_BATCHES.add(dataset.name()).add(index % SLOT_COUNT);
  }
}
