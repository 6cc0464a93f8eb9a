package io.fenceline.gateway.sinks;

import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.Instant;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sink in the catalog.
 *
 * @param sink its source names a flow's owner, and an exact version or an alias
 * @param defaultAfter where it begins without a cursor, unless the sink's {@code after} is later
 * @param historyId the catalog's when the sink was added or resumed; a restore changes it
 * @param revision a random number for each change
 */
record StoredSink(KafkaSink sink, @Nullable Instant defaultAfter, long historyId, long revision) {
  /**
   * What each transaction commits beside its records.
   *
   * @param catalogId the writer's {@link SinkRegistry#readCatalogId}; null from release 0.6.0
   */
  record Cursor(String source, Instant windowEnd, @Nullable String catalogId) {}

  static SubscribeRequest createRequest(KafkaSink sink, @Nullable Instant after) {
    return new SubscribeRequest(
        sink.source(), after, null, sink.key(), false, null, null, sink.column(), false);
  }

  static @Nullable Instant findLater(@Nullable Instant first, @Nullable Instant second) {
    return Stream.of(first, second)
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  /**
   * Returns the time after which the next window ends. Fails if that could repeat a window, or skip
   * one without being told to.
   *
   * @param recordedEnd the end of a window that the catalog knows to be committed
   */
  @Nullable Instant resolveStart(
      @Nullable Cursor cursor, @Nullable Instant recordedEnd, String catalogId) {
    if (cursor != null
        && cursor.catalogId() != null
        && !cursor.catalogId().equals(catalogId)
        && !skipsThrough(cursor.windowEnd())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A sink named '%s' of another cluster has written %s to topic '%s' through %s. To continue it from this cluster, remove that sink and pass that time as after. Otherwise choose another name"
              .formatted(sink.name(), cursor.source(), sink.topic(), cursor.windowEnd()));
    }
    if (cursor != null
        && !cursor.source().equals(sink.source())
        && !skipsThrough(cursor.windowEnd())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A sink named '%s' has written %s to topic '%s' through %s. To continue it with %s, pass that time as after. Otherwise choose another name"
              .formatted(
                  sink.name(), cursor.source(), sink.topic(), cursor.windowEnd(), sink.source()));
    }
    Instant start = findLater(cursor == null ? null : cursor.windowEnd(), sink.after());
    if (recordedEnd != null && (start == null || start.isBefore(recordedEnd))) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Kafka has lost the cursor of sink '%s', which had written to topic '%s' at least through %s. Resume or add the sink with after set to the topic's last window_end, and no earlier than that time. To write all windows again, add a sink with another name"
              .formatted(sink.name(), sink.topic(), recordedEnd));
    }
    return cursor == null ? findLater(start, defaultAfter) : start;
  }

  private boolean skipsThrough(Instant time) {
    return sink.after() != null && !sink.after().isBefore(time);
  }
}
