package io.fenceline.gateway.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.parquet.ParquetUrls;
import io.fenceline.gateway.parquet.SharedLoads;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.gate.RunState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** Serves published windows as {@link ResultFile}s. */
final class ResultFileRoutes implements RouteGroup {

  private final GateClient gate;
  private final FlowClient flows;
  private final SourceResolver sources;
  private final WindowReader reader;
  private final ParquetUrls urls;

  private final AsyncCache<String, ResultFile> filesBySelection =
      HeapCaches.buildAsyncCache(
          MemoryUse.PARQUET_FOOTERS,
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterAccess(Duration.ofHours(1))
              .weigher((String _, ResultFile file) -> 2 * file.getLayout().countHeapBytes()));

  /** A query asks for each column of a row group separately, but the stores hold them together. */
  private final AsyncCache<GroupKey, ResultRowGroup> recentGroups =
      HeapCaches.buildAsyncCache(
          MemoryUse.PARQUET_ROW_GROUPS,
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterWrite(Duration.ofSeconds(2))
              .weigher((GroupKey key, ResultRowGroup _) -> key.byteCount()));

  private record GroupKey(ResultFile.Windows windows, RowSelection selection, int byteCount) {}

  /** What decides a file. It has at least one part, which can be empty. */
  record Selection(List<Part> parts, boolean hasParams) {}

  /** Contiguous published windows of the flow of a run, whichever run published them. */
  record Part(String runId, WindowRange windows) {}

  ResultFileRoutes(
      GateClient gate,
      FlowClient flows,
      SourceResolver sources,
      WindowReader reader,
      ParquetUrls urls) {
    this.gate = gate;
    this.flows = flows;
    this.sources = sources;
    this.reader = reader;
    this.urls = urls;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(ParquetApi.CREATE_RESULT_URL, this::createUrl);
    router.addStream(ParquetApi.READ_RESULT_FILE, this::sendFile);
  }

  private ParquetApi.FileLocation createUrl(HttpCall call, ParquetApi.ResultUrlRequest request)
      throws IOException {
    Instant expireTime = urls.computeExpireTime(request.validFor());
    Instant from = request.from();
    Instant to = request.to();
    List<ResultSource> versions =
        sources.resolvePublishedVersions(
            call,
            flows,
            request.source(),
            version -> !version.selectReadableWindows(from, to).isEmpty());
    ResultSource source = versions.getLast().requirePublished();
    Arguments.checkArgument(
        !request.includeParams() || !source.isFlowVersion(),
        "include_params needs a run id, but source=%s".formatted(request.source()));
    var note = new AtomicReference<String>();
    List<WindowRange> published = List.of(WindowRange.ALL);
    if (source.isFlowVersion()) {
      var ranges = new PublishedRanges(gate, flows, versions);
      published = ranges.listRanges(ranges.selectRange(from, to, note::set));
    } else if (source.run().state() == RunState.FAILED
        || (source.run().windows().end() != WindowRange.UNBOUNDED_END
            && source.run().cursor() < source.run().windows().end())) {
      note.set(
          "The results are incomplete: run %s has not published all its windows"
              .formatted(source.reference()));
    }
    var parts = new ArrayList<Part>();
    for (ResultSource version : versions) {
      published.stream()
          .map(version.selectReadableWindows(from, to)::intersect)
          .filter(windows -> !windows.isEmpty())
          .forEach(windows -> parts.add(new Part(version.run().runId().text(), windows)));
    }
    if (parts.isEmpty()) {
      parts.add(new Part(source.run().runId().text(), new WindowRange(0, 0)));
    }
    String selection = ParquetUrls.encodeSelection(new Selection(parts, request.includeParams()));
    return urls.createLocation(
        call,
        ParquetApi.READ_RESULT_FILE,
        selection,
        request.source(),
        expireTime,
        openFile(call, selection).getLayout(),
        note.get());
  }

  private void sendFile(HttpCall call, ParquetApi.FileRequest request) throws IOException {
    ResultFile file = openFile(call, request.selection());
    var hasMemory = new AtomicBoolean();
    ResultFile.GroupLoader loader =
        (group, rows) -> {
          long byteCount = file.countValueBytes(group);
          if (!hasMemory.getAndSet(true)) {
            call.getMemory().reserveBytes(byteCount, MemoryBudget.Priority.DOWNLOAD);
          }
          call.getMemory().reserveAtLeast(byteCount);
          return SharedLoads.getOrLoad(
              recentGroups,
              new GroupKey(group.windows(), rows, Math.clamp(byteCount, 0, Integer.MAX_VALUE)),
              () -> {
                var loaded = new ResultRowGroup();
                ResultFile.readWindows(getReader(call), group.windows(), rows, loaded::addWindow);
                return loaded;
              });
        };
    ParquetUrls.sendFile(
        call, request.selection(), file.getLayout(), file.createChunkSource(loader));
  }

  private WindowReader getReader(HttpCall call) {
    return reader.limitToShare(call.getPrincipal().name());
  }

  /** Checks the caller's access to every run of the selection, also if its file is cached. */
  private ResultFile openFile(HttpCall call, String selectionText) throws IOException {
    Selection selection = ParquetUrls.decodeSelection(selectionText, Selection.class);
    Map<String, ResultSource> runs = new LinkedHashMap<>();
    var parts = new ArrayList<ResultFile.Windows>();
    for (Part part : selection.parts()) {
      ResultSource run =
          runs.computeIfAbsent(
              part.runId(), runId -> sources.resolveVersions(call, runId, _ -> true).getFirst());
      parts.add(new ResultFile.Windows(run.getFlowId(), part.windows()));
    }
    ResultSource first = runs.values().iterator().next();
    return SharedLoads.getOrLoad(
        filesBySelection,
        selectionText,
        () ->
            new ResultFile(
                getReader(call),
                parts,
                selection.hasParams() ? listLabels(first) : List.of(),
                first.columns()));
  }

  private static List<ResultFile.IndexColumn> listLabels(ResultSource run) {
    var labels = new ArrayList<ResultFile.IndexColumn>();
    labels.add(ResultFile.IndexColumn.ofText("run_id", run.reference()));
    new TreeMap<>(RunMetadata.decode(run.run().metadata()).params())
        .forEach(
            (name, value) -> labels.add(ResultFile.IndexColumn.ofNumber("param_" + name, value)));
    for (ResultFile.IndexColumn label : labels) {
      Arguments.checkArgument(
          !run.columns().contains(label.column().name()),
          "include_params adds the column '%s', which is also an output. Rename the output"
              .formatted(label.column().name()));
    }
    return labels;
  }
}
