package io.fenceline.gateway.ingest;

import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.datasets.DatasetRoutes;
import io.fenceline.gateway.datasets.LiveStreams;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.importer.ImportAuthority;
import io.fenceline.ingest.importer.Importer;
import io.fenceline.ingest.importer.Reverter;
import io.fenceline.ingest.importer.SpecRegistry;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Set;

/** Imports and reverts a dataset's history. */
final class HistoryRoutes implements RouteGroup {
  private final IngestContext context;
  private final LiveStreams streams;
  private final StorageUsage usage;
  private final Importer importer;
  private final FlowClient flows;

  HistoryRoutes(IngestContext context, LiveStreams streams, StorageUsage usage) {
    this.usage = usage;
    this.context = context;
    this.streams = streams;
    flows = new FlowClient(context.node());
    var calendars = new CalendarRegistry(context.catalog(), new CalendarClient(context.catalog()));
    importer =
        new Importer(
            context, context.node()::isAtLeast, calendars::findCalendar, calendars::findTimeZone);
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(ImportApi.IMPORT, this::importFiles);
    router.add(
        ImportApi.LIST_SPECS,
        (_, request) -> {
          var _ = context.catalog().call(new CatalogQuery.GetDataset(request.dataset()));
          return new ImportApi.SourceSpecList(
              SpecRegistry.describeSpecs(context, request.dataset()));
        });
    router.add(DatasetApi.REVERT_DATASET, this::revertDataset);
  }

  private ImportResult importFiles(HttpCall call, ImportRequest request) throws IOException {
    String name = request.dataset();
    Author author = DatasetGuard.createAuthor(call, request.isPrivate());
    var readers = new ArrayList<LiveStreams.Reader>();
    var authority =
        new ImportAuthority(
            author.withImportOptions(
                usage.findDatasetByteLimit(call.getPrincipal(), name), request.stopStreams()),
            byteCount -> {
              call.finishUpload();
              usage.checkImport(call.getPrincipal(), name, byteCount);
            },
            () -> readers.addAll(streams.checkReaders(name, request.stopStreams())));
    ImportResult result = importer.importFiles(request, authority, call.openRequestBody());
    if (result.rowCount() == 0) {
      call.finishUpload();
    }
    if (request.stopStreams()) {
      streams.finishStops(call.getPrincipal(), name, readers);
    }
    if (request.isPrivate() && result.rowCount() == 0) {
      DatasetGuard.makePrivate(context.catalog(), author, name);
    }
    if (request.sparse()) {
      context.catalog().call(new CatalogCommand.MarkSparse(name));
    }

    call.setChangeOutcome(
        result.rowCount() == 0 && !request.sparse() && !request.isPrivate()
            ? null
            : "%d rows from %d files, time zone data %s"
                .formatted(
                    result.rowCount(), result.fileCount(), TimeZoneRules.getDatabaseVersion()));
    return result;
  }

  private SnapshotSummary revertDataset(HttpCall call, DatasetApi.RevertRequest request) {
    boolean isEmpty = request.to().equals(DatasetApi.RevertRequest.EMPTY);
    Arguments.checkArgument(
        isEmpty || request.to().matches("[0-9a-f]{64}"),
        "Invalid --to '%.80s': expected an id from `snapshot list`, or empty"
            .formatted(request.to()));
    var readers = new ArrayList<LiveStreams.Reader>();
    Snapshot snapshot =
        new Reverter(context)
            .revertDataset(
                request.dataset(),
                isEmpty ? null : ContentHash.parse(request.to()),
                resolveIdempotencyKey(request),
                request.stopStreams() ? call.getPrincipal().name() : null,
                () ->
                    readers.addAll(streams.checkReaders(request.dataset(), request.stopStreams())));
    flows.propagateReverts();
    if (request.stopStreams()) {
      streams.finishStops(call.getPrincipal(), request.dataset(), readers);
    }
    call.setChangeOutcome("snapshot " + snapshot.snapshotId());
    return DatasetRoutes.describeSnapshot(snapshot, Set.of());
  }

  /**
   * Derives a missing key from the target. If the dataset has changed since a revert with that key,
   * the request can be a delayed repeat or a new revert, and is refused.
   */
  private String resolveIdempotencyKey(DatasetApi.RevertRequest request) {
    if (request.idempotencyKey() != null) {
      return request.idempotencyKey();
    }
    String name = request.dataset();
    String key = "default/" + request.to();
    for (Snapshot earlier : context.catalog().call(new CatalogQuery.FindRevert(name, key))) {
      DatasetInfo reverted = earlier.findDataset(name).orElseThrow();
      DatasetInfo current = context.catalog().call(new CatalogQuery.GetDataset(name));
      Arguments.checkArgument(
          current.datasetId().equals(reverted.datasetId())
              && current.chainHead().equals(reverted.chainHead())
              && (reverted.isLive() || current.frontier() == reverted.frontier()),
          "Dataset '%s' was already reverted to %s, and has changed since. To drop those changes too, pass a new idempotency_key"
              .formatted(name, request.to()));
    }
    return key;
  }
}
