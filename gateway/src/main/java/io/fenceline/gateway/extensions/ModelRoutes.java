package io.fenceline.gateway.extensions;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.extensions.ExtensionApi.AddModelRequest;
import io.fenceline.client.extensions.ExtensionApi.ModelVersion;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.flow.model.FeatureNames;
import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.model.NetworkModel;
import io.fenceline.flow.model.TreeModel;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates a model file, and appends it to a {@link ModelDataset} as a new version. */
public final class ModelRoutes implements RouteGroup {
  /** The text of a tree, and the packed trees twice, at their limits. */
  private static final long MAX_MEMORY_BYTE_COUNT = 512 << 20;

  private static final int MAX_ATTEMPT_COUNT = 50;
  private static final int SMALL_FILE_BYTE_COUNT = 1 << 20;
  private static final int MEMORY_BYTES_PER_FILE_BYTE = 8;

  private final IngestContext context;
  private final DatasetGuard guard;
  private final StorageUsage usage;
  private final RecordScanner scanner;
  private final ModelFeatures modelFeatures;

  public ModelRoutes(
      IngestContext context, DatasetGuard guard, StorageUsage usage, RecordScanner scanner) {
    this.scanner = scanner;
    this.usage = usage;
    this.guard = guard;
    this.context = context;
    modelFeatures = new ModelFeatures(context.catalog(), context.blobs());
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(ExtensionApi.ADD_MODEL, this::addVersion);
  }

  private ModelVersion addVersion(HttpCall call, AddModelRequest request) throws IOException {
    String name = request.name();
    guard.checkWriter(call, name);
    Author author =
        DatasetGuard.createAuthor(call, request.isPrivate())
            .withImportOptions(usage.findDatasetByteLimit(call.getPrincipal(), name), false);

    var zone = TimeZoneRules.parseName(requireNonNullElse(request.timezone(), "UTC"));
    Instant knownTime =
        request.knownTime() == null ? null : zone.parseKnownTime(request.knownTime());
    Arguments.checkArgument(
        (knownTime == null) == request.live(),
        "Pass either --known-time, with the time from which the version existed, or --live");
    Arguments.checkArgument(
        context.findDataset(name).stream()
            .allMatch(dataset ->
                dataset.schema().equals(ModelDataset.SCHEMA)
                    || (dataset.schema().columns().isEmpty()
                        && dataset.statistics().rowCount() == 0)),
        "Dataset '%s' exists and is not a model".formatted(name));
    Model model = selectFormat(readModel(call, parseMissing(request.missing())), name, knownTime);
    context.findDataset(name).ifPresent(dataset -> checkFeatureOrder(model, dataset));
    Model.Encoded encoded = model.encode();
    int treeCount = model instanceof TreeModel ensemble ? ensemble.trees().size() : 0;
    if (knownTime != null
        && model instanceof TreeModel ensemble
        && isSealedWithoutNames(name, ensemble, Times.toNanos(knownTime))) {
      if (request.isPrivate()) {
        DatasetGuard.makePrivate(context.catalog(), author, name);
      }
      return new ModelVersion(name, knownTime, treeCount, model.featureCount());
    }
    if (knownTime == null) {
      String key = IdempotencyKeys.getOrGenerate(request.idempotencyKey());
      var append =
          new LiveModelAppend(context, name, encoded.text(), call.getPrincipal().name(), key);
      knownTime =
          append
              .findKnownTime()
              .orElseGet(() -> {
                attachChunks(call.getPrincipal(), name, encoded, null);
                return append.commitVersion(author);
              });
    } else {
      attachChunks(call.getPrincipal(), name, encoded, knownTime);
      importVersion(author, name, encoded.text(), Times.toNanos(knownTime));
    }
    if (encoded.attachmentHash() != null) {
      context
          .catalog()
          .call(new CatalogCommand.LinkAttachments(name, List.of(encoded.attachmentHash())));
    }
    return new ModelVersion(name, knownTime, treeCount, model.featureCount());
  }

  private static @Nullable Double parseMissing(@Nullable String text) {
    if (text == null) {
      return null;
    }
    try {
      return text.equalsIgnoreCase("NaN") ? Double.NaN : Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "missing='%s' is neither NaN nor a number".formatted(text),
          e);
    }
  }

  private static Model readModel(HttpCall call, @Nullable Double missing) throws IOException {
    var body = new BufferedInputStream(call.openRequestBody());
    body.mark(SMALL_FILE_BYTE_COUNT);
    int startByteCount = body.readNBytes(SMALL_FILE_BYTE_COUNT).length;
    body.reset();
    call.getMemory()
        .reserveAtLeast(
            startByteCount < SMALL_FILE_BYTE_COUNT
                ? (long) MEMORY_BYTES_PER_FILE_BYTE * startByteCount
                : MAX_MEMORY_BYTE_COUNT);
    Model model = Model.parseFile(body, missing);
    call.finishUpload();
    return model;
  }

  /** Keeps the format of release 0.6.0 during an upgrade, and for a repeat of what that stored. */
  private Model selectFormat(Model model, String name, @Nullable Instant knownTime) {
    if (!(model instanceof NetworkModel network)) {
      return model;
    }
    NetworkModel previous = network.withFloat64Layers();
    boolean isRepeat =
        knownTime != null
            && context
                .findDataset(name)
                .map(dataset -> findLastVersion(dataset, Times.toNanos(knownTime)))
                .filter(text -> text.equals(previous.encode().text()))
                .isPresent();
    return isRepeat || !context.node().isAtLeast(FeatureLevel.RELEASE_0_7) ? previous : network;
  }

  /** Release 0.3.0 stored no feature names, so the catalog does not recognize such a repeat. */
  private boolean isSealedWithoutNames(String name, TreeModel model, long knownTime) {
    return context
        .findDataset(name)
        .filter(dataset -> knownTime <= dataset.getStatedFrontier())
        .map(dataset -> findLastVersion(dataset, knownTime))
        // Encoding again detaches the trees of a large model, which 0.3.0 stored in the text.
        .map(text -> Model.decode(text).encode().text())
        .filter(text -> text.equals(model.withFeatureNames(List.of()).encode().text()))
        .isPresent();
  }

  /** An attachment is never deleted, so a version that will be refused gets none. */
  private void attachChunks(
      Principal user, String name, Model.Encoded model, @Nullable Instant knownTime) {
    ContentHash hash = model.attachmentHash();
    if (hash == null || context.catalog().find(new CatalogQuery.GetAttachment(hash)).isPresent()) {
      usage.checkImport(user, name, model.text().length());
      return;
    }
    long frontier =
        context
            .findDataset(name)
            .map(DatasetInfo::getStatedFrontier)
            .orElse(DatasetInfo.NO_FRONTIER);
    if (knownTime != null && Times.toNanos(knownTime) <= frontier) {
      throw createFrontierError(name, Times.toNanos(knownTime));
    }
    usage.checkImport(
        user,
        name,
        model.text().length() + model.chunks().stream().mapToLong(chunk -> chunk.length).sum());
    Long byteLimit = usage.findDatasetByteLimit(user, name);
    try (var session = new StagingSession(context)) {
      session.commitAttachment(
          hash,
          usage.findOwner(user, name),
          model.chunks(),
          byteLimit == null ? null : byteLimit - model.text().length());
    }
  }

  /** A flow passes one list of features to all versions. */
  private void checkFeatureOrder(Model model, DatasetInfo dataset) {
    for (List<String> storedNames : modelFeatures.listFeatureNames(dataset)) {
      Arguments.checkArgument(
          !FeatureNames.isReordered(model.featureNames(), storedNames),
          "The file's features %s are in another order than %s in the stored versions of '%s'. Train it in that order, or add it under another name"
              .formatted(model.featureNames(), storedNames, dataset.name()));
    }
  }

  /** A repeat stores nothing, unless another file with {@code knownTime} has replaced the model. */
  private void importVersion(Author author, String name, String model, long knownTime) {
    var result = commitVersion(author, name, model, knownTime, "");
    if (result.isRepeat() && !model.equals(findLastVersion(result.dataset(), knownTime))) {
      commitVersion(author, name, model, knownTime, "after " + result.dataset().chainHead());
    }
  }

  /** Returns the text of the last appended version that has {@code knownTime}. */
  private @Nullable String findLastVersion(DatasetInfo dataset, long knownTime) {
    return scanner
        .readSegments(
            dataset.toStatedView(),
            SegmentFilter.ofKnownTimesAfter(Schedule.subtractSaturating(knownTime, 1)),
            segments -> {
              String text = null;
              long lastOrdinal = -1;
              for (SegmentRef reference : segments) {
                SegmentStatistics statistics = reference.statistics();
                if (knownTime < statistics.minKnownTime()
                    || knownTime > statistics.maxKnownTime()) {
                  continue;
                }
                Segment segment = scanner.loadSegment(reference);
                for (int row = 0; row < statistics.rowCount(); row++) {
                  if (segment.getKnownTime(row) == knownTime
                      && segment.getOrdinal(row) > lastOrdinal) {
                    lastOrdinal = segment.getOrdinal(row);
                    text =
                        (String) segment.readBatch(row, row + 1).columns().getFirst().getValue(0);
                  }
                }
              }
              return Optional.ofNullable(text);
            })
        .orElse(null);
  }

  /** Starts again if a concurrent request adds a version, which may supersede this one. */
  private CatalogCommand.ImportResult commitVersion(
      Author author, String name, String model, long knownTime, String fileIdSuffix) {
    List<ContentHash> fileHashes = List.of(ContentHash.of(knownTime + model + fileIdSuffix));
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attemptCommit(
            author, name, ModelDataset.createVersion(model, knownTime), fileHashes);
      } catch (FencelineException e) {
        if (e.getErrorCode() == ErrorCode.BEHIND_FRONTIER) {
          // The catalog's message recommends --backfill, which models lack.
          throw createFrontierError(name, knownTime);
        }
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private CatalogCommand.ImportResult attemptCommit(
      Author author, String name, RecordBatch version, List<ContentHash> fileHashes) {
    Optional<DatasetInfo> dataset = context.findDataset(name);
    RecordBatch rows =
        dataset
            .flatMap(info -> findSupersededTime(info, version.knownTimes()[0]))
            .map(time ->
                version.withColumn(
                    TimeColumns.SUPERSEDED_TIME,
                    new ValueColumn(ColumnType.INT64, new long[] {time}, null)))
            .orElse(version);
    try (var session = new StagingSession(context)) {
      session.stageSegment(SegmentWriter.write(rows));
      return session.commitSegments(segments ->
          new CatalogCommand.CommitImport(
              session.getLease(),
              name,
              ModelDataset.SCHEMA,
              segments,
              fileHashes,
              false,
              null,
              dataset.map(info -> info.statistics().rowCount()).orElse(0L),
              null,
              null,
              author,
              dataset.map(DatasetInfo::generation).orElse(null),
              null,
              null,
              null,
              true,
              null));
    }
  }

  /** Returns the least visible time of the versions that are known after {@code knownTime}. */
  private Optional<Long> findSupersededTime(DatasetInfo dataset, long knownTime) {
    return scanner.readSegments(
        dataset,
        SegmentFilter.ofKnownTimesAfter(knownTime),
        segments ->
            segments.stream()
                .filter(segment -> segment.statistics().getStatedTimes().max() > knownTime)
                .flatMap(segment -> streamVisibleTimes(segment, knownTime))
                .min(Long::compare));
  }

  private Stream<Long> streamVisibleTimes(SegmentRef segment, long afterKnownTime) {
    if (segment.statistics().getStatedTimes().min() > afterKnownTime) {
      return Stream.of(segment.statistics().minKnownTime());
    }
    RecordBatch rows = context.loadSegment(segment).readBatch();
    long[] statedTimes = TimeColumns.getStatedTimes(rows);
    return IntStream.range(0, rows.rowCount())
        .filter(row -> statedTimes[row] > afterKnownTime)
        .mapToObj(row -> rows.knownTimes()[row]);
  }

  private FencelineException createFrontierError(String name, long knownTime) {
    return new FencelineException(
        ErrorCode.BEHIND_FRONTIER,
        "known_time %s is at or before the frontier %s of model '%s'. Pass a later --known-time, or use `dataset revert` first"
            .formatted(
                Times.format(knownTime),
                Times.format(context.findDataset(name).orElseThrow().getStatedFrontier()),
                name));
  }
}
