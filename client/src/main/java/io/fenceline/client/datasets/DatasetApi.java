package io.fenceline.client.datasets;

import io.fenceline.client.TableFormat;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that list, open and read datasets. */
public final class DatasetApi {
  /** A download starts only after the gateway has sorted all the selected records. */
  private static final Duration SORT_TIMEOUT = Duration.ofMinutes(30);

  public record DatasetName(String dataset) {}

  public record DatasetList(List<Dataset> datasets) {}

  /** Selects the versions in a snapshot, by default the newest that holds the dataset. */
  public record ExportRequest(
      String dataset, @Nullable ContentHash snapshotId, @Nullable TableFormat format) {}

  /**
   * Selects the records of the keys in {@code key} (default: all) with event times in (from, to].
   */
  public record ReadRequest(
      String dataset,
      Instant asOf,
      List<String> key,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable TableFormat format) {}

  /** Selects a key's records: all, those with event times in (from, to], or one. */
  public record HistoryRequest(
      String dataset,
      String key,
      @Nullable Instant eventTime,
      @Nullable Long recordId,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable TableFormat format) {}

  public static final Endpoint<Empty, DatasetList> LIST_DATASETS =
      Endpoint.get(
          "/v1/datasets", Permission.READ, "List the datasets", Empty.class, DatasetList.class);

  public static final Endpoint<DatasetName, Dataset> GET_DATASET =
      Endpoint.get(
          "/v1/datasets/{dataset}",
          Permission.READ,
          "Get a dataset's columns, size and frontier",
          DatasetName.class,
          Dataset.class);

  public static final Endpoint<DatasetName, Dataset> OPEN_DATASET =
      Endpoint.post(
          "/v1/datasets/{dataset}/open",
          Permission.FEED,
          "Make a dataset live",
          DatasetName.class,
          Dataset.class);

  public static final Endpoint<ExportRequest, ByteStream> EXPORT_DATASET =
      createDownload(
          "export", "Download every version in a snapshot, in append order", ExportRequest.class);

  public static final Endpoint<ReadRequest, ByteStream> READ_RECORDS =
      createDownload(
          "records", "Download the records as they were known at a time", ReadRequest.class);

  public static final Endpoint<HistoryRequest, ByteStream> READ_HISTORY =
      createDownload("history", "Download every version of a key's records", HistoryRequest.class);

  private DatasetApi() {}

  private static <Q extends Record> Endpoint<Q, ByteStream> createDownload(
      String name, String summary, Class<Q> requestType) {
    return Endpoint.get(
            "/v1/datasets/{dataset}/" + name,
            Permission.READ,
            summary,
            requestType,
            ByteStream.class)
        .withResponseMediaTypes(TableFormat.listMediaTypes())
        .withReadTimeout(SORT_TIMEOUT);
  }
}
