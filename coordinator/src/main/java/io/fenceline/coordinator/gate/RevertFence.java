package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copy of the catalog's {@link RevertedGenerations}, so that a commit needs no other
 * group.
 *
 * <p>Invariant: the version never decreases. Confined to its state machine.
 */
final class RevertFence {
  private final RecordStore records;
  private final Map<ContentHash, RevertedGenerations.Entry> entriesById = new HashMap<>();
  private long version;

  RevertFence(RecordStore records) {
    this.records = records;
    records
        .find(GateKeys.REVERTED_GENERATIONS, RevertedGenerations.class)
        .ifPresent(this::indexGenerations);
  }

  long getVersion() {
    return version;
  }

  Ack setGenerations(RevertedGenerations generations) {
    if (generations.version() > version) {
      records.put(GateKeys.REVERTED_GENERATIONS, generations);
      indexGenerations(generations);
    }
    return Ack.INSTANCE;
  }

  /** Returns a generation that {@code run} must not publish from as {@code reads} did, or null. */
  RevertedGenerations.@Nullable Entry findRevertedInput(RunSpec run, DatasetReads reads) {
    List<ContentHash> pinnedIds = run.pinnedDatasetIds();
    for (ContentHash datasetId : reads.datasetIds()) {
      RevertedGenerations.Entry entry = entriesById.get(datasetId);
      if (entry != null
          && reads.asOfTime() > entry.retainedFrontier()
          && (pinnedIds == null || !pinnedIds.contains(entry.datasetId()))) {
        return entry;
      }
    }
    return null;
  }

  private void indexGenerations(RevertedGenerations generations) {
    version = generations.version();
    entriesById.clear();
    for (RevertedGenerations.Entry entry : generations.entries()) {
      entriesById.put(entry.datasetId(), entry);
      entriesById.put(StatedTimes.deriveDatasetId(entry.datasetId()), entry.toStatedView());
    }
  }
}
