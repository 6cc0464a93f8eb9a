package io.fenceline.ingest.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.kafka.KafkaCheckpoint.TopicIdentity;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads the metadata of a source's topic, and creates its consumer. Thread-safe. */
class TopicConnection implements AutoCloseable {
  private static final int METADATA_TIMEOUT_MILLIS = 10_000;

  /** {@code ledPartitions} are the partitions that have a leader. */
  record TopicState(TopicIdentity identity, List<TopicPartition> ledPartitions) {}

  private final KafkaSource source;
  private final Admin admin;

  TopicConnection(KafkaSource source) {
    this.source = source;
    admin = createClient(Admin::create);
  }

  /**
   * The consumer fetches {@code fetchByteCount} from all brokers together, or a batch from each.
   */
  KafkaConsumer<byte[], byte[]> createConsumer(long fetchByteCount) {
    long brokerCount =
        fetchDescription().partitions().stream().map(TopicPartitionInfo::leader).distinct().count();
    String maxByteCount = Long.toString(fetchByteCount / Math.max(1, brokerCount));
    var deserializer = new ByteArrayDeserializer();
    return createClient(properties -> {
      properties.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, maxByteCount);
      return new KafkaConsumer<>(properties, deserializer, deserializer);
    });
  }

  private TopicDescription fetchDescription() {
    try {
      var options = new DescribeTopicsOptions().timeoutMs(METADATA_TIMEOUT_MILLIS);
      var result = admin.describeTopics(List.of(source.topic()), options);
      return awaitResponse(requireNonNull(result.topicNameValues().get(source.topic())));
    } catch (ExecutionException e) {
      throw createError(
          e.getCause() instanceof UnknownTopicOrPartitionException
              ? "it does not exist"
              : describeCause(e));
    }
  }

  TopicState describeTopic() {
    TopicDescription topic = fetchDescription();
    Uuid topicId = requireNonNullElse(topic.topicId(), Uuid.ZERO_UUID);
    return new TopicState(
        new TopicIdentity(
            topicId.equals(Uuid.ZERO_UUID) ? null : topicId.toString(), topic.partitions().size()),
        topic.partitions().stream()
            .filter(info -> info.leader() != null && !info.leader().isEmpty())
            .map(info -> new TopicPartition(source.topic(), info.partition()))
            .toList());
  }

  /** Returns the oldest remaining offsets, without the partitions whose leaders do not answer. */
  Map<TopicPartition, Long> listStartOffsets(Collection<TopicPartition> partitions) {
    return listOffsets(partitions, OffsetSpec.earliest());
  }

  /** As {@link #listStartOffsets}, for the offsets after the last records. */
  Map<TopicPartition, Long> listEndOffsets(Collection<TopicPartition> partitions) {
    return listOffsets(partitions, OffsetSpec.latest());
  }

  /** As {@link #listEndOffsets}, but a partition ends where its first open transaction starts. */
  Map<TopicPartition, Long> listStableOffsets(Collection<TopicPartition> partitions) {
    return listOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
  }

  /** Returns the first offsets with a timestamp from {@code time} on, or -1 where none has. */
  Map<TopicPartition, Long> listFirstOffsets(Collection<TopicPartition> partitions, Instant time) {
    Map<TopicPartition, Long> offsets =
        listOffsets(partitions, OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli())));
    if (offsets.size() < partitions.size()) {
      throw createError("the leader of a partition does not answer");
    }
    return offsets;
  }

  /**
   * Returns the topic's {@code min.compaction.lag.ms} or {@link CompactionCheck#UNLIMITED_LAG}, or
   * nothing if the brokers refuse.
   */
  OptionalLong readMinCompactionLag() {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, source.topic());
    var options = new DescribeConfigsOptions().timeoutMs(METADATA_TIMEOUT_MILLIS);
    Config config;
    try {
      config =
          awaitResponse(
              requireNonNull(
                  admin.describeConfigs(List.of(resource), options).values().get(resource)));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException
          || e.getCause() instanceof UnsupportedVersionException) {
        return OptionalLong.empty();
      }
      throw createError(describeCause(e));
    }
    Function<String, Optional<String>> findValue =
        name -> Optional.ofNullable(config.get(name)).map(ConfigEntry::value);
    boolean isCompacted =
        findValue
            .apply(TopicConfig.CLEANUP_POLICY_CONFIG)
            .orElse("")
            .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    return OptionalLong.of(
        isCompacted
            ? Long.parseLong(findValue.apply(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG).orElse("0"))
            : CompactionCheck.UNLIMITED_LAG);
  }

  private Map<TopicPartition, Long> listOffsets(
      Collection<TopicPartition> partitions, OffsetSpec spec) {
    return listOffsets(partitions, spec, IsolationLevel.READ_UNCOMMITTED);
  }

  private Map<TopicPartition, Long> listOffsets(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolationLevel) {
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream().collect(Collectors.toMap(Function.identity(), _ -> spec)),
            new ListOffsetsOptions(isolationLevel).timeoutMs(METADATA_TIMEOUT_MILLIS));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      try {
        offsets.put(partition, awaitResponse(result.partitionResult(partition)).offset());
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof RetriableException)) {
          throw createError(describeCause(e));
        }
      }
    }
    return offsets;
  }

  FencelineException createError(String reason) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot read topic '%s' at %s: %s"
            .formatted(source.topic(), source.bootstrapServers(), reason));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private <T> T createClient(Function<Properties, T> factory) {
    try {
      return factory.apply(loadProperties());
    } catch (IOException | KafkaException e) {
      throw createError(describeCause(e));
    }
  }

  private static <T> T awaitResponse(KafkaFuture<T> response) throws ExecutionException {
    try {
      return response.get();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private static String describeCause(Exception failure) {
    return ExceptionUtils.getThrowableList(requireNonNullElse(failure.getCause(), failure)).stream()
        .map(cause -> requireNonNullElse(cause.getMessage(), cause.toString()))
        .distinct()
        .collect(Collectors.joining(": "));
  }

  private Properties loadProperties() throws IOException {
    Properties properties =
        KafkaClients.loadProperties(
            Map.of(
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "100",
                ConsumerConfig.METADATA_MAX_AGE_CONFIG, "10000",
                ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "100"),
            source.propertiesFile(),
            source.bootstrapServers());
    properties.setProperty(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    properties.setProperty(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    properties.setProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.setProperty(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return properties;
  }
}
