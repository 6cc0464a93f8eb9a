package io.fenceline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.datasets.SnapshotApi;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.flows.AliasApi;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.http.ResponseStream;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ImportClient;
import io.fenceline.client.ingest.ProducerOptions;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SinkApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.CriticalPath;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.client.users.AuditApi;
import io.fenceline.client.users.UserApi;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The Java client of a cluster. Calls block, fail over between gateways, and throw {@link
 * FencelineException} with the server's error code. {@link #getConnection} reaches the endpoints
 * that have no method here. Thread-safe.
 */
public final class FencelineClient {
  /** The bounds of one poll's wait. A poll returns as soon as the run ends. */
  private static final long MIN_POLL_WAIT_MILLIS = 1_000;

  private static final long MAX_POLL_WAIT_MILLIS = 8_000;

  /** A poll leaves a paused gateway this long after its wait. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

  /** A gateway computes a whole preview before it sends the first byte of a download. */
  private static final Duration PREVIEW_TIMEOUT = Duration.ofHours(1);

  private static final int MAX_AWAITED_RUN_COUNT = 256;

  private final GatewayConnection connection;

  /** The last awaited runs that are no previews, whose downloads then need no lookup. */
  private final SequencedSet<String> awaitedRunIds = new LinkedHashSet<>();

  public FencelineClient(ClientConfig config) {
    this(config, GatewayConnection.DEFAULT_RETRY_TIMEOUT);
  }

  /** Creates a client that repeats a request for {@code retryTimeout} after transient failures. */
  public FencelineClient(ClientConfig config, Duration retryTimeout) {
    connection = new GatewayConnection(config, retryTimeout);
  }

  /** Returns the HTTP layer, which can call any {@link Endpoint}. */
  public GatewayConnection getConnection() {
    return connection;
  }

  /** Imports all of {@code files} or none. Files that the dataset already has are skipped. */
  public ImportApi.ImportResult importFiles(ImportApi.ImportRequest request, List<Path> files) {
    return new ImportClient(connection).importFiles(request, files);
  }

  /** Returns the stored specifications of a dataset's sources. */
  public List<ImportApi.SourceSpec> listSpecs(String dataset) {
    return connection.call(ImportApi.LIST_SPECS, new ImportApi.SpecsRequest(dataset)).specs();
  }

  /** Opens an exactly-once producer, which fences any other that has {@code producerId}. */
  public FeedProducer openProducer(String dataset, String producerId) {
    return new FeedProducer(connection, dataset, producerId);
  }

  public FeedProducer openProducer(String dataset, String producerId, ProducerOptions options) {
    return new FeedProducer(connection, dataset, producerId, options);
  }

  public ClusterStatus getClusterStatus() {
    return connection.call(ClusterApi.GET_STATUS, new Empty());
  }

  public List<Dataset> listDatasets() {
    return connection.call(DatasetApi.LIST_DATASETS, new Empty()).datasets();
  }

  public Dataset getDataset(String name) {
    return connection.call(DatasetApi.GET_DATASET, new DatasetApi.DatasetName(name));
  }

  /** Makes a dataset live: from now on its frontier follows the cluster's clock. */
  public Dataset openDataset(String name) {
    return connection.call(DatasetApi.OPEN_DATASET, new DatasetApi.DatasetName(name));
  }

  /** Stops a dataset's frontier. It is refused while streams read it, unless it stops them. */
  public Dataset closeDataset(String name, boolean stopStreams) {
    return connection.call(
        DatasetApi.CLOSE_DATASET, new DatasetApi.CloseRequest(name, stopStreams));
  }

  /** Changes a dataset's owner, grants or privacy. */
  public DatasetApi.Access changeAccess(DatasetApi.AccessChange change) {
    return connection.call(DatasetApi.CHANGE_ACCESS, change);
  }

  /** Starts a generation with an earlier content, and returns the snapshot that seals it. */
  public SnapshotSummary revertDataset(DatasetApi.RevertRequest request) {
    return connection.call(DatasetApi.REVERT_DATASET, request);
  }

  /** Returns the caller's stored bytes, or for an admin, every user's. */
  public List<UserApi.Usage> listUsage() {
    return connection.call(UserApi.LIST_USAGE, new Empty()).users();
  }

  /** Lists who changed what, newest first. */
  public List<AuditApi.Change> listChanges(AuditApi.ListChangesRequest request) {
    return connection.call(AuditApi.LIST_CHANGES, request).changes();
  }

  /**
   * Seals {@code datasets}, or the caller's own if it is empty, by default up to their greatest
   * known times.
   */
  public SnapshotSummary sealSnapshot(List<String> datasets, @Nullable Instant frontier) {
    return connection.call(
        SnapshotApi.SEAL_SNAPSHOT, new SnapshotApi.SealRequest(datasets, frontier));
  }

  /** Adds an XGBoost JSON file or a LightGBM text file as a version of a model. */
  public ExtensionApi.ModelVersion addModel(ExtensionApi.AddModelRequest request, Path file) {
    ImportClient.requireReadableFile(file);
    ExtensionApi.AddModelRequest repeatable =
        request.live()
            ? request.withIdempotencyKey(IdempotencyKeys.getOrGenerate(request.idempotencyKey()))
            : request;
    return connection.upload(
        ExtensionApi.ADD_MODEL, repeatable, output -> Files.copy(file, output));
  }

  public List<CalendarApi.CalendarSummary> listCalendars() {
    return connection.call(CalendarApi.LIST_CALENDARS, new Empty()).calendars();
  }

  /** Adds a calendar from a CSV with the columns {@code open,close}. */
  public CalendarApi.CalendarSummary addCalendar(String name, byte[] csv) {
    return addCalendar(name, csv, null);
  }

  /** Adds a calendar with its exchange's {@code timezone}, such as {@code Europe/London}. */
  public CalendarApi.CalendarSummary addCalendar(
      String name, byte[] csv, @Nullable String timezone) {
    return connection.upload(
        CalendarApi.ADD_CALENDAR, CalendarApi.CalendarName.of(name).withTimezone(timezone), csv);
  }

  /** Replaces a calendar's sessions from the first open to the last close of {@code csv}. */
  public CalendarApi.CalendarSummary updateCalendar(String name, byte[] csv) {
    return updateCalendar(CalendarApi.CalendarName.of(name), csv);
  }

  /** Updates a calendar with the options of {@code request}. */
  public CalendarApi.CalendarSummary updateCalendar(CalendarApi.CalendarName request, byte[] csv) {
    return connection.upload(CalendarApi.UPDATE_CALENDAR, request, csv);
  }

  /** Removes the sessions of a date, or closes a session early. */
  public CalendarApi.CalendarSummary closeSession(CalendarApi.CloseRequest request) {
    return connection.call(CalendarApi.CLOSE_SESSION, request);
  }

  public FlowApi.FlowSummary checkFlow(FlowFiles flow, Map<String, Double> params) {
    return connection.call(FlowApi.CHECK_FLOW, new FlowApi.CheckRequest(flow, params));
  }

  /**
   * Points {@code alias} at {@code flow}, a {@code [OWNER:]NAME@VERSION}, for the windows that end
   * after {@code from}: by default, from the next unpublished one.
   */
  public AliasApi.SetAliasResult setAlias(String flow, String alias, @Nullable Instant from) {
    return connection.call(AliasApi.SET_ALIAS, new AliasApi.SetAliasRequest(flow, alias, from));
  }

  /** Lists the moves of the aliases of {@code [OWNER:]NAME}, oldest first. */
  public List<AliasApi.AliasMove> listAliases(String flow) {
    return connection.call(AliasApi.LIST_ALIASES, new AliasApi.ListAliasesRequest(flow)).moves();
  }

  /** Starts a run of any mode and returns without waiting. */
  public Run submitRun(RunRequest request) {
    return connection.call(RunApi.SUBMIT_RUN, request.prepareSubmission(Duration.ZERO));
  }

  /**
   * Starts a batch or replay run, and returns when it has succeeded; otherwise throws. An on-seal
   * run has no end, so it is returned while running.
   */
  public Run runFlow(RunRequest request) {
    Run run =
        connection.call(
            RunApi.SUBMIT_RUN, request.prepareSubmission(Duration.ofMillis(MIN_POLL_WAIT_MILLIS)));
    return (run.state() == Run.State.RUNNING && !run.onSeal() ? awaitRun(run.runId()) : run)
        .checkNotFailed();
  }

  /** Starts one run for each combination of the values in {@code grid}, without waiting. */
  public List<Run> submitSweep(RunRequest request, Map<String, List<Double>> grid) {
    return submitSweep(request, grid, RunApi.SUBMIT_SWEEP.readTimeout());
  }

  List<Run> submitSweep(RunRequest request, Map<String, List<Double>> grid, Duration baseTimeout) {
    return connection
        .call(
            RunApi.SUBMIT_SWEEP.withReadTimeout(computeSweepTimeout(grid, baseTimeout)),
            new RunApi.SweepRequest(request.prepareSubmission(Duration.ZERO), grid))
        .runs();
  }

  /** The gateway compiles every combination before it answers, so each adds a second. */
  static Duration computeSweepTimeout(Map<String, List<Double>> grid, Duration baseTimeout) {
    double runCount =
        grid.values().stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right);
    return baseTimeout.plusSeconds(Math.min((long) runCount, Duration.ofDays(1).toSeconds()));
  }

  public Run getRun(String runId) {
    return pollRun(runId, 0);
  }

  /** Returns the run once it has succeeded, failed or been cancelled. */
  public Run awaitRun(String runId) {
    return awaitRun(runId, _ -> {});
  }

  /**
   * Also passes the run to {@code progressListener} while it is running: every second while it
   * publishes windows, and otherwise at intervals that grow to 8 seconds.
   */
  public Run awaitRun(String runId, Consumer<Run> progressListener) {
    long waitMillis = MIN_POLL_WAIT_MILLIS;
    long publishedCount = 0;
    while (true) {
      Run run = pollRun(runId, waitMillis);
      if (run.state() != Run.State.RUNNING) {
        recordAwaitedRun(run);
        return run;
      }
      progressListener.accept(run);
      waitMillis =
          run.publishedWindowCount() > publishedCount
              ? MIN_POLL_WAIT_MILLIS
              : Math.min(2 * waitMillis, MAX_POLL_WAIT_MILLIS);
      publishedCount = run.publishedWindowCount();
    }
  }

  private Run pollRun(String runId, long waitMillis) {
    return connection.call(
        RunApi.GET_RUN.withReadTimeout(POLL_TIMEOUT.plusMillis(waitMillis)),
        new RunApi.GetRunRequest(runId, waitMillis));
  }

  private void recordAwaitedRun(Run run) {
    synchronized (awaitedRunIds) {
      if (!run.preview()
          && awaitedRunIds.add(run.runId())
          && awaitedRunIds.size() > MAX_AWAITED_RUN_COUNT) {
        awaitedRunIds.removeFirst();
      }
    }
  }

  private boolean isPreview(String source) {
    synchronized (awaitedRunIds) {
      if (awaitedRunIds.contains(source)) {
        return false;
      }
    }
    return ResultApi.isRunId(source) && getRun(source).preview();
  }

  public Run cancelRun(String runId) {
    return connection.call(RunApi.CANCEL_RUN, new RunApi.RunReference(runId));
  }

  /** Ends a live run after its last published window. */
  public Run stopStream(String runId) {
    return connection.call(RunApi.STOP_STREAM, new RunApi.RunReference(runId));
  }

  /** Resumes a failed or cancelled run, without waiting. */
  public Run retryRun(String runId) {
    return connection.call(RunApi.RETRY_RUN, new RunApi.RunReference(runId));
  }

  /** Keeps a run's rows stored for ever, and returns once the evicted ones are recomputed. */
  public void pinResults(String runId) {
    connection
        .call(RunApi.PIN_RESULTS, new RunApi.RunReference(runId))
        .restorationRunIds()
        .forEach(id -> awaitRun(id).checkNotFailed());
  }

  /** Fails with {@code INVALID_STATE} for a stream, and for a run that has not ended. */
  public CriticalPath getCriticalPath(String runId) {
    return connection.call(RunApi.GET_CRITICAL_PATH, new RunApi.RunReference(runId));
  }

  public List<TaskAttempt> listAttempts(String runId) {
    return connection.call(RunApi.LIST_ATTEMPTS, new RunApi.RunReference(runId)).attempts();
  }

  /**
   * Streams the rows published so far by {@code source}: a run id or {@code [OWNER:]NAME@VERSION}.
   */
  public InputStream downloadResults(String source, TableFormat format) {
    return downloadResults(ResultApi.DownloadRequest.of(source, format));
  }

  /** Logs a warning if the results have a gap. */
  public InputStream downloadResults(ResultApi.DownloadRequest request) {
    return downloadResults(request, note -> logNote(request.source(), note));
  }

  private static void logNote(String source, String note) {
    System.getLogger(FencelineClient.class.getName())
        .log(System.Logger.Level.WARNING, source + ": " + note);
  }

  /** Calls {@code noteListener} before it returns if the results have a gap. */
  public InputStream downloadResults(
      ResultApi.DownloadRequest request, Consumer<String> noteListener) {
    ResponseStream response = openDownload(ResultApi.DOWNLOAD_RESULTS, request.source(), request);
    response.getNote().ifPresent(noteListener);
    return response;
  }

  /** Returns the signed URL of a Parquet file of the rows published so far. Logs any gap. */
  public String createParquetUrl(ParquetApi.ResultUrlRequest request) {
    return createParquetUrl(request, note -> logNote(request.source(), note));
  }

  /** Calls {@code noteListener} before it returns if the results are incomplete. */
  public String createParquetUrl(
      ParquetApi.ResultUrlRequest request, Consumer<String> noteListener) {
    ParquetApi.FileLocation file = connection.call(ParquetApi.CREATE_RESULT_URL, request);
    Optional.ofNullable(file.note()).ifPresent(noteListener);
    return connection.getCurrentGateway() + file.path();
  }

  /** Returns the signed URL of a Parquet file of a dataset's records as of a time. */
  public String createParquetUrl(ParquetApi.DatasetUrlRequest request) {
    String path = connection.call(ParquetApi.CREATE_DATASET_URL, request).path();
    return connection.getCurrentGateway() + path;
  }

  /** Adds or reconfigures a sink, which writes each window to Kafka once and in order. */
  public SinkApi.SinkStatus addSink(SinkApi.KafkaSink sink) {
    return connection.call(SinkApi.ADD_SINK, sink);
  }

  public List<SinkApi.SinkStatus> listSinks() {
    return connection.call(SinkApi.LIST_SINKS, new Empty()).sinks();
  }

  /** Continues a sink after a restore, or past the windows that end by {@code after}. */
  public SinkApi.SinkStatus resumeSink(String name, @Nullable Instant after) {
    return connection.call(SinkApi.RESUME_SINK, new SinkApi.ResumeRequest(name, after));
  }

  /** Stops a sink, if it exists. Added again under its name, it continues at its cursor. */
  public void removeSink(String name) {
    connection.call(SinkApi.REMOVE_SINK, new SinkApi.SinkName(name));
  }

  /** Streams one line for each window, with its end and its content hash. */
  public InputStream downloadHashes(ResultApi.HashesRequest request) {
    return openDownload(ResultApi.DOWNLOAD_HASHES, request.source(), request);
  }

  <Q extends Record> ResponseStream openDownload(
      Endpoint<Q, ByteStream> endpoint, String source, Q request) {
    return connection.openStream(
        isPreview(source) ? endpoint.withReadTimeout(PREVIEW_TIMEOUT) : endpoint, request);
  }

  /** Returns the content hash of each window published so far, by its end. */
  public SortedMap<Instant, ContentHash> readHashes(String source) {
    var request = new ResultApi.HashesRequest(source, null, null);
    var hashes = new TreeMap<Instant, ContentHash>();
    try (var lines = new BufferedReader(new InputStreamReader(downloadHashes(request), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] fields = line.split(" ", 2);
        hashes.put(Instant.parse(fields[0]), ContentHash.parse(fields[1]));
      }
    } catch (IOException e) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
    return hashes;
  }

  /** Iterates over the windows published so far that end in (from, to]. Null is unbounded. */
  public Subscription readWindows(String source, @Nullable Instant from, @Nullable Instant to) {
    return new Subscription(
        connection, SubscribeRequest.of(source).withAfter(from).withTo(to).withStopAtCursor(true));
  }

  /**
   * Follows the windows that end after {@code after}, by default from the first, until the run
   * ends.
   */
  public Subscription subscribeResults(String source, @Nullable Instant after) {
    return new Subscription(connection, SubscribeRequest.of(source).withAfter(after));
  }
}
