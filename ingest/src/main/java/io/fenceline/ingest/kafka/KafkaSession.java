package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.ProducerInfo;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Appends a topic's records as one producer session. Confined to one thread.
 *
 * <p>Invariant: offsets are committed in the same catalog entry as their rows, and a session starts
 * from the committed offsets only after fencing its predecessor. Any failure ends the session.
 */
final class KafkaSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSession.class);
  private static final long RENEWAL_INTERVAL_NANOS = 2 * Times.SECOND;

  private final IngestContext context;
  private final KafkaRegistry registry;
  private final KafkaSource source;
  private final ReadOptions options;
  private final Map<String, Long> nextOffsets;
  private ProducerInfo producer;
  private long nextSequence;
  private long skippedRecordCount;

  KafkaSession(IngestContext context, KafkaRegistry registry, KafkaSource source) {
    this.context = context;
    this.registry = registry;
    this.source = source;
    options = ReadOptions.orDefault(source.options());
    producer = registry.openProducer(source, UUID.randomUUID().toString(), false);
    nextSequence = producer.nextSequence();
    var checkpoint = KafkaCheckpoint.parse(producer.checkpoint());
    nextOffsets = new TreeMap<>(checkpoint.nextOffsets());
    skippedRecordCount = checkpoint.skippedRecordCount();
  }

  void consumeUntil(BooleanSupplier isStopped) {
    try (var reader = new TopicReader(source, Map.copyOf(nextOffsets))) {
      for (int roundIndex = 0; !isStopped.getAsBoolean(); roundIndex++) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < RENEWAL_INTERVAL_NANOS
            && !isStopped.getAsBoolean()) {
          long pollNanos = System.nanoTime();
          appendRecords(reader.pollRecords());
          Futures.sleep(FeedApi.MIN_BATCH_INTERVAL.minusNanos(System.nanoTime() - pollNanos));
        }
        // Renewing only while the brokers answer makes results report an outage as silence.
        reader.assignPartitions();
        producer = registry.openProducer(source, producer.sessionId(), true);
        if (roundIndex == 0) {
          registry.clearError(source);
        }
      }
    }
    context
        .catalog()
        .call(
            new CatalogCommand.CloseProducer(
                source.dataset(), producer.producerId(), producer.lease().fenceToken()));
  }

  /** Bisects records that do not decode together, so that all before an invalid one are kept. */
  private void appendRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    if (records.isEmpty()) {
      return;
    }
    Schema schema = context.getSchema(source.dataset());
    RecordBatch batch;
    try {
      batch = decodeRecords(records, schema);
    } catch (FencelineException e) {
      if (records.size() == 1) {
        skipRecord(records.getFirst(), e);
      } else {
        appendRecords(records.subList(0, records.size() / 2));
        appendRecords(records.subList(records.size() / 2, records.size()));
      }
      return;
    }
    records.forEach(this::advanceOffset);
    var lease =
        new FeedApi.ProducerLease(
            source.dataset(), producer.producerId(), producer.lease().fenceToken());
    new FeedAppender(context)
        .appendBatch(
            lease, nextSequence++, batch, KafkaCheckpoint.format(nextOffsets, skippedRecordCount));
  }

  private void skipRecord(ConsumerRecord<byte[], byte[]> record, FencelineException cause) {
    if (!source.skipInvalid()) {
      throw cause;
    }
    advanceOffset(record);
    skippedRecordCount++;
    if (Long.bitCount(skippedRecordCount) == 1) {
      LOGGER.warn("Skipped invalid record number {}: {}", skippedRecordCount, cause.getMessage());
    }
  }

  private void advanceOffset(ConsumerRecord<byte[], byte[]> record) {
    nextOffsets.put(TopicReader.getPartitionName(record), record.offset() + 1);
  }

  private RecordBatch decodeRecords(List<ConsumerRecord<byte[], byte[]>> records, Schema schema) {
    String name =
        TopicReader.getPartitionName(records.getFirst()) + " offset " + records.getFirst().offset();
    var lines = new ByteArrayOutputStream();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (!isJsonObject(record.value())) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT, name + ": the value is not one JSON object");
      }
      lines.writeBytes(record.value());
      lines.write('\n');
    }
    return new FeedDecoder(schema, options).decodeBatch(SourceFile.of(name, lines.toByteArray()));
  }

  private static boolean isJsonObject(byte @Nullable [] value) {
    if (value == null) {
      return false;
    }
    try (JsonParser parser = Codec.getJsonMapper().createParser(value)) {
      return parser.nextToken() == JsonToken.START_OBJECT
          && parser.skipChildren().nextToken() == null;
    } catch (JacksonException e) {
      return false;
    }
  }
}
