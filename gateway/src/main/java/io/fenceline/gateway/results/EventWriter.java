package io.fenceline.gateway.results;

import io.fenceline.client.TableFormat;
import io.fenceline.client.results.PackedRows;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.TimeSource;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.table.TableWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;

/** Encodes the events of one subscription. Not thread-safe. */
final class EventWriter implements WindowSubscriber, AutoCloseable {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private static final ObjectWriter JSON_WRITER = createWriter(WindowJson.MAPPER);
  private static final ObjectWriter BINARY_WRITER = createWriter(Codec.getBinaryMapper());

  /** The text of a number or a time, with its punctuation. */
  private static final int MAX_CELL_BYTE_COUNT = 32;

  private final long bytesPerRow;
  private final boolean isPacked;
  private final OutputStream output;
  private final TimeSource timeSource;
  private final ByteArrayOutputStream tableBytes = new TableBuffer();
  private final @Nullable TableWriter tableWriter;
  private long lastFlushNanos;
  private ResultKeys lastKeys = PackedRows.INITIAL_KEYS;

  /** Does not keep the capacity that a large window needed. */
  private static final class TableBuffer extends ByteArrayOutputStream {
    private static final int MAX_RETAINED_BYTE_COUNT = 256 << 10;

    @Override
    public synchronized void reset() {
      super.reset();
      if (buf.length > MAX_RETAINED_BYTE_COUNT) {
        buf = new byte[0];
      }
    }
  }

  EventWriter(
      OutputStream output,
      ResultApi.SubscribeRequest request,
      List<String> columns,
      TimeSource timeSource)
      throws IOException {
    TableFormat rowFormat = request.rowFormat();
    Arguments.checkArgument(
        rowFormat != TableFormat.PARQUET,
        "Parquet is readable only when complete: follow in arrow, csv or jsonl, or download after the run has ended");
    isPacked = isPacked(request);
    bytesPerRow = estimateBytesPerRow(rowFormat, isPacked, columns);
    this.output = output;
    this.timeSource = timeSource;
    tableWriter =
        rowFormat == null
            ? null
            : TableWriter.create(rowFormat, ResultTable.listColumns(columns), tableBytes);
  }

  private static ObjectWriter createWriter(ObjectMapper mapper) {
    return mapper
        .writer()
        .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
        .without(StreamWriteFeature.FLUSH_PASSED_TO_STREAM);
  }

  static long estimateBytesPerRow(
      @Nullable TableFormat rowFormat, boolean isPacked, List<String> columns) {
    long valueByteCount = (long) Double.BYTES * columns.size();
    if (rowFormat == null) {
      return isPacked ? 2 * valueByteCount : valueByteCount;
    }
    long encodedByteCount =
        ResultTable.listColumns(columns).stream()
            .mapToLong(column ->
                rowFormat == TableFormat.ARROW
                    ? Double.BYTES
                    : MAX_CELL_BYTE_COUNT
                        + (rowFormat == TableFormat.JSONL ? column.name().length() : 0))
            .sum();
    // The values are copied into a batch. The buffer grows by doubling, and is copied once.
    return 2 * valueByteCount + 3 * encodedByteCount;
  }

  @Override
  public long getBytesPerRow() {
    return bytesPerRow;
  }

  static String getMediaType(ResultApi.SubscribeRequest request) {
    return isPacked(request) ? ResultApi.CBOR_MEDIA_TYPE : TableFormat.JSONL.getMediaType();
  }

  void writeStart(SubscriptionEvent.Start start) throws IOException {
    writeEvent(SubscriptionEvent.ofStart(start, takeTableBytes()));
  }

  @Override
  public void writeWindow(
      WindowResult rows,
      ContentHash contentHash,
      @Nullable String aliasVersion,
      LongConsumer encodedSizeListener)
      throws IOException {
    SubscriptionEvent event = createEvent(rows, contentHash, aliasVersion);
    if (event.data() != null) {
      encodedSizeListener.accept(event.data().length);
    }
    writeEvent(event);
    // A few keys of large windows fill the buffer more slowly than a client's timeout allows.
    if (timeSource.getMonotonicNanos() - lastFlushNanos >= HEARTBEAT_INTERVAL.toNanos()) {
      flushEvents();
    }
  }

  void writeEnd() throws IOException {
    if (tableWriter != null) {
      tableWriter.finishTable();
    }
    writeEvent(SubscriptionEvent.ofEnd(takeTableBytes()));
  }

  void writeEvent(SubscriptionEvent event) throws IOException {
    try {
      (isPacked ? BINARY_WRITER : JSON_WRITER).writeValue(output, event);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
    if (!isPacked) {
      output.write('\n');
    }
  }

  @Override
  public void writeHeartbeat() throws IOException {
    writeEvent(SubscriptionEvent.HEARTBEAT);
  }

  @Override
  public void flushEvents() throws IOException {
    output.flush();
    lastFlushNanos = timeSource.getMonotonicNanos();
  }

  @Override
  public void close() {
    if (tableWriter != null) {
      tableWriter.close();
    }
  }

  private SubscriptionEvent createEvent(
      WindowResult window, ContentHash contentHash, @Nullable String source) throws IOException {
    if (tableWriter != null) {
      var table = new ResultTable(tableWriter);
      table.addWindow(window);
      table.flushWindows();
      tableWriter.flushRows();
      return SubscriptionEvent.ofWindow(
          WindowJson.describeWindow(window, contentHash, source, false), takeTableBytes());
    }
    if (isPacked) {
      PackedRows rows = PackedRows.of(window, lastKeys);
      lastKeys = window.keys();
      return SubscriptionEvent.ofPackedWindow(
          WindowJson.describeWindow(window, contentHash, source, false), rows);
    }
    return SubscriptionEvent.ofWindow(
        WindowJson.describeWindow(window, contentHash, source, true), null);
  }

  private static boolean isPacked(ResultApi.SubscribeRequest request) {
    return request.encoding() == ResultApi.EventEncoding.PACKED;
  }

  private byte @Nullable [] takeTableBytes() {
    byte[] bytes = tableBytes.toByteArray();
    tableBytes.reset();
    return tableWriter == null ? null : bytes;
  }
}
