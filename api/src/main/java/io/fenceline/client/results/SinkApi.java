package io.fenceline.client.results;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.Records;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints that write published windows to Kafka topics. Only administrators change sinks,
 * because a sink makes gateways send results to any address.
 */
public final class SinkApi {
  /** What one Kafka record holds. */
  public enum Layout {
    /** One row as JSON, with the row's key as the record's. */
    ROWS,
    /** One window as JSON, in partition 0. */
    WINDOWS
  }

  /**
   * Writes each window of a source to a topic once and in order.
   *
   * @param name with the topic, it identifies the sink's cursor
   * @param source a run id, or a flow as {@code [OWNER:]NAME@VERSION} or with an alias
   * @param propertiesFile a file of Kafka client properties, such as credentials, on every gateway
   * @param layout by default {@link Layout#ROWS}
   * @param after skips the windows that end by this time
   * @param startAtLatest begins a new sink with the newest published window
   */
  public record KafkaSink(
      String name,
      String source,
      String bootstrapServers,
      String topic,
      @Nullable String propertiesFile,
      @Nullable Layout layout,
      List<String> key,
      List<String> column,
      @Nullable Instant after,
      boolean startAtLatest) {
    /** Creates a sink of all rows that is named after its topic. */
    public static KafkaSink of(String source, String bootstrapServers, String topic) {
      return new KafkaSink(
          topic, source, bootstrapServers, topic, null, null, List.of(), List.of(), null, false);
    }

    public KafkaSink withStart(String newSource, @Nullable Instant newAfter) {
      return Records.replaceComponent(withAfter(newAfter), "source", newSource);
    }

    public KafkaSink withName(String value) {
      return Records.replaceComponent(this, "name", value);
    }

    public KafkaSink withPropertiesFile(@Nullable String value) {
      return Records.replaceComponent(this, "propertiesFile", value);
    }

    public KafkaSink withLayout(@Nullable Layout value) {
      return Records.replaceComponent(this, "layout", value);
    }

    public KafkaSink withKeys(List<String> value) {
      return Records.replaceComponent(this, "key", value);
    }

    public KafkaSink withColumns(List<String> value) {
      return Records.replaceComponent(this, "column", value);
    }

    public KafkaSink withAfter(@Nullable Instant value) {
      return Records.replaceComponent(this, "after", value);
    }

    public KafkaSink withStartAtLatest(boolean value) {
      return Records.replaceComponent(this, "startAtLatest", value);
    }
  }

  /** What a sink is doing. */
  public enum State {
    /** No gateway has opened it since it was added or resumed. */
    STARTING,
    RUNNING,
    /** It has written the last window of its run. It continues if the source gets more. */
    ENDED,
    /** It has an error, and retries. */
    FAILING
  }

  /**
   * A sink, as of at most 5 seconds ago.
   *
   * @param lastWindowEnd of the last committed window
   * @param gateway the last holder of the sink's lease
   */
  public record SinkStatus(
      KafkaSink sink,
      State state,
      @Nullable Instant lastWindowEnd,
      @Nullable String gateway,
      @Nullable String error) {}

  public record SinkList(List<SinkStatus> sinks) {}

  public record SinkName(String name) {}

  /** {@code after} skips the windows that end by that time. It cannot move a cursor back. */
  public record ResumeRequest(String name, @Nullable Instant after) {}

  private static final String PATH = "/v1/kafka-sinks/{name}";

  public static final Endpoint<KafkaSink, SinkStatus> ADD_SINK =
      Endpoint.post(
          PATH,
          Permission.ADMIN,
          "Add or reconfigure a Kafka sink",
          KafkaSink.class,
          SinkStatus.class);

  public static final Endpoint<ResumeRequest, SinkStatus> RESUME_SINK =
      Endpoint.post(
          PATH + "/resume",
          Permission.ADMIN,
          "Continue a Kafka sink after a restore, a gap or the loss of its cursor",
          ResumeRequest.class,
          SinkStatus.class);

  public static final Endpoint<SinkName, Empty> REMOVE_SINK =
      Endpoint.delete(
          PATH,
          Permission.ADMIN,
          "Stop a Kafka sink, keeping its cursor",
          SinkName.class,
          Empty.class);

  public static final Endpoint<Empty, SinkList> LIST_SINKS =
      Endpoint.get(
          "/v1/kafka-sinks",
          Permission.READ,
          "List the Kafka sinks with their progress and errors",
          Empty.class,
          SinkList.class);

  private SinkApi() {}
}
