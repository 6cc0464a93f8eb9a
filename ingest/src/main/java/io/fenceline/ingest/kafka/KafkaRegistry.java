package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.KafkaApi.KafkaSourceStatus;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.CatalogQuery;
import io.fenceline.rpc.catalog.ProducerInfo;
import io.fenceline.rpc.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** The Kafka sources and their current errors, in the catalog's registry. Thread-safe. */
public final class KafkaRegistry {
  static final int FORMAT_VERSION = 1;

  private static final String SOURCES = "kafka-source";
  private static final String ERRORS = "kafka-error";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");

  private record StoredSource(int formatVersion, KafkaSource source) {}

  private final CatalogClient catalog;

  public KafkaRegistry(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /** Checks that the topic exists, makes the dataset live, and stores the source. */
  public void addSource(KafkaSource source) {
    if (!NAME.matcher(source.name()).matches()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid source name '%s': expected %s".formatted(source.name(), NAME));
    }
    RecordConverter.checkOptions(ReadOptions.orDefault(source.options()));
    new TopicReader(source, Map.of()).close();
    if (findProducer(source).isEmpty()) {
      openProducer(source, UUID.randomUUID().toString(), false);
    }
    byte[] value = Codec.encode(new StoredSource(FORMAT_VERSION, source));
    catalog.putEntry(
        SOURCES, getKey(source.dataset(), source.name()), value, RegistryEntry.ANY_VERSION);
  }

  public void removeSource(String dataset, String name) {
    catalog.call(new CatalogCommand.DeleteEntry(SOURCES, getKey(dataset, name)));
    catalog.call(new CatalogCommand.DeleteEntry(ERRORS, getKey(dataset, name)));
  }

  public List<KafkaSourceStatus> listStatuses() {
    return listSources().stream().map(this::readStatus).toList();
  }

  List<KafkaSource> listSources() {
    List<KafkaSource> sources = new ArrayList<>();
    for (RegistryEntry entry : catalog.listEntries(SOURCES, "")) {
      StoredSource stored = entry.decodeValue(StoredSource.class);
      checkFormatVersion(stored.formatVersion());
      sources.add(stored.source());
    }
    return sources;
  }

  ProducerInfo openProducer(KafkaSource source, String sessionId, boolean isResume) {
    return catalog.call(
        new CatalogCommand.OpenProducer(
            source.dataset(), Schema.of(), getProducerId(source), sessionId, isResume));
  }

  void recordError(KafkaSource source, String message) {
    catalog.putEntry(
        ERRORS,
        getKey(source.dataset(), source.name()),
        message.getBytes(UTF_8),
        RegistryEntry.ANY_VERSION);
  }

  void clearError(KafkaSource source) {
    catalog.call(new CatalogCommand.DeleteEntry(ERRORS, getKey(source.dataset(), source.name())));
  }

  static void checkFormatVersion(int formatVersion) {
    if (formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "A Kafka source has format_version=%d, expected %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  private KafkaSourceStatus readStatus(KafkaSource source) {
    var checkpoint =
        KafkaCheckpoint.parse(findProducer(source).map(ProducerInfo::checkpoint).orElse(null));
    String error =
        catalog
            .findEntry(ERRORS, getKey(source.dataset(), source.name()))
            .map(entry -> new String(entry.value(), UTF_8))
            .orElse(null);
    return new KafkaSourceStatus(
        source, checkpoint.nextOffsets(), checkpoint.skippedRecordCount(), error);
  }

  private Optional<ProducerInfo> findProducer(KafkaSource source) {
    return catalog.find(new CatalogQuery.GetProducer(source.dataset(), getProducerId(source)));
  }

  private static String getProducerId(KafkaSource source) {
    return "kafka-" + source.name();
  }

  private static String getKey(String dataset, String name) {
    return dataset + "/" + name;
  }
}
