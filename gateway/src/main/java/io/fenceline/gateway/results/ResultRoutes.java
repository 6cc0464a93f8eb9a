package io.fenceline.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.http.RequestMemory;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.table.ArrowWindowWriter;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.Publication;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;

/** Serves published windows. Blobs are reached only through the gate's publications. */
public final class ResultRoutes implements RouteGroup {
  /** A value of a download is decoded, copied into a batch, and encoded. */
  private static final int BYTES_PER_CELL = 3 * Double.BYTES;

  private final GateClient gate;
  private final SourceResolver sources;
  private final WindowReader reader;
  private final StreamPoller poller;
  private final ValueExplainer explainer;
  private final DriftMeter driftMeter;

  public ResultRoutes(
      ClusterClients cluster,
      CalendarRegistry calendars,
      FlowRegistry flowRegistry,
      RecordScanner scanner,
      DatasetGuard guard) {
    gate = cluster.gate();
    sources = new SourceResolver(gate, calendars, flowRegistry, guard);
    reader = new WindowReader(cluster);
    poller = new StreamPoller(gate, reader.getFetcher());
    explainer = new ValueExplainer(cluster, reader, scanner);
    driftMeter = new DriftMeter(cluster, reader);
  }

  @Override
  public void registerRoutes(Router router) {
    router.addStream(ResultApi.DOWNLOAD_RESULTS, this::sendRows);
    router.addStream(ResultApi.DOWNLOAD_HASHES, this::sendHashes);
    router.add(
        ResultApi.MEASURE_DRIFT,
        (call, request) ->
            driftMeter.measureDrift(sources.resolveSource(call, request.source()), request));
    router.addStream(
        ResultApi.SUBSCRIBE,
        (call, request) ->
            new SubscriptionSession(
                    gate, reader, poller, sources.resolveSource(call, request.source()), request)
                .serveSubscriber(call));
    router.add(
        ResultApi.EXPLAIN_VALUE,
        (call, request) ->
            explainer.explainValue(
                call.getMemory(), sources.resolveSource(call, request.source()), request));
  }

  private void sendRows(HttpCall call, ResultApi.DownloadRequest request) throws IOException {
    ResultSource source = sources.resolveSource(call, request.source());
    Stream<Publication> publications =
        gate.streamPublications(
            source.getFlowId(),
            source.selectLatestWindows(request.from(), request.to(), request.latestWindowCount()));
    RequestMemory memory = call.getMemory();
    memory.reserveBytes(
        TableWriter.getBufferByteCount(request.format()), MemoryBudget.Priority.DOWNLOAD);
    RowSelection selection = RowSelection.ofKeys(request.key());
    List<TableColumn> columns = ResultTable.listColumns(source.columns());
    if (request.format() == TableFormat.ARROW) {
      try (var writer =
          new ArrowWindowWriter(columns, call.openResponseBody(TableFormat.ARROW.getMediaType()))) {
        reader.readWindows(
            source.getFlowId(),
            publications,
            selection,
            selectKeys(request.key(), memory, writer::addWindow));
        writer.finishTable();
      }
    } else {
      try (TableWriter writer = TableWriter.openResponse(call, request.format(), columns)) {
        var table = new ResultTable(writer);
        reader.readWindows(
            source.getFlowId(),
            publications,
            selection,
            selectKeys(request.key(), memory, table::addWindow));
        table.flushWindows();
        writer.finishTable();
      }
    }
  }

  private interface WindowSink {
    void addWindow(WindowResult window) throws IOException;
  }

  private static WindowReader.WindowConsumer selectKeys(
      List<String> keys, RequestMemory memory, WindowSink sink) {
    var selector = new KeySelector(keys);
    return (blob, window) -> {
      WindowResult rows = selector.selectRows(blob.readWindow(window));
      memory.reserveAtLeast((long) BYTES_PER_CELL * rows.getRowCount() * rows.columns().length);
      sink.addWindow(rows);
    };
  }

  private void sendHashes(HttpCall call, ResultApi.HashesRequest request) throws IOException {
    ResultSource source = sources.resolveSource(call, request.source());
    Stream<Publication> publications =
        reader.streamPublications(source, request.from(), request.to());
    OutputStream output = call.openResponseBody("text/plain");
    reader.readWindows(
        source.getFlowId(),
        publications,
        RowSelection.HASHES_ONLY,
        (blob, window) ->
            output.write(
                (source.getWindowEnd(window) + " " + blob.getEntry(window).contentHash() + "\n")
                    .getBytes(UTF_8)));
  }
}
