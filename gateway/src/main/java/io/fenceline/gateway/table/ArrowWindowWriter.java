package io.fenceline.gateway.table;

import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.Utf8Keys;
import io.fenceline.core.result.WindowResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;
import org.apache.arrow.vector.FieldVector;
import org.jspecify.annotations.Nullable;

/**
 * Copies windows straight into Arrow's buffers. Unlike {@link TableBatch}es, it creates no string
 * and no array per batch. It fills a batch while another thread sends the previous one. Not
 * thread-safe.
 */
public final class ArrowWindowWriter implements AutoCloseable {
  private static final int BATCH_CELL_COUNT = 1 << 17;
  private static final int KEY_COLUMN = 2;
  private static final int FIRST_OUTPUT_COLUMN = 3;

  private record Window(WindowResult result, Utf8Keys keys) {}

  private final ArrowStream stream;
  private final int columnCount;
  private final List<Window> windows = new ArrayList<>();
  private ArrowBatch vectors;
  private ArrowBatch sentVectors;
  private CompletableFuture<@Nullable Void> write = CompletableFuture.completedFuture(null);
  private int rowCount;
  private int keyByteCount;
  private ResultKeys lastKeys = ResultKeys.of(List.of());
  private Utf8Keys lastUtf8Keys = Utf8Keys.of(lastKeys);
  private long[] timeBuffer = {};
  private int[] offsetBuffer = {};

  /** {@code columns} are the window end, the as-of time, the key and then the outputs. */
  public ArrowWindowWriter(List<TableColumn> columns, WritableByteChannel output)
      throws IOException {
    stream = new ArrowStream(columns, output);
    vectors = stream.createBatch();
    sentVectors = stream.createBatch();
    columnCount = columns.size();
  }

  public void addWindow(WindowResult window) throws IOException {
    if (window.getRowCount() == 0) {
      return;
    }
    if (!window.keys().equals(lastKeys)) {
      lastKeys = window.keys();
      lastUtf8Keys = Utf8Keys.of(lastKeys);
    }
    if (timeBuffer.length < window.getRowCount()) {
      timeBuffer = new long[window.getRowCount()];
      offsetBuffer = new int[window.getRowCount()];
    }
    windows.add(new Window(window, lastUtf8Keys));
    rowCount += window.getRowCount();
    keyByteCount += lastUtf8Keys.bytes().limit();
    if (rowCount >= BATCH_CELL_COUNT / columnCount) {
      flushWindows();
    }
  }

  public void finishTable() throws IOException {
    if (rowCount > 0) {
      flushWindows();
    }
    awaitWrite();
    stream.writeEnd();
  }

  @Override
  public void close() {
    // The write in progress reads native memory. Its failure has been thrown, or is a later one.
    write.exceptionally(_ -> null).join();
    stream.close();
  }

  private void flushWindows() throws IOException {
    copyTimes(0, WindowResult::windowEnd);
    copyTimes(1, WindowResult::asOfTime);
    copyKeys();
    for (int column = FIRST_OUTPUT_COLUMN; column < columnCount; column++) {
      copyValues(column);
    }
    startWrite(vectors, rowCount);
    windows.clear();
    rowCount = 0;
    keyByteCount = 0;
  }

  private void startWrite(ArrowBatch batch, int batchRowCount) throws IOException {
    awaitWrite();
    write =
        CompletableFuture.runAsync(
            () -> {
              try {
                stream.writeBatch(batch, batchRowCount);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            Thread::startVirtualThread);
    vectors = sentVectors;
    sentVectors = batch;
  }

  private void awaitWrite() throws IOException {
    try {
      write.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  private void copyTimes(int column, ToLongFunction<WindowResult> getTime) {
    LongBuffer times = resetVector(vectors.reserveValues(column, rowCount)).asLongBuffer();
    for (Window window : windows) {
      int windowRowCount = window.result().getRowCount();
      Arrays.fill(timeBuffer, 0, windowRowCount, getTime.applyAsLong(window.result()));
      times.put(timeBuffer, 0, windowRowCount);
    }
  }

  private void copyKeys() {
    FieldVector vector = vectors.reserveStrings(KEY_COLUMN, rowCount, keyByteCount);
    ByteBuffer bytes = resetVector(vector);
    IntBuffer offsets = ArrowBatch.viewBuffer(vector.getOffsetBuffer()).asIntBuffer().put(0);
    for (Window window : windows) {
      shiftOffsets(window.keys().endOffsets(), bytes.position());
      offsets.put(offsetBuffer, 0, window.result().getRowCount());
      bytes.put(window.keys().bytes().rewind());
    }
  }

  private void shiftOffsets(int[] offsets, int shift) {
    for (int row = 0; row < offsets.length; row++) {
      offsetBuffer[row] = offsets[row] + shift;
    }
  }

  private void copyValues(int column) {
    FieldVector vector = vectors.reserveValues(column, rowCount);
    DoubleBuffer target = resetVector(vector).asDoubleBuffer();
    ByteBuffer validity = ArrowBatch.viewBuffer(vector.getValidityBuffer());
    for (Window window : windows) {
      double[] values = window.result().columns()[column - FIRST_OUTPUT_COLUMN];
      markNulls(values, validity, target.position());
      target.put(values);
    }
  }

  private static void markNulls(double[] values, ByteBuffer validity, int firstRow) {
    for (int index = 0; index < values.length; index++) {
      if (Double.isNaN(values[index])) {
        int row = firstRow + index;
        validity.put(row >>> 3, (byte) (validity.get(row >>> 3) & ~(1 << (row & 7))));
      }
    }
  }

  /** Marks every row of the batch as not null, and returns the vector's data. */
  private ByteBuffer resetVector(FieldVector vector) {
    vector.getValidityBuffer().setOne(0L, Math.ceilDiv((long) rowCount, Byte.SIZE));
    return ArrowBatch.viewBuffer(vector.getDataBuffer());
  }
}
