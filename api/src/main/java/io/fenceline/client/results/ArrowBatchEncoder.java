package io.fenceline.client.results;

import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.Utf8Keys;
import io.fenceline.core.result.WindowResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Copies windows into the buffers of an Arrow record batch, which it reuses. Not thread-safe. */
public final class ArrowBatchEncoder {
  private static final int BATCH_CELL_COUNT = 1 << 17;
  private static final int FIXED_COLUMN_COUNT = 3;

  // Each column's first buffer is its validity bitmap, which is empty without nulls.
  private static final int WINDOW_ENDS = 1;
  private static final int AS_OF_TIMES = 3;
  private static final int KEY_OFFSETS = 5;
  private static final int KEY_BYTES = 6;
  private static final int FIRST_OUTPUT_BUFFER = 7;

  private final IntFunction<ByteBuffer> allocator;
  private final ByteBuffer[] buffers;
  private final int[] nullCounts;
  private int rowCount;
  private final Utf8Keys utf8Keys = new Utf8Keys();
  private long[] timeScratch = {};
  private int[] offsetScratch = {};

  /** {@code allocator} returns a buffer with a given capacity. */
  public ArrowBatchEncoder(int outputCount, IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
    buffers = new ByteBuffer[FIRST_OUTPUT_BUFFER + 2 * outputCount];
    Arrays.setAll(buffers, _ -> ByteBuffer.allocate(0));
    nullCounts = new int[FIXED_COLUMN_COUNT + outputCount];
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  public boolean isFull() {
    return rowCount > BATCH_CELL_COUNT / nullCounts.length;
  }

  public void addWindow(WindowResult window) {
    addRows(window.windowEnd(), window.asOfTime(), window.keys(), window.columns());
  }

  /** The columns may be longer than {@code keys}. */
  void addRows(long windowEnd, long asOfTime, ResultKeys keys, double[][] columns) {
    int windowRowCount = keys.getCount();
    if (windowRowCount == 0) {
      return;
    }
    if (timeScratch.length < windowRowCount) {
      timeScratch = new long[windowRowCount + windowRowCount / 4];
      offsetScratch = new int[timeScratch.length];
    }
    addTimes(WINDOW_ENDS, windowEnd, windowRowCount);
    addTimes(AS_OF_TIMES, asOfTime, windowRowCount);
    addKeys(keys);
    for (int output = 0; output < columns.length; output++) {
      markNulls(output, columns[output], windowRowCount);
      appendRegion(FIRST_OUTPUT_BUFFER + 2 * output + 1, windowRowCount * Double.BYTES)
          .asDoubleBuffer()
          .put(columns[output], 0, windowRowCount);
    }
    rowCount += windowRowCount;
  }

  /** Returns the parts of the batch's message, which are valid until the next window is added. */
  public List<ByteBuffer> takeBatch() {
    for (int column = FIXED_COLUMN_COUNT; column < nullCounts.length; column++) {
      if (nullCounts[column] > 0) {
        extendValidity(column - FIXED_COLUMN_COUNT, rowCount);
      }
    }
    int[] byteCounts = Arrays.stream(buffers).mapToInt(ByteBuffer::position).toArray();
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ArrowMessages.encodeBatchHeader(rowCount, nullCounts, byteCounts));
    for (int index = 0; index < buffers.length; index++) {
      int byteCount = ArrowMessages.alignByteCount(byteCounts[index]);
      if (byteCount > 0) {
        // The padding must not expose the allocator's earlier contents.
        buffers[index].put(new byte[byteCount - byteCounts[index]]);
        parts.add(buffers[index].clear().slice(0, byteCount));
      }
    }
    Arrays.fill(nullCounts, 0);
    rowCount = 0;
    return parts;
  }

  private void addTimes(int index, long time, int count) {
    Arrays.fill(timeScratch, 0, count, time);
    appendRegion(index, count * Long.BYTES).asLongBuffer().put(timeScratch, 0, count);
  }

  private void addKeys(ResultKeys keys) {
    utf8Keys.setKeys(keys);
    if (isEmpty()) {
      appendRegion(KEY_OFFSETS, Integer.BYTES).putInt(0);
    }
    utf8Keys.copyEndOffsets(buffers[KEY_BYTES].position(), offsetScratch, keys.getCount());
    appendRegion(KEY_OFFSETS, keys.getCount() * Integer.BYTES)
        .asIntBuffer()
        .put(offsetScratch, 0, keys.getCount());
    ByteBuffer bytes = utf8Keys.getBytes();
    appendRegion(KEY_BYTES, bytes.remaining()).put(bytes);
  }

  private void markNulls(int output, double[] values, int count) {
    int index = findNull(values, 0, count);
    if (index < count) {
      ByteBuffer validity = extendValidity(output, rowCount + count);
      for (; index < count; index = findNull(values, index + 1, count)) {
        int row = rowCount + index;
        validity.put(row >>> 3, (byte) (validity.get(row >>> 3) & ~(1 << (row & 7))));
        nullCounts[FIXED_COLUMN_COUNT + output]++;
      }
    }
  }

  /** Returns {@code end} if there is none. */
  private static int findNull(double[] values, int start, int end) {
    for (int index = start; index < end; index++) {
      if (Double.isNaN(values[index])) {
        return index;
      }
    }
    return end;
  }

  /** Marks those of the first {@code count} rows as valid that the output's bitmap still lacks. */
  private ByteBuffer extendValidity(int output, int count) {
    int index = FIRST_OUTPUT_BUFFER + 2 * output;
    int missingByteCount = Math.ceilDiv(count, Byte.SIZE) - buffers[index].position();
    if (missingByteCount > 0) {
      byte[] bits = new byte[missingByteCount];
      Arrays.fill(bits, (byte) -1);
      appendRegion(index, missingByteCount).put(bits);
    }
    return buffers[index];
  }

  /** Lengthens a buffer, and returns the part that the caller must fill. */
  private ByteBuffer appendRegion(int index, int byteCount) {
    ByteBuffer buffer = buffers[index];
    int start = buffer.position();
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), Math.addExact(start, byteCount));
      buffer = allocator.apply(ArrowMessages.alignByteCount(capacity)).put(buffer.flip());
      buffers[index] = buffer;
    }
    return buffer
        .position(start + byteCount)
        .slice(start, byteCount)
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
