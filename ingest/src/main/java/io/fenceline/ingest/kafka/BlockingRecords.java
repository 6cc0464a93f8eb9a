package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The record at which each source has last failed, and whether {@code kafka resume} has skipped it.
 * So no error, whatever its code, stops a source for good. Thread-safe.
 */
record BlockingRecords(CatalogClient catalog) {
  private static final String NAMESPACE = "kafka-blocking-record";

  /** {@code error} is the source's error for the record. */
  record BlockingRecord(
      int partition,
      KafkaCheckpoint.RecordFingerprint fingerprint,
      String error,
      boolean isSkipped) {
    boolean isRecord(ConsumerRecord<byte[], byte[]> record) {
      return partition == record.partition()
          && fingerprint.offset() == record.offset()
          && fingerprint.equals(KafkaCheckpoint.RecordFingerprint.of(record));
    }
  }

  Optional<BlockingRecord> findRecord(KafkaSource source) {
    return findEntry(source).map(BlockingRecords::decodeRecord);
  }

  Optional<BlockingRecord> findSkippedRecord(KafkaSource source) {
    return findRecord(source).filter(BlockingRecord::isSkipped);
  }

  /** Keeps a skip of {@code record} that its session has not seen. */
  void saveFailure(KafkaSource source, ConsumerRecord<byte[], byte[]> record, String error) {
    var failure =
        new BlockingRecord(
            record.partition(), KafkaCheckpoint.RecordFingerprint.of(record), error, false);
    Optional<RegistryEntry> entry = findEntry(source);
    if (entry
        .map(BlockingRecords::decodeRecord)
        .filter(stored -> stored.equals(failure) || (stored.isSkipped() && stored.isRecord(record)))
        .isEmpty()) {
      saveRecord(source, failure, entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT));
    }
  }

  void skipRecord(KafkaSource source, BlockingRecord record) {
    saveRecord(
        source,
        new BlockingRecord(record.partition(), record.fingerprint(), record.error(), true),
        RegistryEntry.ANY_VERSION);
  }

  void deleteRecord(String dataset, String name) {
    catalog.call(new CatalogCommand.DeleteEntry(NAMESPACE, KafkaRegistry.getKey(dataset, name)));
  }

  private void saveRecord(KafkaSource source, BlockingRecord record, long expectedVersion) {
    catalog.putEntry(
        NAMESPACE, KafkaRegistry.getKey(source), Codec.encode(record), expectedVersion);
  }

  private Optional<RegistryEntry> findEntry(KafkaSource source) {
    return catalog.findEntry(NAMESPACE, KafkaRegistry.getKey(source));
  }

  private static BlockingRecord decodeRecord(RegistryEntry entry) {
    return entry.decodeValue(BlockingRecord.class);
  }
}
