package io.fenceline.client.datasets;

import io.fenceline.client.TableFormat;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that list, open and read datasets. */
public final class DatasetApi {
  /** A download starts only after the gateway has sorted all the selected records. */
  private static final Duration SORT_TIMEOUT = Duration.ofMinutes(30);

  public record DatasetName(String dataset) {}

  /** With {@code stopStreams}, the streams that read the dataset are stopped. */
  public record CloseRequest(String dataset, boolean stopStreams) {}

  public record DatasetList(List<Dataset> datasets) {}

  /** Selects the versions in a snapshot, by default the newest that holds the dataset. */
  public record ExportRequest(
      String dataset, @Nullable ContentHash snapshotId, @Nullable TableFormat format) {}

  /**
   * Selects the records of the keys in {@code key} (default: all) with event times in (from, to].
   * With {@code asStated}, each version is visible at its known time.
   */
  public record ReadRequest(
      String dataset,
      Instant asOf,
      List<String> key,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable TableFormat format,
      boolean asStated) {}

  /** Selects a key's records: all, those with event times in (from, to], or one. */
  public record HistoryRequest(
      String dataset,
      String key,
      @Nullable Instant eventTime,
      @Nullable Long recordId,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable TableFormat format) {}

  /**
   * Who may use a dataset or model, besides admins.
   *
   * @param writers may read and change it
   * @param readers may read it although it is private
   */
  public record Access(
      String owner, boolean isPrivate, List<String> writers, List<String> readers) {}

  /** A null keeps its value. A user in one of the lists loses any earlier grant. */
  public record AccessChange(
      String dataset,
      @Nullable String owner,
      @Nullable Boolean isPrivate,
      List<String> writers,
      List<String> readers,
      List<String> revoked) {
    public static AccessChange of(String dataset) {
      return Records.createRecord(AccessChange.class, dataset);
    }

    public static AccessChange grantWriting(String dataset, List<String> users) {
      return new AccessChange(dataset, null, null, users, List.of(), List.of());
    }

    public static AccessChange grantReading(String dataset, List<String> users) {
      return new AccessChange(dataset, null, null, List.of(), users, List.of());
    }

    public static AccessChange revokeGrants(String dataset, List<String> users) {
      return new AccessChange(dataset, null, null, List.of(), List.of(), users);
    }

    public AccessChange withOwner(@Nullable String value) {
      return Records.replaceComponent(this, "owner", value);
    }

    public AccessChange withPrivate(@Nullable Boolean value) {
      return Records.replaceComponent(this, "isPrivate", value);
    }

    public AccessChange withWriters(List<String> value) {
      return Records.replaceComponent(this, "writers", value);
    }

    public AccessChange withReaders(List<String> value) {
      return Records.replaceComponent(this, "readers", value);
    }

    public AccessChange withRevoked(List<String> value) {
      return Records.replaceComponent(this, "revoked", value);
    }
  }

  /**
   * {@code to} is a snapshot's id, or {@link #EMPTY}. A repeat with the same {@code idempotencyKey}
   * returns the first snapshot, and changes nothing.
   */
  public record RevertRequest(
      String dataset, String to, boolean stopStreams, @Nullable String idempotencyKey) {
    public static final String EMPTY = "empty";

    /** Generates the idempotency key. */
    public static RevertRequest of(String dataset, String to) {
      return Records.createRecord(RevertRequest.class, dataset, to)
          .withIdempotencyKey(IdempotencyKeys.generateKey());
    }

    public RevertRequest withStopStreams(boolean value) {
      return Records.replaceComponent(this, "stopStreams", value);
    }

    public RevertRequest withIdempotencyKey(@Nullable String value) {
      return Records.replaceComponent(this, "idempotencyKey", value);
    }
  }

  public static final Endpoint<AccessChange, Access> CHANGE_ACCESS =
      Endpoint.post(
          "/v1/datasets/{dataset}/access",
          Permission.IMPORT,
          "Change a dataset's owner, grants or privacy",
          AccessChange.class,
          Access.class);

  public static final Endpoint<RevertRequest, SnapshotSummary> REVERT_DATASET =
      Endpoint.post(
              "/v1/datasets/{dataset}/revert",
              Permission.IMPORT,
              "Start and seal a generation with a snapshot's content, or with none",
              RevertRequest.class,
              SnapshotSummary.class)
          .withReadTimeout(SORT_TIMEOUT);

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

  public static final Endpoint<CloseRequest, Dataset> CLOSE_DATASET =
      Endpoint.post(
          "/v1/datasets/{dataset}/close",
          Permission.IMPORT,
          "Stop a live dataset's frontier",
          CloseRequest.class,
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
