package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.KafkaApi.KafkaSourceStatus;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.OptionalFields;
import io.fenceline.ingest.kafka.SourcePosition.Discontinuity;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.RepeatRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** The Kafka sources and their current errors, in the catalog's registry. Thread-safe. */
public final class KafkaRegistry {
  private static final int FORMAT_VERSION = 1;
  private static final String SOURCES = "kafka-source";
  private static final String ERRORS = "kafka-error";
  private static final String TOPIC_LOCKS = "kafka-topic-claim";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");

  private record StoredSource(int formatVersion, KafkaSource source) {}

  private final CatalogClient catalog;
  private final BlockingRecords blockingRecords;

  public KafkaRegistry(CatalogClient catalog) {
    this.catalog = catalog;
    blockingRecords = new BlockingRecords(catalog);
  }

  BlockingRecords getBlockingRecords() {
    return blockingRecords;
  }

  /** Checks that the topic exists, makes the dataset live, and stores the source. */
  public void addSource(KafkaSource source) {
    if (!NAME.matcher(source.name()).matches()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid source name '%s': expected %s".formatted(source.name(), NAME));
    }
    ReadOptions options = ReadOptions.orDefault(source.options());
    options.checkUnnamedSource("A Kafka source");
    RecordConverter.checkOptions(options);
    var _ = new KafkaValueReader(source);
    KafkaCheckpoint.TopicIdentity identity;
    try (var connection = new TopicConnection(source)) {
      connection.createConsumer(TopicReader.TARGET_POLL_BYTE_COUNT).close();
      identity = connection.describeTopic().identity();
    }
    KafkaCheckpoint checkpoint = readPosition(source).getCheckpoint();
    boolean hasRecordIds =
        hasTopic(checkpoint, source.topic(), identity)
            && checkpoint.seenFields().contains(ReadOptions.RECORD_ID);
    if (!hasRecordIds && !isRegistered(source)) {
      checkRepeatedTopic(source, identity);
    }
    if (findProducer(source).isEmpty()) {
      openProducer(source, UUID.randomUUID().toString(), false);
    }
    // Other settings may read the record.
    blockingRecords.deleteRecord(source.dataset(), source.name());
    byte[] value = Codec.encode(new StoredSource(FORMAT_VERSION, source));
    catalog.putEntry(SOURCES, getKey(source), value, RegistryEntry.ANY_VERSION);
  }

  /** Refuses a source that would store another name's records again as separate records. */
  private void checkRepeatedTopic(KafkaSource source, KafkaCheckpoint.TopicIdentity identity) {
    if (identity.topicId() == null || ReadOptions.orDefault(source.options()).recordId() != null) {
      return;
    }
    RepeatRule rule =
        source.repeats() == null
            ? catalog.call(new CatalogQuery.GetRepeatRule(source.dataset(), null))
            : IngestContext.toRepeatRule(source.repeats());
    if (rule != RepeatRule.RECORDS) {
      return;
    }
    // Of concurrent requests, the later one sees the lock of the earlier.
    String lockKey = source.dataset() + "/" + identity.topicId();
    while (true) {
      Optional<RegistryEntry> lock = catalog.findEntry(TOPIC_LOCKS, lockKey);
      checkOtherSources(
          source,
          identity,
          lock.map(entry -> new String(entry.value(), UTF_8))
              .filter(name ->
                  findTopic(source.dataset(), name).map(source.topic()::equals).orElse(true)));
      try {
        catalog.putEntry(
            TOPIC_LOCKS,
            lockKey,
            source.name().getBytes(UTF_8),
            lock.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT));
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  private Optional<String> findTopic(String dataset, String name) {
    return catalog
        .findEntry(SOURCES, getKey(dataset, name))
        .map(entry -> decodeSource(entry).topic());
  }

  private void checkOtherSources(
      KafkaSource source, KafkaCheckpoint.TopicIdentity identity, Optional<String> holderName) {
    // A registered source may not have had a session or a batch yet.
    List<String> readerNames =
        listSources().stream()
            .filter(other -> other.dataset().equals(source.dataset()))
            .filter(other -> other.topic().equals(source.topic()))
            .filter(other ->
                other.bootstrapServers().equals(source.bootstrapServers())
                    || hasTopic(readPosition(other).getCheckpoint(), source.topic(), identity))
            .map(KafkaSource::name)
            .collect(Collectors.toCollection(ArrayList::new));
    holderName.ifPresent(readerNames::add);
    var names = new TreeSet<>(readerNames);
    // Of several removed names that have all stored records, any one may continue.
    if (!hasTopic(readBatchCheckpoint(source.dataset(), source.name()), source.topic(), identity)) {
      names.addAll(SourcePosition.listSourceNames(catalog, source.dataset()));
    }
    names.remove(source.name());
    for (String name : names) {
      KafkaCheckpoint checkpoint = readBatchCheckpoint(source.dataset(), name);
      if ((readerNames.contains(name) || hasTopic(checkpoint, source.topic(), identity))
          && !checkpoint.seenFields().contains(ReadOptions.RECORD_ID)) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "Source '%s' stores records of topic '%s' in dataset '%s', and without record ids a new source would store them twice. Continue with --name %1$s, or use another dataset"
                .formatted(name, source.topic(), source.dataset()));
      }
    }
  }

  private KafkaCheckpoint readBatchCheckpoint(String dataset, String name) {
    return KafkaCheckpoint.parseJson(
        findProducer(dataset, name).map(ProducerInfo::checkpoint).orElse(null));
  }

  static boolean hasTopic(
      KafkaCheckpoint checkpoint, String topic, KafkaCheckpoint.TopicIdentity identity) {
    var known = checkpoint.topics().get(topic);
    return known != null && Objects.equals(known.topicId(), identity.topicId());
  }

  /** Ends the source's lease before its lock, so that a successor's check sees its last batch. */
  public void removeSource(String dataset, String name) {
    catalog.call(new CatalogCommand.DeleteEntry(SOURCES, getKey(dataset, name)));
    findProducer(dataset, name).ifPresent(producer -> closeProducer(dataset, producer));
    for (RegistryEntry lock : catalog.listEntries(TOPIC_LOCKS, dataset + "/")) {
      if (new String(lock.value(), UTF_8).equals(name)) {
        catalog.call(new CatalogCommand.DeleteEntry(TOPIC_LOCKS, lock.key()));
      }
    }
    catalog.call(new CatalogCommand.DeleteEntry(ERRORS, getKey(dataset, name)));
    blockingRecords.deleteRecord(dataset, name);
  }

  /**
   * Lets a source continue past its discontinuity, or past the record that its error names. Returns
   * the description of that loss, if there is one.
   */
  public Optional<String> resumeSource(String dataset, String name) {
    KafkaSource source =
        catalog
            .findEntry(SOURCES, getKey(dataset, name))
            .map(KafkaRegistry::decodeSource)
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.NOT_FOUND,
                    "Dataset '%s' has no Kafka source '%s'".formatted(dataset, name)));
    SourcePosition position = readPosition(source);
    Optional<Discontinuity> discontinuity =
        position.findDiscontinuity().map(found -> updateDiscontinuity(source, position, found));
    discontinuity.ifPresent(found ->
        position.saveCheckpoint(
            found
                .resumeCheckpoint()
                .withMissingPositions(source.topic(), position.getCheckpoint())));
    return discontinuity
        .map(Discontinuity::description)
        .or(() -> skipBlockingRecord(source, position));
  }

  private Optional<String> skipBlockingRecord(KafkaSource source, SourcePosition position) {
    Optional<BlockingRecords.BlockingRecord> record =
        findError(source).flatMap(error -> findBlockingRecord(source, position, error));
    record.ifPresent(found -> blockingRecords.skipRecord(source, found));
    return record.map(found ->
        "Skipping %s-%d offset %d, which failed with: %s"
            .formatted(
                source.topic(), found.partition(), found.fingerprint().offset(), found.error()));
  }

  /** Returns the record that has caused {@code error}, unless the source has passed it since. */
  private Optional<BlockingRecords.BlockingRecord> findBlockingRecord(
      KafkaSource source, SourcePosition position, String error) {
    return blockingRecords
        .findRecord(source)
        .filter(record -> record.error().equals(error))
        .filter(record ->
            position
                .getCheckpoint()
                .findPosition(new TopicPartition(source.topic(), record.partition()))
                .filter(next -> next.offset() > record.fingerprint().offset())
                .isEmpty());
  }

  private Optional<String> findError(KafkaSource source) {
    return catalog.findEntry(ERRORS, getKey(source)).map(entry -> new String(entry.value(), UTF_8));
  }

  private static Discontinuity updateDiscontinuity(
      KafkaSource source, SourcePosition position, Discontinuity discontinuity) {
    try (var connection = new TopicConnection(source)) {
      return TopicReader.addLaterDeletions(connection, position.getCheckpoint(), discontinuity);
    } catch (FencelineException e) {
      // The brokers are unreachable. If more offsets are lost, the source stops again.
      return discontinuity;
    }
  }

  public List<KafkaSourceStatus> listStatuses() {
    return listSources().stream().map(this::readStatus).toList();
  }

  /** Returns the warnings of the cluster's status, which every reader sees. */
  public List<String> listWarnings() {
    return listSources().stream()
        .filter(source ->
            findError(source).isPresent() || readPosition(source).findDiscontinuity().isPresent())
        .map(source ->
            "Kafka source %s of dataset %s is not reading all records; see `fenceline kafka list`"
                .formatted(source.name(), source.dataset()))
        .toList();
  }

  List<KafkaSource> listSources() {
    return catalog.listEntries(SOURCES, "").stream().map(KafkaRegistry::decodeSource).toList();
  }

  SourcePosition readPosition(KafkaSource source) {
    return new SourcePosition(catalog, source, findProducer(source).orElse(null));
  }

  boolean isRegistered(KafkaSource source) {
    return findTopic(source.dataset(), source.name()).equals(Optional.of(source.topic()));
  }

  /** Checks the source after the grant, since {@link #removeSource} ends only an earlier lease. */
  ProducerInfo acquireLease(KafkaSource source, String sessionId, boolean isResume) {
    ProducerInfo producer = openProducer(source, sessionId, isResume);
    if (!isRegistered(source)) {
      closeProducer(source.dataset(), producer);
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN, "Kafka source '%s' was removed".formatted(source.name()));
    }
    return producer;
  }

  void closeProducer(String dataset, ProducerInfo producer) {
    catalog.call(
        new CatalogCommand.CloseProducer(
            dataset, producer.producerId(), producer.lease().fenceToken()));
  }

  private ProducerInfo openProducer(KafkaSource source, String sessionId, boolean isResume) {
    return catalog.call(
        new CatalogCommand.OpenProducer(
            source.dataset(),
            Schema.of(),
            getProducerId(source.name()),
            sessionId,
            isResume,
            IngestContext.toRepeatRule(source.repeats()),
            null));
  }

  void recordError(KafkaSource source, String message) {
    catalog.putEntry(ERRORS, getKey(source), message.getBytes(UTF_8), RegistryEntry.ANY_VERSION);
  }

  void clearError(KafkaSource source) {
    catalog.call(new CatalogCommand.DeleteEntry(ERRORS, getKey(source)));
  }

  private static KafkaSource decodeSource(RegistryEntry entry) {
    StoredSource stored = entry.decodeValue(StoredSource.class);
    if (stored.formatVersion() != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "A Kafka source has format_version=%d, expected %d"
              .formatted(stored.formatVersion(), FORMAT_VERSION));
    }
    return stored.source();
  }

  private KafkaSourceStatus readStatus(KafkaSource source) {
    SourcePosition position = readPosition(source);
    KafkaCheckpoint checkpoint = position.getCheckpoint();
    String error =
        position
            .findDiscontinuity()
            .map(found ->
                "%s. Retention can delete more records while the source is stopped. To accept this and continue, run: fenceline kafka resume %s %s"
                    .formatted(found.description(), source.dataset(), source.name()))
            .or(() -> findError(source).map(text -> text + describeSkip(source, position, text)))
            .orElse(null);
    return new KafkaSourceStatus(
        source,
        checkpoint.nextOffsets(),
        checkpoint.skippedRecordCount(),
        new OptionalFields(ReadOptions.orDefault(source.options()))
            .listAbsentNames(checkpoint.seenFields()),
        checkpoint.notes(),
        error);
  }

  private String describeSkip(KafkaSource source, SourcePosition position, String error) {
    return findBlockingRecord(source, position, error)
        .map(record ->
            ". To drop only %s-%d offset %d, run: fenceline kafka resume %s %s"
                .formatted(
                    source.topic(),
                    record.partition(),
                    record.fingerprint().offset(),
                    source.dataset(),
                    source.name()))
        .orElse("");
  }

  private Optional<ProducerInfo> findProducer(KafkaSource source) {
    return findProducer(source.dataset(), source.name());
  }

  private Optional<ProducerInfo> findProducer(String dataset, String name) {
    return catalog.find(new CatalogQuery.GetProducer(dataset, getProducerId(name)));
  }

  private static String getProducerId(String name) {
    return "kafka-" + name;
  }

  static String getKey(KafkaSource source) {
    return getKey(source.dataset(), source.name());
  }

  static String getKey(String dataset, String name) {
    return dataset + "/" + name;
  }
}
