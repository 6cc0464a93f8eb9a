package io.fenceline.gateway.datasets;

import io.fenceline.client.http.Empty;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.parquet.ParquetFileCache;
import io.fenceline.gateway.parquet.ParquetUrls;
import io.fenceline.gateway.parquet.StoredParquetFile;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Serves a dataset's view at a time as a Parquet file. The size of a view is known only after its
 * merge, so a gateway writes the file at its first request, and caches it.
 */
public final class RecordFileRoutes implements RouteGroup {
  private final CatalogClient catalog;
  private final RecordScanner scanner;
  private final DatasetGuard guard;
  private final ParquetUrls urls;
  private final ParquetFileCache files;

  /**
   * What decides a file. A generation's view never changes, but its columns can be added to or
   * widened.
   *
   * @param columnTypes the first letter of each column's type
   */
  record Selection(
      String dataset,
      ContentHash datasetId,
      String columnTypes,
      RecordQuery query,
      boolean hasLateVersions) {}

  public RecordFileRoutes(ClusterClients cluster, DatasetGuard guard, ParquetUrls urls) {
    catalog = cluster.catalog();
    scanner = new RecordScanner(cluster);
    this.guard = guard;
    this.urls = urls;
    files = new ParquetFileCache(cluster.node().getDataDirectory().resolve("parquet-cache"));
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(ParquetApi.CREATE_DATASET_URL, this::createUrl);
    router.addStream(ParquetApi.READ_DATASET_FILE, this::sendFile);
  }

  private ParquetApi.FileLocation createUrl(HttpCall call, ParquetApi.DatasetUrlRequest request)
      throws IOException {
    Instant expireTime = urls.computeExpireTime(request.validFor());
    long asOfTime = Times.toNanos(request.asOf());
    RecordQuery query =
        RecordRoutes.createQuery(request.key(), request.from(), request.to(), asOfTime);
    DatasetInfo dataset =
        RecordRoutes.getDatasetSealedThrough(
            catalog, request.dataset(), asOfTime, request.asStated());
    String columnTypes =
        dataset.schema().columns().stream()
            .map(column -> column.type().name().substring(0, 1))
            .collect(Collectors.joining());
    var selection =
        new Selection(
            dataset.name(),
            dataset.datasetId(),
            columnTypes,
            query,
            dataset.statistics().hasLateVersions());
    String text = ParquetUrls.encodeSelection(selection);
    return files.readFile(
        text,
        () -> openContent(call, selection),
        (layout, _) ->
            urls.createLocation(
                call,
                ParquetApi.READ_DATASET_FILE,
                text,
                dataset.name(),
                expireTime,
                layout,
                null));
  }

  private void sendFile(HttpCall call, ParquetApi.FileRequest request) throws IOException {
    Selection selection = ParquetUrls.decodeSelection(request.selection(), Selection.class);
    guard.checkReader(call, selection.dataset());
    files.readFile(
        request.selection(),
        () -> openContent(call, selection),
        (layout, chunks) -> {
          ParquetUrls.sendFile(call, request.selection(), layout, chunks);
          return new Empty();
        });
  }

  private ParquetFileCache.Content openContent(HttpCall call, Selection selection) {
    DatasetInfo current =
        catalog.getSealedDataset(selection.datasetId(), selection.query().asOfTime());
    Schema schema =
        RecordTables.selectColumns(
            restoreSchema(current.schema(), selection.columnTypes()), selection.hasLateVersions());
    call.getMemory()
        .reserveBytes(
            scanner.estimateScanBytes(current) + RecordFileWriter.BUFFER_BYTE_COUNT,
            MemoryBudget.Priority.DOWNLOAD);
    return new ParquetFileCache.Content() {
      @Override
      public List<TableColumn> listColumns() {
        return RecordTables.listColumns(schema);
      }

      @Override
      public void writeRowGroups(StoredParquetFile.Writer file) {
        var writer = new RecordFileWriter(schema, file);
        scanner.readView(current.withSchema(schema), selection.query(), writer::addBatch);
        writer.flushBlock();
      }
    };
  }

  private static Schema restoreSchema(Schema current, String columnTypes) {
    return new Schema(
        IntStream.range(0, columnTypes.length())
            .mapToObj(index -> {
              Schema.Column column = current.columns().get(index);
              return columnTypes.charAt(index) == 'I'
                  ? new Schema.Column(column.name(), ColumnType.INT64)
                  : column;
            })
            .toList());
  }
}
