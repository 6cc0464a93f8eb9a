package io.fenceline.gateway.ingest;

import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.datasets.LiveStreams;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.extensions.ModelRoutes;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.compaction.Compactor;
import io.fenceline.ingest.feed.FeedSpec;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.ingest.importer.LegacyRowRegistry;
import io.fenceline.ingest.importer.SpecRegistry;
import io.fenceline.ingest.kafka.KafkaRegistry;
import io.fenceline.ingest.kafka.KafkaSupervisor;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The routes that bring data in, and their background work: Kafka sources and compaction. */
public final class IngestRoutes implements RouteGroup {
  private final IngestContext context;
  private final DatasetGuard guard;
  private final LiveStreams streams;
  private final StorageUsage usage;
  private final RevisionChecks revisionChecks;
  private final LegacyRowRegistry legacyRows;
  private final PeriodicTask upgradeTask;
  private final Compactor compactor;
  private final RecordScanner scanner;
  private final KafkaSupervisor kafkaSupervisor;

  public IngestRoutes(
      NodeContext node,
      DatasetGuard guard,
      LiveStreams streams,
      StorageUsage usage,
      RecordScanner scanner) {
    this.scanner = scanner;
    this.usage = usage;
    this.guard = guard;
    this.streams = streams;
    context = IngestContext.open(node);
    legacyRows = new LegacyRowRegistry(context);
    upgradeTask =
        PeriodicTask.start("legacy-rows", Duration.ofSeconds(1), legacyRows::recordAfterUpgrade);
    compactor = new Compactor(context);
    revisionChecks = new RevisionChecks(context);
    kafkaSupervisor = new KafkaSupervisor(context, revisionChecks);
  }

  @Override
  public void registerRoutes(Router router) {
    new HistoryRoutes(context, streams, usage).registerRoutes(router);
    router.add(
        ImportApi.COMPACT,
        (_, request) -> new ImportApi.CompactResult(compactor.compactDataset(request.dataset())));
    new FeedRoutes(context, revisionChecks, legacyRows).registerRoutes(router);
    new ModelRoutes(context, guard, usage, scanner).registerRoutes(router);
    registerKafkaRoutes(router);
  }

  private void registerKafkaRoutes(Router router) {
    var registry = new KafkaRegistry(context.catalog());
    router.add(
        KafkaApi.LIST,
        (call, _) -> {
          // The statuses come first, so that a dataset that has just become private is omitted.
          List<KafkaApi.KafkaSourceStatus> statuses = registry.listStatuses();
          Set<String> unreadableNames = guard.findUnreadable(call.getPrincipal()).keySet();
          return new KafkaApi.KafkaSourceList(
              statuses.stream()
                  .filter(status -> !unreadableNames.contains(status.source().dataset()))
                  .toList());
        });
    router.add(
        KafkaApi.ADD,
        (_, source) -> {
          legacyRows.recordDatasets();
          registry.addSource(source.spec() == null ? source : resolveSpec(source));
          return new Empty();
        });
    router.add(
        KafkaApi.RESUME,
        (_, source) ->
            new KafkaApi.KafkaResumption(
                registry.resumeSource(source.dataset(), source.name()).orElse(null)));
    router.add(
        KafkaApi.REMOVE,
        (_, source) -> {
          registry.removeSource(source.dataset(), source.name());
          return new Empty();
        });
  }

  private KafkaApi.KafkaSource resolveSpec(KafkaApi.KafkaSource source) {
    var spec =
        FeedSpec.resolve(
            source.spec(),
            ReadOptions.orDefault(source.options()),
            () -> SpecRegistry.describeSpecs(context, source.dataset()));
    spec.checkKafkaSource();
    return source
        .withOptions(spec.options())
        .withRepeats(spec.selectRepeats(source.repeats()))
        .withSpec(null);
  }

  @Override
  public void close() {
    upgradeTask.close();
    kafkaSupervisor.close();
    compactor.close();
    context.close();
  }
}
