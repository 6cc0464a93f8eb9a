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
 * The endpoints that read published windows. A {@code source} is a run id, or a flow as {@code
 * [OWNER:]NAME@VERSION}. {@code from} and {@code to} select the windows that end in (from, to].
 */
public final class ResultApi {
  public static final String CBOR_MEDIA_TYPE = "application/cbor-seq";

  /**
   * Asks for published rows.
   *
   * @param latestWindowCount keeps only so many of the selected windows, up to the newest published
   *     one
   * @param column the outputs to send, in this order, or empty for all
   */
  public record DownloadRequest(
      String source,
      @Nullable TableFormat format,
      @Nullable Instant from,
      @Nullable Instant to,
      List<String> key,
      @Nullable Integer latestWindowCount,
      List<String> column) {
    public static DownloadRequest of(String source) {
      return Records.createRecord(DownloadRequest.class, source);
    }

    public static DownloadRequest of(String source, TableFormat format) {
      return of(source).withFormat(format);
    }

    public DownloadRequest withFormat(@Nullable TableFormat value) {
      return Records.replaceComponent(this, "format", value);
    }

    public DownloadRequest withFrom(@Nullable Instant value) {
      return Records.replaceComponent(this, "from", value);
    }

    public DownloadRequest withTo(@Nullable Instant value) {
      return Records.replaceComponent(this, "to", value);
    }

    public DownloadRequest withKeys(List<String> value) {
      return Records.replaceComponent(this, "key", value);
    }

    public DownloadRequest withLatestWindowCount(@Nullable Integer value) {
      return Records.replaceComponent(this, "latestWindowCount", value);
    }

    public DownloadRequest withColumns(List<String> value) {
      return Records.replaceComponent(this, "column", value);
    }
  }

  public record HashesRequest(String source, @Nullable Instant from, @Nullable Instant to) {
    public static HashesRequest of(String source) {
      return Records.createRecord(HashesRequest.class, source);
    }

    public HashesRequest withFrom(@Nullable Instant value) {
      return Records.replaceComponent(this, "from", value);
    }

    public HashesRequest withTo(@Nullable Instant value) {
      return Records.replaceComponent(this, "to", value);
    }
  }

  /** How the {@link SubscriptionEvent}s of a response are encoded. */
  public enum EventEncoding {
    JSONL,
    /** A CBOR sequence, with {@link PackedRows} unless there is a row format. */
    PACKED
  }

  /**
   * Asks for the windows that end in (after, to].
   *
   * @param stopAtCursor whether to end after the windows published so far, instead of with the run
   * @param rowFormat sends rows as bytes in this format, instead of as keys and values
   * @param column the outputs to send, in this order, or empty for all
   * @param startAtLatest whether to begin with the newest published window, unless {@code after} is
   *     given
   */
  public record SubscribeRequest(
      String source,
      @Nullable Instant after,
      @Nullable Instant to,
      List<String> key,
      boolean stopAtCursor,
      @Nullable TableFormat rowFormat,
      @Nullable EventEncoding encoding,
      List<String> column,
      boolean startAtLatest) {
    public static SubscribeRequest of(String source) {
      return Records.createRecord(SubscribeRequest.class, source);
    }

    public SubscribeRequest withStart(String newSource, @Nullable Instant newAfter) {
      return new SubscribeRequest(
          newSource, newAfter, to, key, stopAtCursor, rowFormat, encoding, column, startAtLatest);
    }

    public SubscribeRequest withAfter(@Nullable Instant value) {
      return Records.replaceComponent(this, "after", value);
    }

    public SubscribeRequest withTo(@Nullable Instant value) {
      return Records.replaceComponent(this, "to", value);
    }

    public SubscribeRequest withKeys(List<String> value) {
      return Records.replaceComponent(this, "key", value);
    }

    public SubscribeRequest withStopAtCursor(boolean value) {
      return Records.replaceComponent(this, "stopAtCursor", value);
    }

    public SubscribeRequest withRowFormat(@Nullable TableFormat value) {
      return Records.replaceComponent(this, "rowFormat", value);
    }

    public SubscribeRequest withEncoding(@Nullable EventEncoding value) {
      return Records.replaceComponent(this, "encoding", value);
    }

    public SubscribeRequest withColumns(List<String> value) {
      return Records.replaceComponent(this, "column", value);
    }

    public SubscribeRequest withStartAtLatest(boolean value) {
      return Records.replaceComponent(this, "startAtLatest", value);
    }
  }

  /** A summary flow's row has no {@code key}. {@code limit} bounds each list of versions. */
  public record ExplainRequest(
      String source,
      Instant windowEnd,
      @Nullable String key,
      @Nullable String column,
      @Nullable Integer limit) {
    public static ExplainRequest of(String source, Instant windowEnd) {
      return Records.createRecord(ExplainRequest.class, source, windowEnd);
    }

    public ExplainRequest withKey(@Nullable String value) {
      return Records.replaceComponent(this, "key", value);
    }

    public ExplainRequest withColumn(@Nullable String value) {
      return Records.replaceComponent(this, "column", value);
    }

    public ExplainRequest withLimit(@Nullable Integer value) {
      return Records.replaceComponent(this, "limit", value);
    }
  }

  public record DriftRequest(
      String source, @Nullable Instant from, @Nullable Instant to, @Nullable Integer limit) {}

  public static final Endpoint<DownloadRequest, ByteStream> DOWNLOAD_RESULTS =
      Endpoint.get(
              "/v1/results/{source}",
              Permission.READ,
              "Download the published rows",
              DownloadRequest.class,
              ByteStream.class)
          .withResponseMediaTypes(TableFormat.listMediaTypes());

  public static final Endpoint<HashesRequest, ByteStream> DOWNLOAD_HASHES =
      Endpoint.get(
              "/v1/results/{source}/hashes",
              Permission.READ,
              "Download each published window's end and content hash",
              HashesRequest.class,
              ByteStream.class)
          .withResponseMediaTypes("text/plain");

  public static final Endpoint<SubscribeRequest, ByteStream> SUBSCRIBE =
      Endpoint.get(
              "/v1/results/{source}/subscription",
              Permission.READ,
              "Receive windows in order as they are published",
              SubscribeRequest.class,
              ByteStream.class)
          .withResponseMediaTypes(TableFormat.JSONL.getMediaType(), CBOR_MEDIA_TYPE)
          .withReadTimeout(Duration.ofSeconds(3));

  public static final Endpoint<ExplainRequest, Explanation> EXPLAIN_VALUE =
      Endpoint.get(
              "/v1/results/{source}/explain",
              Permission.READ,
              "Explain where a published value came from",
              ExplainRequest.class,
              Explanation.class)
          .withReadTimeout(Duration.ofMinutes(5));

  public static final Endpoint<DriftRequest, DriftReport> MEASURE_DRIFT =
      Endpoint.get(
              "/v1/results/{source}/drift",
              Permission.RUN,
              "Compare published values with hindsight, publishing nothing",
              DriftRequest.class,
              DriftReport.class)
          .withReadTimeout(Duration.ofMinutes(5));

  private ResultApi() {}

  public static boolean isRunId(String source) {
    return source.matches("r[0-9]+-[0-9a-f]+");
  }
}
