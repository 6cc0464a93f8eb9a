package io.fenceline.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.TableFormat;
import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.PackedWindowWriter;
import io.fenceline.client.results.ResultApi;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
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
import io.fenceline.gateway.parquet.ParquetUrls;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.gateway.table.ArrowWindowWriter;
import io.fenceline.gateway.table.TableWriter;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves published windows. Blobs are reached only through the gate's publications. */
public final class ResultRoutes implements RouteGroup {
  private static final int MIN_PACKED_KEY_COUNT = 100;

  private final ClusterClients cluster;
  private final GateClient gate;
  private final FlowClient flows;
  private final Previews previews;
  private final SourceResolver sources;
  private final LatestWindows latestWindows;
  private final WindowReader reader;
  private final ResultPrefetcher prefetcher;
  private final Subscriptions subscriptions;
  private final ValueExplainer explainer;
  private final DriftMeter driftMeter;
  private final ResultFileRoutes fileRoutes;

  public ResultRoutes(
      ClusterClients cluster,
      CalendarRegistry calendars,
      FlowRegistry flowRegistry,
      RecordScanner scanner,
      DatasetGuard guard,
      Previews previews,
      ParquetUrls urls) {
    this.previews = previews;
    this.cluster = cluster;
    gate = cluster.gate();
    flows = new FlowClient(cluster.node());
    sources = new SourceResolver(gate, calendars, flowRegistry, guard);
    latestWindows = new LatestWindows(gate, flows, sources);
    reader = new WindowReader(cluster);
    prefetcher = new ResultPrefetcher(new ResultStorage.Cluster(cluster), reader.getFetcher());
    gate.setAwaitedRunListener(prefetcher::handleAwaitedRun);
    subscriptions = new Subscriptions(cluster, flows, sources, reader);
    explainer = new ValueExplainer(cluster, reader, scanner, flowRegistry);
    driftMeter = new DriftMeter(cluster, reader);
    fileRoutes = new ResultFileRoutes(gate, flows, sources, reader, urls);
  }

  @Override
  public void registerRoutes(Router router) {
    router.addStream(ResultApi.DOWNLOAD_RESULTS, this::sendRows);
    router.addStream(ResultApi.DOWNLOAD_HASHES, this::sendHashes);
    router.add(ResultApi.MEASURE_DRIFT, this::measureDrift);
    router.addStream(ResultApi.SUBSCRIBE, this::serveSubscriber);
    router.add(ResultApi.EXPLAIN_VALUE, this::explainValue);
    fileRoutes.registerRoutes(router);
  }

  private DriftReport measureDrift(HttpCall call, ResultApi.DriftRequest request)
      throws IOException {
    ResultSource newest =
        sources
            .resolveVersions(
                call,
                request.source(),
                version -> version.scope().end() == WindowRange.UNBOUNDED_END)
            .getLast();
    return driftMeter.measureDrift(newest.withScope(WindowRange.ALL).requirePublished(), request);
  }

  public Subscriptions getSubscriptions() {
    return subscriptions;
  }

  private void serveSubscriber(HttpCall call, ResultApi.SubscribeRequest request)
      throws IOException {
    SubscriptionSession session = subscriptions.openSession(call, request);
    ResultSource source = session.getSource();
    if (source.isPreview()) {
      WindowRange windows = source.selectReadableWindows(session.getAfter(), request.to());
      try (var preview = openPreview(source, windows)) {
        session.servePreview(call, preview);
      }
    } else {
      session.serveSubscriber(call);
    }
  }

  private Explanation explainValue(HttpCall call, ResultApi.ExplainRequest request)
      throws IOException {
    ResultSource source =
        ResultSource.findVersion(
            sources.resolveVersions(
                call,
                request.source(),
                version -> version.scope().contains(version.findWindow(request.windowEnd()))),
            request.windowEnd());
    return explainer.explainValue(call.getMemory(), source.requirePublished(), request);
  }

  private static Predicate<ResultSource> selectOverlapping(
      @Nullable Instant from, @Nullable Instant to) {
    return version -> !version.selectReadableWindows(from, to).isEmpty();
  }

  private List<ResultSource> resolvePublishedVersions(
      HttpCall call, String reference, @Nullable Instant from, @Nullable Instant to) {
    return sources.resolvePublishedVersions(call, flows, reference, selectOverlapping(from, to));
  }

  private WindowReader getReader(HttpCall call) {
    return reader.limitToShare(call.getPrincipal().name());
  }

  private PreviewReader openPreview(ResultSource source, WindowRange windows) {
    return new PreviewReader(gate, reader, previews, source.run(), windows);
  }

  /** Lists or computes the first windows at once, so that a failure precedes the response. */
  private WindowScan openScan(
      HttpCall call,
      List<ResultSource> versions,
      Function<ResultSource, WindowRange> windowSelector) {
    if (versions.getFirst().isPreview()) {
      return openPreview(versions.getFirst(), windowSelector.apply(versions.getFirst()))
          .awaitWindows();
    }
    List<Stream<Publication>> publications =
        versions.stream()
            .map(version ->
                gate.streamPublications(version.getFlowId(), windowSelector.apply(version)))
            .toList();
    return (selection, consumer) -> {
      for (int index = 0; index < versions.size(); index++) {
        getReader(call)
            .readWindows(
                versions.get(index).getFlowId(), publications.get(index), selection, consumer);
      }
    };
  }

  private void sendRows(HttpCall call, ResultApi.DownloadRequest received) throws IOException {
    ResultApi.DownloadRequest request = latestWindows.resolveDownload(call, received);
    List<ResultSource> versions =
        resolvePublishedVersions(call, request.source(), request.from(), request.to());
    List<String> columns = versions.getFirst().selectColumns(request.column());
    WindowRange published =
        versions.getFirst().isFlowVersion()
            ? new PublishedRanges(gate, flows, versions)
                .selectRange(request.from(), request.to(), call::setResponseNote)
            : WindowRange.ALL;
    Function<ResultSource, WindowRange> windowSelector =
        version -> version.selectReadableWindows(request.from(), request.to()).intersect(published);
    try (var _ = cluster.node().getMetrics().getHistogram("download").startRecording();
        WindowScan scan = openScan(call, versions, windowSelector)) {
      // Apart from its spans, the thread blocks only on the client's connection.
      try (var _ = Trace.enterPhase(Phase.DOWNLOAD)) {
        writeRows(call, request, scan, versions.getFirst(), columns);
      }
    }
    RunStatus run = versions.getFirst().run();
    if (!versions.getFirst().isFlowVersion()
        && run.finishTime() != null
        && run.owner().equals(call.getPrincipal().name())) {
      gate.reportDownload(run.runId(), System.nanoTime() - call.getArrivalNanos());
      if (request.key().isEmpty() && request.from() == null) {
        prefetcher.recordDownload(run.owner());
      }
    }
  }

  private static void writeRows(
      HttpCall call,
      ResultApi.DownloadRequest request,
      WindowScan scan,
      ResultSource source,
      List<String> outputNames)
      throws IOException {
    RequestMemory memory = call.getMemory();
    memory.reserveBytes(
        TableWriter.getBufferByteCount(request.format()), MemoryBudget.Priority.DOWNLOAD);
    RowSelection selection = RowSelection.ofKeys(request.key());
    UnaryOperator<WindowReader.WindowConsumer> withReservation =
        writer -> new DownloadConsumer(memory, request.key().size(), outputNames.size(), writer);
    if (request.format() == TableFormat.ARROW
        && hasWideWindows(source, request.key())
        && call.selectContentCoding(PackedWindowWriter.CONTENT_CODING)) {
      try (var writer =
          new PackedWindowWriter(
              outputNames,
              call.openResponseBody(TableFormat.ARROW.getMediaType())::write,
              Thread::startVirtualThread)) {
        WindowReader.WindowConsumer wholeWindows =
            new WindowReader.WindowConsumer() {
              @Override
              public void acceptWindow(ResultBlob blob, long window) throws IOException {
                writer.addWindow(blob, window);
              }

              @Override
              public void releaseBlobs() throws IOException {
                writer.releaseBlobs();
              }
            };
        scan.readWindows(
            selection,
            withReservation.apply(
                request.key().isEmpty()
                    ? wholeWindows
                    : selectCells(request.key(), outputNames, writer::addWindow)));
        writer.finishTable();
      }
    } else if (request.format() == TableFormat.ARROW) {
      try (var writer =
          new ArrowWindowWriter(
              outputNames, call.openResponseBody(TableFormat.ARROW.getMediaType()))) {
        scan.readWindows(
            selection,
            withReservation.apply(selectCells(request.key(), outputNames, writer::addWindow)));
        writer.finishTable();
      }
    } else {
      try (TableWriter writer =
          TableWriter.openResponse(call, request.format(), ResultTable.listColumns(outputNames))) {
        var table = new ResultTable(writer);
        scan.readWindows(
            selection,
            withReservation.apply(selectCells(request.key(), outputNames, table::addWindow)));
        table.flushWindows();
        writer.finishTable();
      }
    }
  }

  /** Packing a window of a few rows saves less than its decoding costs. */
  private static boolean hasWideWindows(ResultSource source, List<String> keys) {
    long keyCount =
        RunMetadata.decode(source.run().metadata()).estimatedWindowBytes()
            / Double.BYTES
            / source.columns().size();
    return (keys.isEmpty() ? keyCount : keys.size()) >= MIN_PACKED_KEY_COUNT;
  }

  private interface WindowSink {
    void addWindow(WindowResult window) throws IOException;
  }

  private static WindowReader.WindowConsumer selectCells(
      List<String> keys, List<String> columns, WindowSink sink) {
    var selector = new KeySelector(keys);
    return (blob, window) -> sink.addWindow(selector.selectRows(blob.readWindow(window, columns)));
  }

  private void sendHashes(HttpCall call, ResultApi.HashesRequest request) throws IOException {
    List<ResultSource> versions =
        resolvePublishedVersions(call, request.source(), request.from(), request.to());
    ResultSource source = versions.getFirst();
    try (WindowScan scan =
        openScan(
            call,
            versions,
            version -> version.selectReadableWindows(request.from(), request.to()))) {
      OutputStream output = call.openResponseBody("text/plain");
      scan.readWindows(
          RowSelection.HASHES_ONLY,
          (blob, window) ->
              output.write(
                  (source.getWindowEnd(window) + " " + blob.getEntry(window).contentHash() + "\n")
                      .getBytes(UTF_8)));
    }
  }
}
