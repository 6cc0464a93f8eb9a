package io.fenceline.gateway.datasets;

import io.fenceline.client.TableFormat;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.CapacityLimit;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.table.TableWriter;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Serves a dataset's records: exports, as-of reads and version histories. */
public final class RecordRoutes implements RouteGroup {
  /** A lookup's client can stop reading too, so no user may hold much of their memory. */
  private static final int MAX_LOOKUPS_PER_USER = 2;

  private final CatalogClient catalog;
  private final RecordScanner scanner;
  private final Map<String, CapacityLimit> lookupLimitsByUser = new ConcurrentHashMap<>();

  public RecordRoutes(CatalogClient catalog, RecordScanner scanner) {
    this.catalog = catalog;
    this.scanner = scanner;
  }

  @Override
  public void registerRoutes(Router router) {
    router.addStream(DatasetApi.EXPORT_DATASET, this::exportDataset);
    router.addStream(DatasetApi.READ_RECORDS, this::readRecords);
    router.addStream(DatasetApi.READ_HISTORY, this::readHistory);
  }

  private void exportDataset(HttpCall call, DatasetApi.ExportRequest request) throws IOException {
    DatasetInfo dataset =
        RecordTables.selectColumns(
            Snapshots.getSealedDataset(catalog, request.snapshotId(), request.dataset()));
    sendDownload(
        call, request.format(), dataset, table -> scanner.readInAppendOrder(dataset, table));
  }

  private void readRecords(HttpCall call, DatasetApi.ReadRequest request) throws IOException {
    long asOfTime = Times.toNanos(request.asOf());
    RecordQuery query = createQuery(request.key(), request.from(), request.to(), asOfTime);
    DatasetInfo dataset =
        RecordTables.selectColumns(
            getDatasetSealedThrough(catalog, request.dataset(), asOfTime, request.asStated()));
    sendDownload(call, request.format(), dataset, table -> scanner.readView(dataset, query, table));
  }

  private void readHistory(HttpCall call, DatasetApi.HistoryRequest request) throws IOException {
    Instant eventTime = request.eventTime();
    Arguments.checkArgument(
        eventTime == null || (request.from() == null && request.to() == null),
        "event_time cannot be combined with from or to");
    RecordQuery query =
        createQuery(
            List.of(request.key()),
            eventTime == null ? request.from() : eventTime.minusNanos(1),
            eventTime == null ? request.to() : eventTime,
            Long.MAX_VALUE);
    DatasetInfo dataset =
        RecordTables.selectColumns(catalog.call(new CatalogQuery.GetDataset(request.dataset())));
    sendLookup(
        call,
        request.format(),
        dataset,
        table ->
            scanner.readVersions(
                dataset, query, batch -> table.accept(selectRecordId(batch, request.recordId()))));
  }

  private void sendDownload(
      HttpCall call,
      @Nullable TableFormat format,
      DatasetInfo dataset,
      RecordTables.BatchSource source)
      throws IOException {
    reserveMemory(call, format, dataset, MemoryBudget.Priority.DOWNLOAD);
    RecordTables.sendTable(call, format, dataset.schema(), source);
  }

  private void reserveMemory(
      HttpCall call,
      @Nullable TableFormat format,
      DatasetInfo dataset,
      MemoryBudget.Priority priority) {
    call.getMemory()
        .reserveBytes(
            scanner.estimateScanBytes(dataset) + TableWriter.getBufferByteCount(format), priority);
  }

  /** Sends the records of one key, with memory that downloads cannot take. */
  private void sendLookup(
      HttpCall call,
      @Nullable TableFormat format,
      DatasetInfo dataset,
      RecordTables.BatchSource source)
      throws IOException {
    CapacityLimit userLimit =
        lookupLimitsByUser.computeIfAbsent(
            call.getPrincipal().name(),
            name -> new CapacityLimit("histories of user " + name, MAX_LOOKUPS_PER_USER));
    userLimit.acquireCapacity(1);
    try {
      reserveMemory(call, format, dataset, MemoryBudget.Priority.REQUEST);
      RecordTables.sendTable(call, format, dataset.schema(), source);
    } finally {
      userLimit.releaseCapacity(1);
    }
  }

  static RecordQuery createQuery(
      List<String> keys, @Nullable Instant from, @Nullable Instant to, long asOfTime) {
    Arguments.checkTimeOrder(from, to);
    return new RecordQuery(
        keys.isEmpty() ? null : keys,
        Arguments.toNanos(from, Long.MIN_VALUE),
        Arguments.toNanos(to, Long.MAX_VALUE),
        asOfTime);
  }

  private static RecordBatch selectRecordId(RecordBatch batch, @Nullable Long recordId) {
    if (recordId == null) {
      return batch;
    }
    var selected = new RecordBatchBuilder(batch.schema());
    for (int row = 0; row < batch.rowCount(); row++) {
      if (batch.recordIds()[row] == recordId) {
        selected.addRows(batch, row, row + 1);
      }
    }
    return selected.build();
  }

  /** Refuses a time beyond the frontier, whose view could still change. */
  static DatasetInfo getDatasetSealedThrough(
      CatalogClient catalog, String name, long asOfTime, boolean isAsStated) {
    DatasetInfo dataset = catalog.call(new CatalogQuery.GetDataset(name));
    if (dataset.isLive() && dataset.frontier() < asOfTime) {
      dataset =
          catalog
              .tailManifest(
                  dataset.datasetId(),
                  dataset.statistics().rowCount(),
                  asOfTime,
                  false,
                  Duration.ofSeconds(1))
              .dataset();
    }
    dataset = isAsStated ? dataset.toStatedView() : dataset;
    if (dataset.frontier() < asOfTime) {
      throw new FencelineException(
          ErrorCode.BEYOND_FRONTIER,
          "as_of=%s is beyond the %s of dataset '%s' (%s); move it with 'fenceline snapshot seal --frontier'"
              .formatted(
                  Times.format(asOfTime),
                  isAsStated ? "sealed frontier" : "frontier",
                  name,
                  dataset.frontier() == DatasetInfo.NO_FRONTIER
                      ? "never sealed"
                      : Times.format(dataset.frontier())));
    }
    return dataset;
  }
}
