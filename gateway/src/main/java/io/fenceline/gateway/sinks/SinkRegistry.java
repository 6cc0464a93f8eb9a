package io.fenceline.gateway.sinks;

import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The Kafka sinks and their progress, in the catalog's registry. Thread-safe. */
public record SinkRegistry(CatalogClient catalog) {
  private static final String SINKS = "kafka-sinks";
  private static final String PROGRESS = "kafka-sink-progress";
  private static final String SESSIONS = "kafka-sink-sessions";

  /**
   * What a sink's gateway last reported. It outlasts the sink, as the cursor in Kafka does.
   *
   * @param revision that of the sink which the report is about
   * @param lastWindowEnd never decreases
   */
  record Progress(
      long revision,
      State state,
      @Nullable Instant lastWindowEnd,
      String gateway,
      @Nullable String error) {
    Progress withLastWindowEnd(@Nullable Instant time) {
      return new Progress(revision, state, time, gateway, error);
    }
  }

  /**
   * The sessions that can have written a sink's cursor. A session stores its id before it writes,
   * so a cursor with another id comes from another catalog.
   */
  record Sessions(List<String> ids, long entryVersion) {}

  private record StoredSessions(List<String> ids) {}

  /** Returns the warnings of the cluster's status, which every reader sees. */
  public List<String> listWarnings() {
    return listStatuses().stream()
        .filter(status -> status.state() == State.FAILING)
        .map(status ->
            "Kafka sink %s is failing; see `fenceline sink list`".formatted(status.sink().name()))
        .toList();
  }

  List<StoredSink> listSinks() {
    return catalog.listEntries(SINKS, "").stream().map(SinkRegistry::decodeSink).toList();
  }

  Optional<StoredSink> findSink(String name) {
    return catalog.findEntry(SINKS, name).map(SinkRegistry::decodeSink);
  }

  /** Replaces the sink {@code name}, which {@code change} receives if it exists. */
  StoredSink updateSink(String name, UnaryOperator<@Nullable StoredSink> change) {
    while (true) {
      Optional<RegistryEntry> entry = catalog.findEntry(SINKS, name);
      StoredSink sink = change.apply(entry.map(SinkRegistry::decodeSink).orElse(null));
      if (sink == null) {
        throw new FencelineException(
            ErrorCode.NOT_FOUND, "Kafka sink '%s' does not exist".formatted(name));
      }
      if (VersionedRecords.compareAndSet(catalog, SINKS, name, sink, getVersion(entry))) {
        return sink;
      }
    }
  }

  void deleteSink(String name) {
    catalog.call(new CatalogCommand.DeleteEntry(SINKS, name));
  }

  List<SinkStatus> listStatuses() {
    return listSinks().stream().map(this::readStatus).toList();
  }

  SinkStatus readStatus(StoredSink stored) {
    Progress progress = findProgress(stored.sink()).orElse(null);
    if (progress == null || progress.revision() != stored.revision()) {
      Instant lastWindowEnd = progress == null ? null : progress.lastWindowEnd();
      return new SinkStatus(stored.sink(), State.STARTING, lastWindowEnd, null, null);
    }
    return new SinkStatus(
        stored.sink(),
        progress.state(),
        progress.lastWindowEnd(),
        progress.gateway(),
        progress.error());
  }

  Sessions readSessions(KafkaSink sink) {
    Optional<RegistryEntry> entry = catalog.findEntry(SESSIONS, getProgressKey(sink));
    return new Sessions(
        entry
            .map(each -> VersionedRecords.decode(each.value(), StoredSessions.class).ids())
            .orElse(List.of()),
        getVersion(entry));
  }

  /** Fails with {@code SEQUENCE_CONFLICT} if the sessions have changed since {@code previous}. */
  void replaceSessions(KafkaSink sink, Sessions previous, List<String> ids) {
    catalog.call(
        VersionedRecords.createPut(
            SESSIONS, getProgressKey(sink), new StoredSessions(ids), previous.entryVersion()));
  }

  boolean hasProgress(KafkaSink sink) {
    return findProgress(sink).isPresent();
  }

  @Nullable Instant findRecordedEnd(KafkaSink sink) {
    return findProgress(sink).map(Progress::lastWindowEnd).orElse(null);
  }

  /** Writes {@code progress} unless the catalog has it, or another gateway writes meanwhile. */
  void recordProgress(KafkaSink sink, Progress progress) {
    Optional<RegistryEntry> entry = catalog.findEntry(PROGRESS, getProgressKey(sink));
    Optional<Progress> recorded = entry.map(SinkRegistry::decodeProgress);
    Progress merged =
        progress.withLastWindowEnd(
            StoredSink.findLater(
                progress.lastWindowEnd(), recorded.map(Progress::lastWindowEnd).orElse(null)));
    if (!recorded.equals(Optional.of(merged))) {
      VersionedRecords.compareAndSet(
          catalog, PROGRESS, getProgressKey(sink), merged, getVersion(entry));
    }
  }

  private Optional<Progress> findProgress(KafkaSink sink) {
    return catalog.findEntry(PROGRESS, getProgressKey(sink)).map(SinkRegistry::decodeProgress);
  }

  private static String getProgressKey(KafkaSink sink) {
    return sink.topic() + "/" + sink.name();
  }

  private static long getVersion(Optional<RegistryEntry> entry) {
    return entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
  }

  private static StoredSink decodeSink(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), StoredSink.class);
  }

  private static Progress decodeProgress(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), Progress.class);
  }
}
