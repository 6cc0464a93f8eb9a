package io.fenceline.gateway.ingest;

import io.fenceline.client.ingest.ImportApi;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.compaction.Compactor;
import io.fenceline.ingest.history.Importer;
import io.fenceline.rpc.cluster.NodeContext;

/** The routes that bring data in, and the background compaction of what they append. */
public final class IngestRoutes implements RouteGroup {
  private final IngestContext context;
  private final Compactor compactor;

  public IngestRoutes(NodeContext node) {
    context = IngestContext.open(node);
    compactor = new Compactor(context);
  }

  @Override
  public void registerRoutes(Router router) {
    var importer = new Importer(context);
    router.add(
        ImportApi.IMPORT, (call, request) -> importer.importFiles(request, call.openRequestBody()));
    router.add(
        ImportApi.COMPACT,
        (_, request) -> new ImportApi.CompactResult(compactor.compactDataset(request.dataset())));
    new FeedRoutes(context).registerRoutes(router);
  }

  @Override
  public void close() {
    compactor.close();
    context.close();
  }
}
