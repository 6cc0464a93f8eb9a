package io.fenceline.gateway.sinks;

import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.Layout;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.sinks.StoredSink.Cursor;
import io.fenceline.ingest.kafka.KafkaClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A sink's topic and cursor. The cursor is the metadata of a consumer group's offset, which Kafka
 * commits atomically with a transaction's records. Methods throw {@link KafkaException}. Not
 * thread-safe.
 */
final class SinkTopic implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Holds a record of Kafka's default {@code max.request.size}. */
  private static final long BUFFER_BYTE_COUNT = 1 << 20;

  /** For a properties file that sets the size of requests or batches. */
  private static final long LARGE_BUFFER_BYTE_COUNT = 8 << 20;

  private static final int MIN_BATCH_BYTE_COUNT = 1 << 10;
  private static final int MAX_BATCH_BYTE_COUNT = 128 << 10;

  private static final Map<String, String> DEFAULTS =
      Map.of(
          ProducerConfig.MAX_BLOCK_MS_CONFIG,
          Long.toString(TIMEOUT.toMillis()),
          // A new transaction is refused until the previous one is complete.
          ProducerConfig.RETRY_BACKOFF_MS_CONFIG,
          "5");

  private final TopicPartition cursorPartition;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SinkMemory memory = new SinkMemory();
  private final int partitionCount;
  private final long bufferByteCount;
  private boolean hasTransaction;

  SinkTopic(KafkaSink sink) {
    cursorPartition = new TopicPartition(sink.topic(), 0);
    Properties properties = loadProperties(sink);
    consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    try {
      partitionCount = consumer.partitionsFor(sink.topic(), TIMEOUT).size();
      int writtenCount = sink.layout() == Layout.WINDOWS ? 1 : Math.max(1, partitionCount);
      boolean hasCustomSizes =
          properties.containsKey(ProducerConfig.MAX_REQUEST_SIZE_CONFIG)
              || properties.containsKey(ProducerConfig.BATCH_SIZE_CONFIG);
      bufferByteCount =
          resolveSize(
              properties,
              ProducerConfig.BUFFER_MEMORY_CONFIG,
              hasCustomSizes ? LARGE_BUFFER_BYTE_COUNT : BUFFER_BYTE_COUNT);
      // Each partition can fill one batch while another is in flight.
      long batchByteCount =
          resolveSize(
              properties,
              ProducerConfig.BATCH_SIZE_CONFIG,
              Math.clamp(
                  bufferByteCount / 2 / writtenCount, MIN_BATCH_BYTE_COUNT, MAX_BATCH_BYTE_COUNT));
      long maxOpenBatchCount =
          Math.clamp(bufferByteCount / Math.max(1, batchByteCount), 1, writtenCount);
      // A whole window or a batch of a custom size may fit the topic's limit only if compressed.
      resolveCompression(
          properties, maxOpenBatchCount, hasCustomSizes || sink.layout() == Layout.WINDOWS);
      producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    } catch (RuntimeException e) {
      memory.close();
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      throw e;
    }
  }

  private static Properties loadProperties(KafkaSink sink) {
    Properties properties;
    try {
      properties =
          KafkaClients.loadProperties(DEFAULTS, sink.propertiesFile(), sink.bootstrapServers());
    } catch (IOException e) {
      throw new KafkaException(e);
    }
    // Neither part can contain a colon.
    String id = "fenceline-sink:%s:%s".formatted(sink.topic(), sink.name());
    properties.putAll(
        Map.of(
            ProducerConfig.TRANSACTIONAL_ID_CONFIG, id,
            ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true",
            ProducerConfig.ACKS_CONFIG, "all",
            ConsumerConfig.GROUP_ID_CONFIG, id,
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
            ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
            ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed"));
    return properties;
  }

  /** Sets the property {@code name} to {@code defaultSize} if it is absent, and returns it. */
  private static long resolveSize(Properties properties, String name, long defaultSize) {
    properties.putIfAbsent(name, Long.toString(defaultSize));
    return (Long) ConfigDef.parseType(name, properties.get(name), ConfigDef.Type.LONG);
  }

  /** Reserves the compressors. If they are optional and do not fit, turns compression off. */
  private void resolveCompression(Properties properties, long batchCount, boolean isRequired) {
    String type = properties.getProperty(ProducerConfig.COMPRESSION_TYPE_CONFIG);
    if ((type == null || !type.strip().equals("none"))
        && memory.tryReserveCompressors(batchCount, isRequired || type != null)) {
      properties.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    }
  }

  /** Describes a failure by its first cause, with a remedy where there is one. */
  static FencelineException createError(KafkaSink sink, KafkaException failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String remedy =
        cause instanceof RecordTooLargeException
            ? " Use the layout rows, select fewer keys or columns, or raise max.request.size in a properties file and the topic's max.message.bytes"
            : "";
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot write to topic '%s' at %s: %s%s"
            .formatted(
                sink.topic(),
                sink.bootstrapServers(),
                cause.getClass() == KafkaException.class ? cause.getMessage() : cause,
                remedy),
        failure);
  }

  void checkTopicExists() {
    if (partitionCount == 0) {
      throw new KafkaException("it does not exist");
    }
  }

  /** Must precede the first record. The reservation lasts until {@link #close}. */
  void reserveBuffers() {
    memory.reserveClients(bufferByteCount);
  }

  /** Ends the open transaction of every earlier writer of the sink, and refuses its later ones. */
  void fenceOtherWriters() {
    producer.initTransactions();
  }

  /** Returns the committed cursor, which stays current only after {@link #fenceOtherWriters}. */
  @Nullable Cursor readCursor() {
    OffsetAndMetadata offset;
    try {
      offset = consumer.committed(Set.of(cursorPartition), TIMEOUT).get(cursorPartition);
    } catch (TimeoutException _) {
      throw new KafkaException(
          "the brokers did not return the sink's cursor within %d s. If that lasts while they are up, they have left a transaction hanging. See 'Hanging transactions' in docs/kafka-sinks.md"
              .formatted(TIMEOUT.toSeconds()));
    }
    // A reset of the group's offsets leaves no metadata.
    return offset == null || offset.metadata().isEmpty()
        ? null
        : Codec.fromJson(offset.metadata(), Cursor.class);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed record fails the commit.
  void sendRecord(ProducerRecord<byte[], byte[]> record) {
    beginTransaction();
    producer.send(record);
  }

  /** Commits {@code cursor} and the records that were sent since the last commit, or neither. */
  void commitRecords(Cursor cursor) {
    beginTransaction();
    producer.sendOffsetsToTransaction(
        Map.of(cursorPartition, new OffsetAndMetadata(0, Codec.toJson(cursor))),
        consumer.groupMetadata());
    producer.commitTransaction();
    hasTransaction = false;
  }

  private void beginTransaction() {
    if (!hasTransaction) {
      producer.beginTransaction();
      hasTransaction = true;
    }
  }

  /** Aborts an open transaction if the brokers answer soon, since it blocks their consumers. */
  @Override
  public void close() {
    try {
      producer.close(hasTransaction ? Duration.ofSeconds(2) : Duration.ZERO);
    } finally {
      memory.close();
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
