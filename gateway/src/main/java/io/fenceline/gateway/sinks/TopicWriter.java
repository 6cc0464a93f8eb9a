package io.fenceline.gateway.sinks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.Layout;
import io.fenceline.core.ContentHash;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.results.WindowJson;
import io.fenceline.gateway.results.WindowSubscriber;
import io.fenceline.gateway.sinks.StoredSink.Cursor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Writes a subscription's windows to a topic.
 *
 * <p>Invariant: a transaction has whole windows, and the cursor of its last one. Not thread-safe.
 */
final class TopicWriter implements WindowSubscriber {
  /** A backlog is committed in steps, well within a transaction's timeout. */
  private static final long MAX_TRANSACTION_NANOS = Times.SECOND;

  /** Kafka deletes an offset that has not been committed for a week, by default. */
  private static final long CURSOR_REFRESH_NANOS = Duration.ofMinutes(30).toNanos();

  private final KafkaSink sink;
  private final SinkTopic topic;
  private final String sessionId;
  private final TimeSource timeSource;
  private final Consumer<@Nullable Instant> progressListener;
  private List<String> columns = List.of();
  private @Nullable Cursor cursor;
  private boolean hasUncommittedWindows;
  private boolean isInsideWindow;
  private long lastCommitNanos;

  /** {@code progressListener} gets the end of the last committed window after each flush. */
  TopicWriter(
      KafkaSink sink,
      SinkTopic topic,
      @Nullable Cursor cursor,
      String sessionId,
      TimeSource timeSource,
      Consumer<@Nullable Instant> progressListener) {
    this.sink = sink;
    this.topic = topic;
    this.cursor = cursor;
    this.sessionId = sessionId;
    this.timeSource = timeSource;
    this.progressListener = progressListener;
    lastCommitNanos = timeSource.getMonotonicNanos() - CURSOR_REFRESH_NANOS;
  }

  /** Returns the end of the last window that was written. */
  @Nullable Instant getLastWindowEnd() {
    return cursor == null ? null : cursor.windowEnd();
  }

  void setColumns(List<String> names) {
    columns = names;
  }

  @Override
  public long getBytesPerRow() {
    return WindowJson.estimateBytesPerRow(columns);
  }

  @Override
  public void writeWindow(
      WindowResult rows,
      ContentHash contentHash,
      @Nullable String aliasVersion,
      LongConsumer encodedSizeListener)
      throws IOException {
    String source = Objects.requireNonNullElse(aliasVersion, sink.source());
    boolean isOneRecord = sink.layout() == Layout.WINDOWS;
    byte[] json =
        isOneRecord
            ? WindowJson.encodeWindow(rows, contentHash, source)
            : WindowJson.encodeRows(rows);
    encodedSizeListener.accept(json.length);
    isInsideWindow = true;
    if (isOneRecord) {
      topic.sendRecord(new ProducerRecord<>(sink.topic(), 0, sink.name().getBytes(UTF_8), json));
    } else {
      sendRows(rows.keys().toList(), json, source);
    }
    cursor = new Cursor(sink.source(), Times.toInstant(rows.windowEnd()), sessionId);
    hasUncommittedWindows = true;
    isInsideWindow = false;
    if (timeSource.getMonotonicNanos() - lastCommitNanos >= MAX_TRANSACTION_NANOS) {
      flushEvents();
    }
  }

  /** JSON escapes a line feed in a string, so {@code lines} has exactly one for each key. */
  private void sendRows(List<String> keys, byte[] lines, String source) {
    List<Header> headers =
        List.of(
            new RecordHeader("source", source.getBytes(UTF_8)),
            new RecordHeader("row_count", Integer.toString(keys.size()).getBytes(UTF_8)));
    int start = 0;
    for (String key : keys) {
      int end = start;
      while (lines[end] != '\n') {
        end++;
      }
      byte[] value = Arrays.copyOfRange(lines, start, end);
      topic.sendRecord(
          new ProducerRecord<>(sink.topic(), null, key.getBytes(UTF_8), value, headers));
      start = end + 1;
    }
  }

  @Override
  public void writeHeartbeat() {}

  @Override
  public void flushEvents() {
    commitWindows();
    progressListener.accept(getLastWindowEnd());
  }

  /** Commits the written windows, or else the same cursor again if that is due. */
  void commitWindows() {
    if (isInsideWindow) {
      throw new IllegalStateException("A window of sink %s is incomplete".formatted(sink.name()));
    }
    boolean isRefreshDue = timeSource.getMonotonicNanos() - lastCommitNanos >= CURSOR_REFRESH_NANOS;
    if (cursor != null && (hasUncommittedWindows || isRefreshDue)) {
      topic.commitRecords(cursor);
      hasUncommittedWindows = false;
      lastCommitNanos = timeSource.getMonotonicNanos();
    }
  }
}
