package io.fenceline.ingest.compaction;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts, in the background, the datasets that rendezvous hashing assigns to this gateway. The
 * assignment only avoids wasted work: the catalog's lease admits one compactor. Thread-safe.
 */
public final class Compactor implements AutoCloseable {
  /**
   * Set to true, this system property leaves compaction to explicit requests, so that a test can
   * read a recording both before and after. In production a feed's blobs would grow without bound
   * (journal/feed-path.md).
   */
  public static final String MANUAL_PROPERTY = "fenceline.compaction.manual";

  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A gateway's first pass goes through a long manifest in parts of about this size. */
  private static final int MAX_LISTED_SEGMENT_COUNT = 4_096;

  /** A dataset's row count at the last pass, and the row count that that pass compacted up to. */
  private record Progress(long observedRowCount, long compactedRowCount) {}

  private final IngestContext context;
  private final Map<String, Progress> progressByDataset = new ConcurrentHashMap<>();

  /** By dataset id, the ordinal before which nothing is left to merge. */
  private final Map<ContentHash, Long> tailOrdinals = new ConcurrentHashMap<>();

  /** Likewise, for the segments of late rows. */
  private final Map<ContentHash, Long> lateOrdinals = new ConcurrentHashMap<>();

  private final Set<String> activeDatasets = ConcurrentHashMap.newKeySet();
  private final @Nullable PeriodicTask passes;

  public Compactor(IngestContext context) {
    this.context = context;
    passes =
        Boolean.getBoolean(MANUAL_PROPERTY)
            ? null
            : PeriodicTask.startOnPlatformThread("compaction", INTERVAL, this::runPass);
  }

  /** Merges all of a dataset's small segments now, and returns its segment count. */
  public int compactDataset(String name) {
    DatasetInfo dataset = context.catalog().call(new CatalogQuery.GetDataset(name));
    compactRows(dataset, dataset.statistics().rowCount(), true, 0);
    Manifest part = readManifest(dataset, 0);
    int segmentCount = part.segments().size();
    while (!part.isComplete()) {
      part = readManifest(dataset, part.endOrdinal());
      segmentCount += part.segments().size();
    }
    return segmentCount;
  }

  @Override
  public void close() {
    if (passes != null) {
      passes.close();
    }
  }

  private void runPass() {
    try (TaskGroup tasks = context.workspace().createTaskGroup()) {
      for (DatasetSeal seal : context.catalog().call(new CatalogQuery.ListSeals())) {
        DatasetInfo dataset = seal.current();
        if (context.isAssigned(dataset.name())) {
          tasks.submitTask(() -> compactObservedRows(dataset));
        }
      }
      tasks.awaitTasks();
    }
  }

  /** Leaves the rows since the last pass alone, because live workers may still be fetching them. */
  private void compactObservedRows(DatasetInfo dataset) {
    Progress progress = progressByDataset.getOrDefault(dataset.name(), new Progress(0, 0));
    try {
      // Rows are deferred only while others arrive, so a later pass follows each deferral.
      long rowCount = dataset.statistics().rowCount();
      if (progress.observedRowCount() > progress.compactedRowCount()) {
        compactRows(
            dataset, progress.observedRowCount(), false, rowCount - progress.observedRowCount());
      }
      progressByDataset.put(dataset.name(), new Progress(rowCount, progress.observedRowCount()));
    } catch (FencelineException e) {
      LOGGER.warn(
          "Compaction of {} failed and will be retried: {}", dataset.name(), e.getMessage());
    }
  }

  private void compactRows(
      DatasetInfo dataset, long endOrdinal, boolean isEager, long addedRowCount) {
    if (!activeDatasets.add(dataset.name())) {
      throw createBusyError(dataset);
    }
    try {
      long firstTailOrdinal = getTailOrdinal(dataset);
      mergeGroups(dataset, endOrdinal, isEager, addedRowCount);
      if (isEager || getTailOrdinal(dataset) != firstTailOrdinal) {
        mergeLateRows(dataset, isEager);
      }
    } catch (FencelineException e) {
      throw e.getErrorCode() == ErrorCode.LEASE_HELD ? createBusyError(dataset) : e;
    } finally {
      activeDatasets.remove(dataset.name());
    }
  }

  private void mergeGroups(
      DatasetInfo dataset, long endOrdinal, boolean isEager, long addedRowCount) {
    while (true) {
      Manifest tail = readManifest(dataset, getTailOrdinal(dataset));
      var policy =
          new CompactionPolicy(
              PartitionPlanner.forSchema(tail.dataset().schema()).getMinFinalRowCount());
      List<SegmentRef> originals = policy.selectSegments(tail.segments(), endOrdinal, isEager);
      if (!originals.isEmpty()
          && !policy.shouldDefer(originals, tail.segments(), endOrdinal, addedRowCount)) {
        mergeGroup(tail, originals, false)
            .ifPresent(ordinal -> tailOrdinals.put(dataset.datasetId(), ordinal));
        continue;
      }
      OptionalLong finalEnd = policy.findEndOfFinalRuns(tail.segments(), endOrdinal);
      finalEnd.ifPresent(ordinal -> tailOrdinals.put(dataset.datasetId(), ordinal));
      if (tail.isComplete() || tail.endOrdinal() >= endOrdinal || finalEnd.isEmpty()) {
        return;
      }
    }
  }

  private void mergeLateRows(DatasetInfo dataset, boolean isEager) {
    while (true) {
      long fromOrdinal = lateOrdinals.getOrDefault(dataset.datasetId(), 0L);
      Manifest manifest = readManifest(dataset, fromOrdinal);
      LateRowPolicy.Selection selection = LateRowPolicy.selectSegments(manifest, isEager);
      if (selection.segments().isEmpty()) {
        // A compaction of the tail can still leave late rows there.
        long nextOrdinal = Math.min(selection.nextOrdinal(), getTailOrdinal(dataset));
        if (nextOrdinal <= fromOrdinal) {
          return;
        }
        lateOrdinals.put(dataset.datasetId(), nextOrdinal);
      } else {
        // The segments before a change of a column's type are never merged with later ones.
        mergeGroup(manifest, selection.segments(), true)
            .ifPresent(ordinal ->
                lateOrdinals.put(dataset.datasetId(), Math.max(fromOrdinal + 1, ordinal)));
      }
    }
  }

  /** Returns the result of {@link Compaction#replaceSegments}, unless the manifest is outdated. */
  private OptionalLong mergeGroup(
      Manifest manifest, List<SegmentRef> originals, boolean mergesLateRows) {
    DatasetInfo dataset = manifest.dataset();
    Lease lease = context.catalog().acquireCompactionLease(dataset.name());
    try (var session = new StagingSession(context, lease, SpacePriority.CONTINUOUS)) {
      // Another gateway can have retired these segments before the lease was granted.
      if (context.catalog().getManifest(dataset.datasetId(), SegmentFilter.NONE).compactionCount()
          != manifest.compactionCount()) {
        return OptionalLong.empty();
      }
      OptionalLong changedTypeOrdinal =
          new Compaction(context, dataset, session, mergesLateRows).replaceSegments(originals);
      context.addToCounter("compaction_count", 1);
      return changedTypeOrdinal;
    }
  }

  private long getTailOrdinal(DatasetInfo dataset) {
    return tailOrdinals.getOrDefault(dataset.datasetId(), 0L);
  }

  private Manifest readManifest(DatasetInfo dataset, long fromOrdinal) {
    return context
        .catalog()
        .createManifestReader(
            dataset.datasetId(),
            SegmentFilter.ALL.withOrdinals(fromOrdinal, Long.MAX_VALUE),
            MAX_LISTED_SEGMENT_COUNT)
        .readManifest();
  }

  private static FencelineException createBusyError(DatasetInfo dataset) {
    return new FencelineException(
        ErrorCode.OVERLOADED, "Dataset '%s' is being compacted".formatted(dataset.name()));
  }
}
