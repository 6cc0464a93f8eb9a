package io.fenceline.ingest.importer;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.StagingSession;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reverts datasets. Thread-safe. */
public final class Reverter {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final IngestContext context;

  public Reverter(IngestContext context) {
    this.context = context;
  }

  /**
   * Starts a generation with the content of a snapshot, or with none, and returns its snapshot.
   *
   * @param streamsStoppedBy the user who stops the old generation's streams, or null
   * @param beforeCommit called once the revert is known to be valid; it can refuse it
   */
  public Snapshot revertDataset(
      String name,
      @Nullable ContentHash snapshotId,
      String idempotencyKey,
      @Nullable String streamsStoppedBy,
      Runnable beforeCommit) {
    List<Snapshot> earlierResults =
        context.catalog().call(new CatalogQuery.FindRevert(name, idempotencyKey));
    if (!earlierResults.isEmpty()) {
      return earlierResults.getFirst();
    }
    for (int attemptCount = 1; ; attemptCount++) {
      DatasetInfo target =
          context.catalog().call(new CatalogQuery.GetRevertTarget(name, snapshotId));
      long rowCount = target.statistics().rowCount();
      try (var session = new StagingSession(context)) {
        Manifest manifest =
            context
                .catalog()
                .getManifest(
                    target.datasetId(), SegmentFilter.ALL.withOrdinals(rowCount, rowCount));
        checkSharedSegments(target, manifest.dataset().schema());
        manifest.segments().forEach(segment -> trimSegment(segment, target, session));
        beforeCommit.run();
        return session.commitSegments(segments ->
            new CatalogCommand.RevertDataset(
                session.getLease(),
                name,
                snapshotId,
                manifest.compactionCount(),
                segments,
                idempotencyKey,
                streamsStoppedBy));
      } catch (FencelineException e) {
        boolean isCompacted =
            e.getErrorCode() == ErrorCode.SEQUENCE_CONFLICT || e.getErrorCode().isMissingBlob();
        if (!isCompacted || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /**
   * Refuses a target whose integers are lost. Up to release 0.4.0, a compaction rewrote sealed rows
   * with {@code newestSchema}.
   */
  private void checkSharedSegments(DatasetInfo target, Schema newestSchema) {
    if (!hasWidenedColumn(newestSchema, target.schema())) {
      return;
    }
    long rowCount = target.statistics().rowCount();
    SegmentFilter filter = SegmentFilter.ALL.withOrdinals(0, rowCount);
    for (SegmentRef reference :
        context.catalog().getManifest(target.datasetId(), filter).segments()) {
      if (reference.statistics().maxOrdinal() < rowCount) {
        Segment segment = context.loadSegment(reference);
        if (hasWidenedColumn(segment.getSchema(), target.schema())) {
          var _ = restoreTypes(segment.readBatch(), target.schema());
        }
      }
    }
  }

  private static boolean hasWidenedColumn(Schema schema, Schema earlierSchema) {
    Set<Schema.Column> earlierColumns = new HashSet<>(earlierSchema.columns());
    return schema.columns().stream()
        .anyMatch(column ->
            column.type() == ColumnType.FLOAT64
                && earlierColumns.contains(new Schema.Column(column.name(), ColumnType.INT64)));
  }

  /** Stages the rows of {@code target} that a compaction has merged with later ones. */
  private void trimSegment(SegmentRef segment, DatasetInfo target, StagingSession session) {
    long rowCount = target.statistics().rowCount();

    RecordBatch rows = context.loadSegment(segment).readBatch();
    var kept = new RecordBatchBuilder(rows.schema());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (rows.ordinals()[row] < rowCount) {
        kept.addRows(rows, row, row + 1);
      }
    }
    StagingSession.encodeSegments(
        restoreTypes(kept.build(), target.schema()), session::stageSegment);
  }

  /** Drops the columns that later rows added, and narrows those that they widened. */
  private static RecordBatch restoreTypes(RecordBatch rows, Schema schema) {
    List<ValueColumn> columns = new ArrayList<>();
    List<Schema.Column> keptColumns = new ArrayList<>();
    for (Schema.Column column : SourceMetadata.appendAllColumns(schema).columns()) {
      int index = rows.schema().indexOf(column.name());
      if (index >= 0) {
        ValueColumn values = rows.columns().get(index);
        keptColumns.add(column);
        columns.add(
            column.type() == ColumnType.INT64 && values.type() == ColumnType.FLOAT64
                ? narrowColumn(column.name(), values, rows.rowCount())
                : values);
      }
    }
    return rows.withColumns(new Schema(keptColumns), columns);
  }

  private static ValueColumn narrowColumn(String name, ValueColumn column, int rowCount) {
    long[] integers = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      double value = column.isNull(row) ? 0 : Double.longBitsToDouble(column.values()[row]);
      if (Math.abs(value) >= 0x1p53) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "Column '%s' was widened to float64 after the snapshot, which may have rounded %s. Revert to empty, and import again"
                .formatted(name, value));
      }
      integers[row] = (long) value;
    }
    return new ValueColumn(ColumnType.INT64, integers, column.nulls());
  }
}
