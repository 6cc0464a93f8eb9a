package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.CheckedCommit;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.ingest.keys.CheckedKeys;
import io.fenceline.ingest.keys.IncomingKeys;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.ProducerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a topic's records as one producer session. Confined to one thread.
 *
 * <p>Invariant: offsets are committed in the same catalog entry as their rows, and a session starts
 * from the committed offsets only after fencing its predecessor. Any failure ends the session.
 */
final class KafkaSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSession.class);
  private static final long RENEWAL_INTERVAL_NANOS = 2 * Times.SECOND;
  private static final long MAX_BATCH_BYTE_COUNT = 2 * TopicReader.TARGET_POLL_BYTE_COUNT;

  private final IngestContext context;
  private final RevisionChecks revisionChecks;
  private final KafkaRegistry registry;
  private final KafkaSource source;
  private final KafkaRecordDecoder decoder;
  private final SourcePosition position;
  private final Optional<BlockingRecords.BlockingRecord> skippedRecord;
  private ProducerInfo producer;
  private long renewalNanos = System.nanoTime();

  /** Ahead of {@code position} only by offsets that gave no rows. */
  private KafkaCheckpoint checkpoint;

  private @Nullable String reportedError;

  KafkaSession(
      IngestContext context,
      RevisionChecks revisionChecks,
      KafkaRegistry registry,
      KafkaSource source) {
    this.context = context;
    this.revisionChecks = revisionChecks;
    this.registry = registry;
    this.source = source;
    decoder = new KafkaRecordDecoder(source);
    producer = registry.acquireLease(source, UUID.randomUUID().toString(), false);
    position = new SourcePosition(context.catalog(), source, producer);
    checkpoint = position.getCheckpoint();
    skippedRecord = registry.getBlockingRecords().findSkippedRecord(source);
  }

  /** Returns when {@code isStopped}, or at a discontinuity, which it stores. */
  void consumeUntil(BooleanSupplier isStopped, IntSupplier sourceCount) {
    if (position.findDiscontinuity().isPresent()) {
      return;
    }
    // The write fences the predecessor out of the position's entry too.
    position.saveCheckpoint(checkpoint);
    try (var connection = new TopicConnection(source);
        var reader = new TopicReader(source, connection, sourceCount)) {
      assignPartitions(reader);
      if (source.schemaRegistry() != null && decoder.hasUnseenFields(checkpoint)) {
        // The options can have a field's newest name, which older records need an alias to find.
        reader.readNewestRecords(
            checkpoint, records -> checkpoint = decoder.addAliases(records, checkpoint));
      }
      var transactions = new OpenTransactionCheck(connection);
      while (!isStopped.getAsBoolean()) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < RENEWAL_INTERVAL_NANOS
            && !isStopped.getAsBoolean()) {
          long pollNanos = System.nanoTime();
          appendPoll(reader.pollRecords(checkpoint));
          Futures.sleep(FeedApi.MIN_BATCH_INTERVAL.minusNanos(System.nanoTime() - pollNanos));
        }
        // Renewing only while records can arrive makes results report an outage as silence.
        List<String> unavailableNames = assignPartitions(reader);
        transactions.updateOffsets();
        if (!transactions.hasOpenTransaction()) {
          renewLease();
        }
        reportPartitionErrors(unavailableNames, transactions.describeBlockedPartitions());
      }
    } catch (DiscontinuityException e) {
      LOGGER.warn("Kafka source {} stopped: {}", source.name(), e.getDescription());
      position.saveDiscontinuity(e);
      registry.clearError(source);
      return;
    }
    registry.closeProducer(source.dataset(), producer);
  }

  /** Returns the names of the partitions that cannot be read. */
  private List<String> assignPartitions(TopicReader reader) {
    TopicReader.Assignment assignment = reader.assignPartitions(checkpoint);
    checkpoint = assignment.checkpoint();
    saveCheckpointIfAhead();
    return assignment.unavailablePartitionNames();
  }

  private void reportPartitionErrors(List<String> unavailableNames, Optional<String> blockage) {
    List<String> reasons = new ArrayList<>();
    if (!unavailableNames.isEmpty()) {
      reasons.add("No leader is available for " + String.join(", ", unavailableNames));
    }
    blockage.ifPresent(reasons::add);
    String error = String.join(". ", reasons);
    if (error.equals(reportedError)) {
      return;
    }
    if (error.isEmpty()) {
      registry.clearError(source);
    } else {
      registry.recordError(source, error + ". The other partitions are being read");
    }
    reportedError = error;
  }

  /** A poll's next offsets also pass transaction markers and aborted records. */
  private void appendPoll(TopicReader.Poll poll) {
    if (poll.records().isEmpty()) {
      checkpoint = checkpoint.withPositions(poll.nextOffsets());
    } else {
      appendRecords(poll.records(), poll.nextOffsets(), poll.records());
    }
    saveCheckpointIfAhead();
  }

  /**
   * Bisects records that exceed a batch or do not decode together, so that all before an invalid
   * one are kept.
   *
   * @param endPositions the positions after the last of {@code records}
   */
  private void appendRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Map<TopicPartition, OffsetAndMetadata> endPositions,
      List<ConsumerRecord<byte[], byte[]>> pollRecords) {
    // Skipped records commit nothing that would renew the lease.
    renewLeaseIfDue();
    boolean hasSkippedRecord =
        skippedRecord.isPresent() && records.stream().anyMatch(skippedRecord.get()::isRecord);
    if (records.size() > 1
        && (hasSkippedRecord || TopicReader.countBytes(records) > MAX_BATCH_BYTE_COUNT)) {
      appendHalves(records, endPositions, pollRecords);
      return;
    }
    KafkaCheckpoint next = checkpoint.withPositions(endPositions).withLastRecords(records);
    if (hasSkippedRecord) {
      // A failure of the next record replaces the skip.
      checkpoint = next.withSkippedRecord();
      saveCheckpointIfAhead();
      return;
    }
    boolean isAppended;
    try {
      isAppended = tryAppendBatch(records, next, pollRecords);
    } catch (FencelineException e) {
      if (records.size() == 1
          && !e.getErrorCode().isRetryable()
          && !(e instanceof SchemaRegistryClient.OutageException)
          && e.getErrorCode() != ErrorCode.STALE_FENCE_TOKEN) {
        registry.getBlockingRecords().saveFailure(source, records.getFirst(), e.getMessage());
      }
      throw e;
    }
    if (!isAppended) {
      appendHalves(records, endPositions, pollRecords);
    }
  }

  /** Returns false if there are several records, and the caller must split them. */
  private boolean tryAppendBatch(
      List<ConsumerRecord<byte[], byte[]>> records,
      KafkaCheckpoint next,
      List<ConsumerRecord<byte[], byte[]>> pollRecords) {
    DatasetInfo dataset = context.catalog().call(new CatalogQuery.GetDataset(source.dataset()));
    Optional<KafkaRecordDecoder.DecodedRecords> decoded;
    try {
      decoded = decoder.decodeRecords(records, dataset.schema(), checkpoint);
    } catch (FencelineException e) {
      skipRecord(next, e);
      return true;
    }
    var checks =
        new KafkaRowChecks(
            dataset,
            checkpoint.seenFields(),
            position.getNextSequence() == 0,
            () -> decoder.sampleEventTimes(pollRecords, dataset.schema(), checkpoint));
    CheckedKeys keys =
        decoded.map(each -> checkKeys(each.batch())).orElseGet(CheckedKeys::createEmpty);
    Optional<FencelineException> rowError =
        decoded.flatMap(each ->
            checks
                .findError(
                    each.batch(),
                    () -> context.findRepeats(source.dataset(), producer.producerId()))
                .or(() -> findRevisionError(dataset, each.batch()))
                .or(() ->
                    keys.findError()
                        .map(
                            reason -> new FencelineException(ErrorCode.INVALID_ARGUMENT, reason))));
    if (rowError.isPresent() && records.size() == 1) {
      String name = KafkaRecordDecoder.describeRecord(records.getFirst());
      skipRecord(
          next,
          new FencelineException(
              rowError.get().getErrorCode(), name + ": " + rowError.get().getMessage()));
    } else if (decoded.isPresent() && rowError.isEmpty()) {
      commitBatch(
          KafkaRecordDecoder.describeRecord(records.getFirst()),
          new FeedAppender.DecodedBatch(
              decoded.get().batch(),
              dataset.schema(),
              new CheckedCommit(revisionChecks, dataset, false, source.absentAsNull()),
              keys),
          decoded.get().updateCheckpoint(next));
    } else {
      return false;
    }
    return true;
  }

  /** Skipping would drop a valid correction, so this is a fault of the source's options. */
  private Optional<FencelineException> findRevisionError(DatasetInfo dataset, RecordBatch batch) {
    if (source.repeats() == Repeats.REVISIONS) {
      revisionChecks.resolveIndexes(dataset, batch);
    }
    return revisionChecks
        .findError(dataset, producer.producerId(), batch, source.absentAsNull())
        .map(reason ->
            new FencelineException(
                ErrorCode.INVALID_ARGUMENT,
                reason
                    + ". If the topic omits the fields that are null, add the source again with --absent-as-null"));
  }

  /** Each record counts as a file, so that the boundaries of polls change nothing. */
  private CheckedKeys checkKeys(RecordBatch batch) {
    return revisionChecks
        .getKeyCheck()
        .checkKeys(
            source.dataset(),
            new IncomingKeys().addBatch(batch, row -> row),
            ReadOptions.orDefault(source.options()));
  }

  private void appendHalves(
      List<ConsumerRecord<byte[], byte[]>> records,
      Map<TopicPartition, OffsetAndMetadata> endPositions,
      List<ConsumerRecord<byte[], byte[]>> pollRecords) {
    var firstHalf = records.subList(0, records.size() / 2);
    appendRecords(firstHalf, getEndPositions(firstHalf), pollRecords);
    appendRecords(records.subList(firstHalf.size(), records.size()), endPositions, pollRecords);
  }

  private void renewLeaseIfDue() {
    if (System.nanoTime() - renewalNanos > RENEWAL_INTERVAL_NANOS) {
      renewLease();
    }
  }

  private void renewLease() {
    producer = registry.acquireLease(source, producer.sessionId(), true);
    position.checkSequence(producer);
    renewalNanos = System.nanoTime();
  }

  private void commitBatch(
      String firstRecordName, FeedAppender.DecodedBatch batch, KafkaCheckpoint next) {
    // The checks can outlast the lease, which its session then gets again.
    renewLeaseIfDue();
    var lease =
        new FeedApi.ProducerLease(
            source.dataset(), producer.producerId(), producer.lease().fenceToken());
    try {
      new FeedAppender(context)
          .appendBatch(lease, position.getNextSequence(), batch, Codec.toJson(next));
    } catch (FencelineException e) {
      throw new FencelineException(e.getErrorCode(), firstRecordName + ": " + e.getMessage(), e);
    }
    position.recordBatch(next);
    checkpoint = next;
  }

  /** Rethrows a fault of the source's options, which would skip every record. */
  private void skipRecord(KafkaCheckpoint next, FencelineException cause) {
    if (!source.skipInvalid()
        || cause.getErrorCode() == ErrorCode.INVALID_ARGUMENT
        || cause.getErrorCode() == ErrorCode.SCHEMA_MISMATCH) {
      throw cause;
    }
    checkpoint = next.withSkippedRecord();
    long skippedCount = checkpoint.skippedRecordCount();
    if (Long.bitCount(skippedCount) == 1) {
      LOGGER.warn("Skipped invalid record number {}: {}", skippedCount, cause.getMessage());
    }
  }

  private void saveCheckpointIfAhead() {
    if (!checkpoint.equals(position.getCheckpoint())) {
      position.saveCheckpoint(checkpoint);
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> getEndPositions(
      List<ConsumerRecord<byte[], byte[]>> records) {
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      positions.put(
          new TopicPartition(record.topic(), record.partition()),
          new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
    }
    return positions;
  }
}
