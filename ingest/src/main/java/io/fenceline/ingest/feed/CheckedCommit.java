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
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Commits a batch that {@code checks} have compared with {@code dataset}, and compares it with the
 * rows that other writers append meanwhile. Thread-safe.
 */
public record CheckedCommit(RevisionChecks checks, DatasetInfo dataset) {
  private static final int MAX_COMMIT_COUNT = 50;

  AppendResult commitBatch(
      IngestContext context,
      String producerId,
      long sequence,
      RecordBatch batch,
      Function<CheckedRows, AppendResult> commit) {
    DatasetInfo checked = dataset;
    BatchHashes hashes = BatchHashes.of(batch);
    for (int commitCount = 0; commitCount < MAX_COMMIT_COUNT; commitCount++) {
      long rowCount = checked.statistics().rowCount();
      boolean omitsColumns =
          IntStream.range(0, batch.rowCount())
              .anyMatch(new OmittedColumnCheck(batch, checked.schema())::isPartialRow);
      try {
        return commit.apply(
            new CheckedRows(rowCount, checked.schema().columns().size(), omitsColumns, hashes));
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
      Optional<String> error = checks.findLaterError(checked, rowCount, producerId, batch);
      if (error.isPresent()) {
        throw new FencelineException(ErrorCode.INVALID_INPUT, error.get());
      }
    }
    throw new FencelineException(
        ErrorCode.OVERLOADED,
        "The batch omits a column, and other writers appended rows in its range of event times before each of %d commits. Send it again, or send every column"
            .formatted(MAX_COMMIT_COUNT));
  }
}
