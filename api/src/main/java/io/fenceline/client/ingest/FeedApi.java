package io.fenceline.client.ingest;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Records;
import io.fenceline.core.record.Schema;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HTTP operations of a live producer. docs/live.md describes the protocol. */
public final class FeedApi {
  public static final int MAX_BATCH_BYTE_COUNT = 32 << 20;

  /** The limit of a batch's rows times its columns, counting five besides the value columns. */
  public static final int MAX_BATCH_CELL_COUNT = 2 << 20;

  /** The time between a producer's batches that bounds the rate of log entries and small blobs. */
  public static final Duration MIN_BATCH_INTERVAL = Duration.ofMillis(20);

  private static final String PATH = "/v1/datasets/{dataset}/producers/{producer_id}/";

  /** Short, so that a producer leaves a stalled gateway before its lease expires. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  public static final Endpoint<OpenProducerRequest, ProducerState> OPEN =
      createEndpoint(
          "open",
          "Start, renew or resume a producer, creating and opening the dataset at first use",
          OpenProducerRequest.class,
          ProducerState.class);
  public static final Endpoint<AppendRequest, AppendResult> APPEND =
      createEndpoint(
              "batches", "Append one batch exactly once", AppendRequest.class, AppendResult.class)
          .withUpload();

  public static final Endpoint<ProducerLease, Empty> CLOSE =
      createEndpoint("close", "Release a producer's lease", ProducerLease.class, Empty.class);

  public static final Endpoint<SchemaRequest, FeedSchema> GET_SCHEMA =
      Endpoint.get(
          "/v1/datasets/{dataset}/schema",
          Permission.FEED,
          "Get the value columns that batches must agree with; none for a new dataset",
          SchemaRequest.class,
          FeedSchema.class);

  private FeedApi() {}

  /**
   * A new session fences the previous one. The current session gets its lease renewed or replaced.
   *
   * @param sessionId a random value that the producer's process keeps for its lifetime
   * @param resume fail with {@code STALE_FENCE_TOKEN} instead of fencing another session
   * @param repeats what a repeated key and event time means in rows without record ids. Default:
   *     that of {@code spec}, or else the dataset's, which is the first that it was given
   * @param spec the name of the stored specification that reads the batches
   * @param keyFileName the file whose name gives the rows their key. It is refused if an earlier
   *     import or feed took that key from the directory of another series
   */
  public record OpenProducerRequest(
      String dataset,
      String producerId,
      String sessionId,
      boolean resume,
      @Nullable Repeats repeats,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isPrivate,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String spec,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String keyFileName) {
    public static OpenProducerRequest of(String dataset, String producerId, String sessionId) {
      return Records.createRecord(OpenProducerRequest.class, dataset, producerId, sessionId);
    }

    public OpenProducerRequest withResume(boolean value) {
      return Records.replaceComponent(this, "resume", value);
    }

    public OpenProducerRequest withRepeats(@Nullable Repeats value) {
      return Records.replaceComponent(this, "repeats", value);
    }

    public OpenProducerRequest withPrivate(boolean value) {
      return Records.replaceComponent(this, "isPrivate", value);
    }

    public OpenProducerRequest withSpec(@Nullable String value) {
      return Records.replaceComponent(this, "spec", value);
    }

    public OpenProducerRequest withKeyFileName(@Nullable String value) {
      return Records.replaceComponent(this, "keyFileName", value);
    }
  }

  /** Every sequence below {@code nextSequence} is committed. */
  public record ProducerState(long fenceToken, long nextSequence) {}

  /**
   * Asks what a feed needs to decode its rows.
   *
   * @param withSpecs whether the response also has the dataset's stored specifications
   * @param midnight if it is given, the response says whether the dataset has other times of day
   */
  public record SchemaRequest(
      String dataset,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withSpecs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant midnight) {
    public SchemaRequest(String dataset) {
      this(dataset, false, null);
    }
  }

  /**
   * A dataset's value columns, and the meaning of its repeats if that was stated.
   *
   * @param batchIntervalMillis if positive, the dataset has streams and their every as-of time is a
   *     multiple of it, so a batch just before each multiple suffices
   */
  public record FeedSchema(
      List<Schema.Column> columns,
      @Nullable Repeats repeats,
      @Nullable Integer batchIntervalMillis,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ImportApi.SourceSpec> specs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasTimesOfDay,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isPrivate) {
    public FeedSchema {
      specs = List.copyOf(requireNonNullElse(specs, List.of()));
    }
  }

  /**
   * With {@code pipelined}, the commit waits for up to a second for the earlier sequences.
   *
   * @param spec the name of the stored specification that reads the body, instead of options
   */
  public record AppendRequest(
      String dataset,
      String producerId,
      long fenceToken,
      long sequence,
      @Nullable ReadOptions options,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pipelined,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String spec) {
    public static AppendRequest of(
        String dataset, String producerId, long fenceToken, long sequence) {
      return Records.createRecord(AppendRequest.class, dataset, producerId, fenceToken, sequence);
    }

    public AppendRequest withOptions(@Nullable ReadOptions value) {
      return Records.replaceComponent(this, "options", value);
    }

    public AppendRequest withSpec(@Nullable String value) {
      return Records.replaceComponent(this, "spec", value);
    }

    public AppendRequest withPipelined(boolean value) {
      return Records.replaceComponent(this, "pipelined", value);
    }
  }

  /** {@code notes} are those of an import, such as that a column is stored under another name. */
  public record AppendResult(
      Instant knownTime,
      int rowCount,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notes) {
    public AppendResult {
      notes = List.copyOf(requireNonNullElse(notes, List.of()));
    }
  }

  public record ProducerLease(String dataset, String producerId, long fenceToken) {}

  public static int getMaxBatchRowCount(Schema schema) {
    return MAX_BATCH_CELL_COUNT / (ReadOptions.DEFAULT_NAMES.size() + schema.columns().size());
  }

  private static <Q extends Record, R> Endpoint<Q, R> createEndpoint(
      String action, String summary, Class<Q> request, Class<R> response) {
    return Endpoint.post(PATH + action, Permission.FEED, summary, request, response)
        .withReadTimeout(READ_TIMEOUT);
  }
}
