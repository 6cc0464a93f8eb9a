package io.fenceline.ingest.feed;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.BatchHashes;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.protocol.catalog.CatalogCommand.CheckedRows;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Commits a batch that {@code checks} have compared with {@code dataset}, and compares it with the
 * rows that other writers append meanwhile. Thread-safe.
 *
 * @param hasResolvedIds whether the batch came without record ids, and got those of stored records
 * @param acceptsOmissions whether the sender has said that an omitted column is a null
 */
public record CheckedCommit(
    RevisionChecks checks, DatasetInfo dataset, boolean hasResolvedIds, boolean acceptsOmissions) {
  private static final int MAX_COMMIT_COUNT = 50;

  public CheckedCommit(RevisionChecks checks, DatasetInfo dataset, boolean hasResolvedIds) {
    this(checks, dataset, hasResolvedIds, false);
  }

  AppendResult commitBatch(
      IngestContext context,
      String producerId,
      long sequence,
      RecordBatch batch,
      Function<CheckedRows, AppendResult> commit) {
    DatasetInfo checked = dataset;
    RecordBatch sentBatch = hasResolvedIds ? removeRecordIds(batch) : batch;
    boolean lacksRecordIds = sentBatch.recordIds()[0] == RecordBatch.NO_RECORD_ID;
    BatchHashes hashes = BatchHashes.of(batch);
    for (int commitCount = 0; commitCount < MAX_COMMIT_COUNT; commitCount++) {
      long rowCount = checked.statistics().rowCount();
      boolean dependsOnVersions =
          PeriodCheck.isNeeded(batch)
              || (!acceptsOmissions
                  && IntStream.range(0, batch.rowCount())
                      .anyMatch(new OmittedColumnCheck(batch, checked.schema())::isPartialRow));
      try {
        return commit.apply(
            new CheckedRows(
                rowCount,
                checked.schema().columns().size(),
                dependsOnVersions,
                lacksRecordIds,
                hashes));
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT
            || context
                .catalog()
                .find(new CatalogQuery.GetAppendResult(dataset.name(), producerId, sequence))
                .isPresent()) {
          throw e;
        }
        checked = context.catalog().call(new CatalogQuery.GetDataset(dataset.name()));
        // After a change of the schema, the caller decodes the batch again.
        if (!checked.schema().equals(dataset.schema())) {
          throw e;
        }
      }
      Optional<String> error =
          checks.findLaterError(checked, rowCount, producerId, batch, sentBatch, acceptsOmissions);
      if (error.isPresent()) {
        throw new FencelineException(ErrorCode.INVALID_INPUT, error.get());
      }
    }
    throw new FencelineException(
        ErrorCode.OVERLOADED,
        "The batch omits a column, and other writers appended rows in its range of event times before each of %d commits. Send it again, or send every column"
            .formatted(MAX_COMMIT_COUNT));
  }

  private static RecordBatch removeRecordIds(RecordBatch batch) {
    long[] recordIds = new long[batch.rowCount()];
    Arrays.fill(recordIds, RecordBatch.NO_RECORD_ID);
    return batch.withRecordIds(recordIds);
  }
}
