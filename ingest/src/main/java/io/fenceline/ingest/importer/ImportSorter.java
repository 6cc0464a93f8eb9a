package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.sort.EventTimePartitioner;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sorts an import's rows through scratch space into segments. Not thread-safe.
 *
 * <p>Invariant: if {@link #writeSegments} returns, no segment holds bytes that the disk damaged.
 */
final class ImportSorter implements AutoCloseable {
  private final ImportSources sources;
  private final ScratchSpace space;
  private final TaskGroup tasks;
  private final EventTimePartitioner partitioner;

  /** Takes over {@code space} and {@code tasks}. */
  ImportSorter(ImportSources sources, ScratchSpace space, TaskGroup tasks) {
    this.sources = sources;
    this.space = space;
    this.tasks = tasks;
    partitioner = new EventTimePartitioner(sources.getBatchSchema(), space);
  }

  /** Converts and spills every row. Returns the row count. */
  long readRows() {
    return sources.readRows(tasks, partitioner::addBatch);
  }

  /** Passes segments of up to about {@code maxRowCount} rows to {@code consumer}, in parallel. */
  void writeSegments(RepeatResolver repeats, int maxRowCount, Consumer<EncodedSegment> consumer) {
    try {
      for (Supplier<RecordBatch> partition :
          partitioner.listPartitions(
              repeats.limitPartitionRowCount(maxRowCount), repeats.canSplitEventTime())) {
        tasks.submitTask(() -> encodePartition(partition.get(), repeats).forEach(consumer));
      }
      tasks.awaitTasks();
    } finally {
      // Damage is also the real cause of a failure, such as a repeat that the files do not have.
      space.verifyBlocks();
    }
  }

  @Override
  public void close() {
    tasks.close();
    space.close();
  }

  private List<EncodedSegment> encodePartition(RecordBatch partition, RepeatResolver repeats) {

    List<EncodedSegment> segments = new ArrayList<>();
    repeats
        .resolveRepeats(partition)
        .ifPresent(rows -> StagingSession.encodeSegments(rows, segments::add));
    partitioner.releaseBatch(partition);
    return segments;
  }
}
