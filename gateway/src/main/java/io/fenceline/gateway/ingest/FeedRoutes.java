package io.fenceline.gateway.ingest;

import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.FeedApi.AppendResult;
import io.fenceline.client.ingest.FeedApi.OpenProducerRequest;
import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.client.ingest.FeedApi.ProducerState;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.CheckedCommit;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.feed.FeedSpec;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.ingest.feed.StoredTimesOfDay;
import io.fenceline.ingest.feed.WideningCheck;
import io.fenceline.ingest.importer.KeyPaths;
import io.fenceline.ingest.importer.LegacyRowRegistry;
import io.fenceline.ingest.importer.SpecRegistry;
import io.fenceline.ingest.keys.IncomingKeys;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.ingest.mapping.EpochOutliers;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.GetBatchInterval;
import io.fenceline.protocol.catalog.ProducerInfo;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.SerializationFeature;

/** Serves {@link FeedApi}. */
final class FeedRoutes implements RouteGroup {
  private static final int MAX_SESSION_ID_LENGTH = 1_024;
  private static final int MAX_FILE_NAME_LENGTH = 4_096;
  private static final int MAX_CONCURRENT_APPEND_COUNT = 64;

  private final IngestContext context;
  private final FeedAppender appender;
  private final RevisionChecks revisionChecks;
  private final LegacyRowRegistry legacyRows;
  private final Semaphore appendPermits = new Semaphore(MAX_CONCURRENT_APPEND_COUNT);

  FeedRoutes(IngestContext context, RevisionChecks revisionChecks, LegacyRowRegistry legacyRows) {
    this.legacyRows = legacyRows;
    this.context = context;
    appender = new FeedAppender(context);
    this.revisionChecks = revisionChecks;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(FeedApi.GET_SCHEMA, (_, request) -> describeSchema(request));
    router.add(FeedApi.OPEN, this::openProducer);
    router.add(FeedApi.APPEND, this::receiveBatch);
    router.add(FeedApi.CLOSE, (_, request) -> closeProducer(request));
  }

  private FeedApi.FeedSchema describeSchema(FeedApi.SchemaRequest request) {
    String dataset = request.dataset();
    return new FeedApi.FeedSchema(
        context.getSchema(dataset).columns(),
        context.findRepeats(dataset, null),
        context.catalog().call(new GetBatchInterval(dataset)),
        request.withSpecs() ? SpecRegistry.describeSpecs(context, dataset) : List.of(),
        request.midnight() != null
            && StoredTimesOfDay.hasOtherTime(context, dataset, Times.toNanos(request.midnight())),
        context
            .catalog()
            .find(new CatalogQuery.GetAccess(dataset))
            .filter(DatasetAccess::isPrivate)
            .isPresent());
  }

  private ProducerState openProducer(HttpCall call, OpenProducerRequest request) {
    Arguments.checkRange(
        "The length of session_id", request.sessionId().length(), 0, MAX_SESSION_ID_LENGTH);
    FeedSpec spec = resolveSpec(request.dataset(), request.spec(), ReadOptions.createDefault());
    var keyPaths = new KeyPaths(context, request.dataset());
    Optional<SourceFile> keyFile =
        Optional.ofNullable(request.keyFileName()).map(FeedRoutes::createKeyFile);
    keyFile.ifPresent(keyPaths::checkFile);
    var command =
        new CatalogCommand.OpenProducer(
            request.dataset(),
            Schema.of(),
            request.producerId(),
            request.sessionId(),
            request.resume(),
            IngestContext.toRepeatRule(spec.selectRepeats(request.repeats())),
            // A renewal repeats its first request, and must not undo a later change of access.
            DatasetGuard.createAuthor(call, request.isPrivate() && !request.resume()));
    legacyRows.recordDatasets();
    ProducerInfo producer = context.catalog().call(command);
    // Only a writer of the dataset has come this far.
    keyFile.ifPresent(keyPaths::recordFeed);
    return new ProducerState(producer.lease().fenceToken(), producer.nextSequence());
  }

  private static SourceFile createKeyFile(String name) {
    Arguments.checkRange("The length of key_file_name", name.length(), 1, MAX_FILE_NAME_LENGTH);
    return SourceFile.of(name, new byte[0]);
  }

  private Empty closeProducer(ProducerLease lease) {
    context
        .catalog()
        .call(
            new CatalogCommand.CloseProducer(
                lease.dataset(), lease.producerId(), lease.fenceToken()));
    return new Empty();
  }

  private AppendResult receiveBatch(HttpCall call, AppendRequest request) throws IOException {
    // A pipelined batch waits for its predecessor, which it must not keep from the gateway.
    if ((request.pipelined() && appendPermits.availablePermits() <= MAX_CONCURRENT_APPEND_COUNT / 2)
        || !appendPermits.tryAcquire()) {
      throw createOverloadError();
    }
    try (var _ = context.node().getMetrics().getHistogram("feed_batch").startRecording()) {
      byte[] body;
      try (var _ = Trace.enterPhase(Phase.SUBMISSION)) {
        body = call.readRequestBody(FeedApi.MAX_BATCH_BYTE_COUNT, MemoryBudget.Priority.LIVE);
      }
      // Before it is staged, a batch waits only for the catalog and for stored rows.
      try (var _ = Trace.enterPhase(Phase.INPUTS)) {
        return appendBatch(request, body);
      }
    } finally {
      appendPermits.release();
    }
  }

  private AppendResult appendBatch(AppendRequest request, byte[] body) {
    Set<String> notes = new LinkedHashSet<>();
    if (request.sequence() < 0) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "sequence=%d is negative".formatted(request.sequence()));
    }
    ReadOptions options = ReadOptions.orDefault(request.options());
    var producer = new ProducerLease(request.dataset(), request.producerId(), request.fenceToken());
    var result =
        appender.appendRequest(
            producer,
            request.sequence(),
            hashRequest(options, request.spec(), body),
            () -> decodeBatch(request, options, body, notes::add));
    return new AppendResult(
        Times.toInstant(result.knownTime()), result.rowCount(), List.copyOf(notes));
  }

  private FeedSpec resolveSpec(String dataset, @Nullable String name, ReadOptions given) {
    return FeedSpec.resolve(name, given, () -> SpecRegistry.describeSpecs(context, dataset));
  }

  private FeedAppender.DecodedBatch decodeBatch(
      AppendRequest request, ReadOptions given, byte[] body, Consumer<String> notes) {
    var file = SourceFile.of("batch " + request.sequence(), body);
    FeedSpec spec = resolveSpec(request.dataset(), request.spec(), given);
    ReadOptions options = spec.options();
    options.checkUnnamedSource("A feed's batch");
    Optional<DatasetInfo> dataset = context.findDataset(request.dataset());
    Schema datasetSchema = dataset.map(DatasetInfo::schema).orElse(Schema.of());
    spec.checkFile(file, datasetSchema);
    KeySpellingCheck keyCheck = revisionChecks.getKeyCheck();
    RecordBatch batch =
        options.format() == InputFormat.NATIVE
            ? FeedDecoder.decodeNativeBatch(datasetSchema, options, file, notes)
            : new FeedDecoder(
                    datasetSchema,
                    options,
                    () -> dataset.filter(keyCheck::hasTypedSpelling).isPresent())
                .skipHolidayRows()
                .checkMidnights(
                    midnight -> StoredTimesOfDay.hasOtherTime(context, request.dataset(), midnight))
                .reportNotes(notes)
                .decodeBatch(file);
    if (options.format() == InputFormat.NATIVE) {
      dataset.ifPresent(info -> WideningCheck.checkColumns(context, info, batch.schema(), notes));
    }
    dataset
        .map(DatasetInfo::statistics)
        .filter(statistics -> statistics.rowCount() > 0)
        .ifPresent(statistics -> EpochOutliers.checkBatch(batch, statistics.minEventTime()));
    long sentRecordId = batch.recordIds()[0];
    if (sentRecordId == RecordBatch.NO_RECORD_ID) {
      spec.checkRepeats(() -> context.findRepeats(request.dataset(), request.producerId()));
    }
    Optional<String> error =
        dataset.flatMap(info -> revisionChecks.findError(info, request.producerId(), batch, false));
    if (error.isPresent()) {
      throw new FencelineException(ErrorCode.INVALID_INPUT, error.get());
    }
    return new FeedAppender.DecodedBatch(
        batch,
        datasetSchema,
        dataset
            .map(info ->
                new CheckedCommit(revisionChecks, info, batch.recordIds()[0] != sentRecordId))
            .orElse(null),
        keyCheck
            .checkKeys(request.dataset(), new IncomingKeys().addBatch(batch, _ -> 0), options)
            .requireValid());
  }

  /** Covers the options, because they give the same body other rows. Equal in every process. */
  private static ContentHash hashRequest(ReadOptions options, @Nullable String spec, byte[] body) {
    MessageDigest digest = ContentHash.createDigest();
    digest.update(
        Codec.getJsonMapper()
            .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .writeValueAsBytes(options));
    if (spec != null) {
      digest.update(Codec.getJsonMapper().writeValueAsBytes(spec));
    }
    digest.update(body);
    return ContentHash.fromDigest(digest);
  }

  private static FencelineException createOverloadError() {
    return new FencelineException(
        ErrorCode.OVERLOADED,
        "The gateway takes %d appends at once, and pipelined ones only while it has under half of that; send the same batch again"
            .formatted(MAX_CONCURRENT_APPEND_COUNT));
  }
}
