package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.feed.OptionalFields;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A source's durable position: the checkpoint of its last batch, or a later one in the registry,
 * which it reached without rows to commit.
 *
 * <p>Invariant: the registry's entry counts only until the producer commits its next batch or, if
 * it passes skipped records, until the source's options change. It is written by compare-and-set.
 * Not thread-safe.
 */
final class SourcePosition {
  private static final String NAMESPACE = "kafka-position";

  /** Stops the source while it has these {@code bootstrapServers} and this {@code topic}. */
  record Discontinuity(
      String bootstrapServers,
      String topic,
      String description,
      KafkaCheckpoint resumeCheckpoint) {}

  /**
   * A position with the settings that reached it.
   *
   * @param options null in an entry of release 0.4.0
   * @param schemaSettings the hash of the Avro settings; null in an entry of a release before 0.7.0
   */
  private record StoredPosition(
      long nextSequence,
      KafkaCheckpoint checkpoint,
      @Nullable Discontinuity discontinuity,
      @Nullable ReadOptions options,
      @Nullable Repeats repeats,
      @Nullable ContentHash schemaSettings) {}

  private final CatalogClient catalog;
  private final KafkaSource source;
  private final ReadOptions options;
  private StoredPosition position;
  private long entryVersion;

  /** Reads the position. {@code producer} is null if the source never had one. */
  SourcePosition(CatalogClient catalog, KafkaSource source, @Nullable ProducerInfo producer) {
    this.catalog = catalog;
    this.source = source;
    options = ReadOptions.orDefault(source.options());
    long nextSequence = producer == null ? 0 : producer.nextSequence();
    var checkpoint = KafkaCheckpoint.parseJson(producer == null ? null : producer.checkpoint());
    Optional<RegistryEntry> entry = catalog.findEntry(NAMESPACE, KafkaRegistry.getKey(source));
    entryVersion = entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
    position =
        entry
            .map(stored -> stored.decodeValue(StoredPosition.class))
            .filter(stored -> stored.nextSequence() == nextSequence)
            .filter(stored -> !hasSkippedWithOtherOptions(stored, checkpoint))
            .orElse(createPosition(nextSequence, checkpoint, null));
    position.checkpoint().checkFormatVersion();
    if (producer != null && producer.checkpoint() != null) {
      addUntrackedFields(producer.checkpoint());
    }
  }

  /** A field that the last batch's release did not track counts as seen if it has a column. */
  private void addUntrackedFields(String committedJson) {
    var fields = new OptionalFields(options);
    List<String> names =
        KafkaCheckpoint.listUntrackedNames(
            committedJson, fields.listAbsentNames(getCheckpoint().seenFields()));
    if (names.isEmpty()) {
      return;
    }
    List<String> columnNames =
        catalog.call(new CatalogQuery.GetDataset(source.dataset())).schema().columns().stream()
            .map(Schema.Column::name)
            .toList();
    List<String> storedNames = fields.listPresentNames(columnNames);
    position =
        new StoredPosition(
            position.nextSequence(),
            getCheckpoint().withSeenFields(names.stream().filter(storedNames::contains).toList()),
            position.discontinuity(),
            position.options(),
            position.repeats(),
            position.schemaSettings());
  }

  private boolean hasSkippedWithOtherOptions(StoredPosition stored, KafkaCheckpoint committed) {
    return stored.discontinuity() == null
        && stored.checkpoint().skippedRecordCount() > committed.skippedRecordCount()
        && stored.options() != null
        && (!stored.options().equals(options)
            || stored.repeats() != source.repeats()
            || (stored.schemaSettings() != null
                && !stored.schemaSettings().equals(hashSchemaSettings())));
  }

  private ContentHash hashSchemaSettings() {
    return ContentHash.of(
        Codec.toJson(Arrays.asList(source.schemaRegistry(), source.avroSchema())));
  }

  private StoredPosition createPosition(
      long nextSequence, KafkaCheckpoint checkpoint, @Nullable Discontinuity discontinuity) {
    return new StoredPosition(
        nextSequence, checkpoint, discontinuity, options, source.repeats(), hashSchemaSettings());
  }

  /** Returns the names of the dataset's sources that ever had a session, also removed ones. */
  static List<String> listSourceNames(CatalogClient catalog, String dataset) {
    String prefix = KafkaRegistry.getKey(dataset, "");
    return catalog.listEntries(NAMESPACE, prefix).stream()
        .map(entry -> entry.key().substring(prefix.length()))
        .toList();
  }

  KafkaCheckpoint getCheckpoint() {
    return position.checkpoint();
  }

  long getNextSequence() {
    return position.nextSequence();
  }

  Optional<Discontinuity> findDiscontinuity() {
    return Optional.ofNullable(position.discontinuity())
        .filter(found ->
            found.bootstrapServers().equals(source.bootstrapServers())
                && found.topic().equals(source.topic()));
  }

  /** Fails if a forced recovery has lost batches, which a new session must read again. */
  void checkSequence(ProducerInfo producer) {
    if (producer.nextSequence() != getNextSequence()) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "The catalog has next_sequence=%d, expected %d. The source restarts from its stored offsets"
              .formatted(producer.nextSequence(), getNextSequence()));
    }
  }

  /** Notes that the next batch was committed with {@code checkpoint}. */
  void recordBatch(KafkaCheckpoint checkpoint) {
    position = createPosition(getNextSequence() + 1, checkpoint, null);
  }

  /** Stores {@code checkpoint}, which no row may separate from the current one. */
  void saveCheckpoint(KafkaCheckpoint checkpoint) {
    savePosition(createPosition(getNextSequence(), checkpoint, null));
  }

  void saveDiscontinuity(DiscontinuityException failure) {
    var discontinuity =
        new Discontinuity(
            source.bootstrapServers(),
            source.topic(),
            failure.getDescription(),
            failure.getResumeCheckpoint());
    savePosition(createPosition(getNextSequence(), getCheckpoint(), discontinuity));
  }

  private void savePosition(StoredPosition next) {
    entryVersion =
        catalog
            .putEntry(NAMESPACE, KafkaRegistry.getKey(source), Codec.encode(next), entryVersion)
            .version();
    position = next;
  }
}
