package io.fenceline.client.results;

import io.fenceline.client.TableFormat;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.Records;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints that present results and datasets as immutable Parquet files, of which a query
 * engine fetches byte ranges. A URL is valid for {@code validFor}, by default one day.
 */
public final class ParquetApi {
  /**
   * Selects the published windows that end in (from, to].
   *
   * @param includeParams adds the columns {@code run_id} and {@code param_NAME} to a run's rows
   */
  public record ResultUrlRequest(
      String source,
      @Nullable Instant from,
      @Nullable Instant to,
      boolean includeParams,
      @Nullable Duration validFor) {
    public static ResultUrlRequest of(String source) {
      return new ResultUrlRequest(source, null, null, false, null);
    }

    public ResultUrlRequest withFrom(@Nullable Instant value) {
      return Records.replaceComponent(this, "from", value);
    }

    public ResultUrlRequest withTo(@Nullable Instant value) {
      return Records.replaceComponent(this, "to", value);
    }

    public ResultUrlRequest withIncludeParams(boolean value) {
      return Records.replaceComponent(this, "includeParams", value);
    }

    public ResultUrlRequest withValidFor(@Nullable Duration value) {
      return Records.replaceComponent(this, "validFor", value);
    }
  }

  /** Selects the records of {@code key} (default: all) with event times in (from, to]. */
  public record DatasetUrlRequest(
      String dataset,
      Instant asOf,
      List<String> key,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable Duration validFor,
      boolean asStated) {
    public static DatasetUrlRequest of(String dataset, Instant asOf) {
      return new DatasetUrlRequest(dataset, asOf, List.of(), null, null, null, false);
    }

    public DatasetUrlRequest withAsStated(boolean value) {
      return Records.replaceComponent(this, "asStated", value);
    }

    public DatasetUrlRequest withKeys(List<String> value) {
      return Records.replaceComponent(this, "key", value);
    }

    public DatasetUrlRequest withFrom(@Nullable Instant value) {
      return Records.replaceComponent(this, "from", value);
    }

    public DatasetUrlRequest withTo(@Nullable Instant value) {
      return Records.replaceComponent(this, "to", value);
    }

    public DatasetUrlRequest withValidFor(@Nullable Duration value) {
      return Records.replaceComponent(this, "validFor", value);
    }
  }

  /**
   * A file on every gateway.
   *
   * @param path follows a gateway's URL, and needs no token
   * @param note a warning of gaps or an unfinished run
   */
  public record FileLocation(
      String path, Instant expireTime, long byteCount, long rowCount, @Nullable String note) {}

  public record FileRequest(String credential, String selection, String fileName) {}

  /** A gateway reads all selected records, or the keys of all windows, before it answers. */
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  public static final Endpoint<ResultUrlRequest, FileLocation> CREATE_RESULT_URL =
      Endpoint.get(
              "/v1/results/{source}/parquet-url",
              Permission.READ,
              "Get the signed path of a Parquet file of the published rows",
              ResultUrlRequest.class,
              FileLocation.class)
          .withReadTimeout(SCAN_TIMEOUT);

  public static final Endpoint<DatasetUrlRequest, FileLocation> CREATE_DATASET_URL =
      Endpoint.get(
              "/v1/datasets/{dataset}/parquet-url",
              Permission.READ,
              "Get the signed path of a Parquet file of the records as they were known at a time",
              DatasetUrlRequest.class,
              FileLocation.class)
          .withReadTimeout(SCAN_TIMEOUT);

  public static final Endpoint<FileRequest, ByteStream> READ_RESULT_FILE = createFile("results");
  public static final Endpoint<FileRequest, ByteStream> READ_DATASET_FILE = createFile("records");

  private ParquetApi() {}

  private static Endpoint<FileRequest, ByteStream> createFile(String kind) {
    return Endpoint.get(
            "/v1/files/" + kind + "/{credential}/{selection}/{file_name}",
            Permission.READ,
            "Download a Parquet file of " + kind + ", or a byte range of it",
            FileRequest.class,
            ByteStream.class)
        .withResponseMediaTypes(TableFormat.PARQUET.getMediaType());
  }
}
