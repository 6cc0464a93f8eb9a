package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.ingest.IngestContext;
import io.fenceline.rpc.blob.StagedBlob;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.CatalogCommand.AppendBatch;
import io.fenceline.rpc.catalog.CatalogCommand.AppendResult;
import io.fenceline.rpc.catalog.CatalogQuery.GetAppendResult;
import io.fenceline.rpc.catalog.StagedSegment;
import org.jspecify.annotations.Nullable;

/**
 * Stores and commits feed batches. It keeps no state about producers, and a batch always encodes to
 * the same bytes, so any gateway can take any attempt. Thread-safe.
 */
public final class FeedAppender {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final IngestContext context;

  public FeedAppender(IngestContext context) {
    this.context = context;
  }

  /**
   * Returns once the batch is durable. A repeat of a committed batch gets its first result.
   *
   * @param checkpoint a source's position after this batch, committed atomically with it
   */
  public AppendResult appendBatch(
      ProducerLease producer, long sequence, RecordBatch batch, @Nullable String checkpoint) {
    EncodedSegment segment = SegmentWriter.writeFeedBatch(batch);
    BlobId blobId =
        CatalogClient.getProducerLease(
                producer.dataset(), producer.producerId(), producer.fenceToken())
            .getBlobId(sequence);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        StagedBlob blob = context.blobs().stage(blobId, segment.bytes());
        var commit =
            new AppendBatch(
                producer.dataset(),
                producer.producerId(),
                producer.fenceToken(),
                sequence,
                batch.schema(),
                new StagedSegment(blob, segment.statistics()),
                checkpoint);
        AppendResult result = context.catalog().call(commit);
        context.addToCounter("feed_row_count", batch.rowCount());
        return result;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.STALE_STORE_EPOCH || attemptCount == MAX_ATTEMPT_COUNT) {
          return recoverResult(producer, sequence, segment, e);
        }
      }
    }
  }

  /** The stores can refuse a repeat, for its old token or retired blob, that was committed. */
  private AppendResult recoverResult(
      ProducerLease producer, long sequence, EncodedSegment segment, FencelineException failure) {
    if (failure.getErrorCode().isRetryable()) {
      throw failure;
    }
    AppendResult result =
        context
            .catalog()
            .find(new GetAppendResult(producer.dataset(), producer.producerId(), sequence))
            .orElseThrow(() -> failure);
    if (result.contentHash().equals(ContentHash.of(segment.bytes()))) {
      return result;
    }
    throw new FencelineException(
        ErrorCode.SEQUENCE_CONFLICT,
        "Producer '%s' has already committed other rows as sequence=%d"
            .formatted(producer.producerId(), sequence),
        failure);
  }
}
