package io.fenceline.client.results;

import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Encodes frames of a {@link PackedWindowWriter} into one reused buffer. Not thread-safe. */
final class PackedFrameEncoder {
  static final int WINDOW_HEADER_BYTE_COUNT = 2 * Long.BYTES + 2 * Integer.BYTES;

  private final List<String> outputNames;
  private ByteBuffer frame = allocateFrame(Integer.BYTES);
  private ResultKeys lastKeys = PackedRows.INITIAL_KEYS;
  private char[] codeScratch = {};
  private double[][] valueScratch;

  PackedFrameEncoder(List<String> outputNames) {
    this.outputNames = outputNames;
    valueScratch = new double[outputNames.size()][0];
  }

  /** {@code previousKeys} are those of the last window of the previous frame. */
  void startFrame(ResultKeys previousKeys, int expectedByteCount) {
    lastKeys = previousKeys;
    frame.clear();
    reserveBytes(Math.addExact(Integer.BYTES, expectedByteCount)).putInt(0);
  }

  void addOutputNames() {
    byte[] texts = KeyTable.of(outputNames).copyTexts();
    reserveBytes(Integer.BYTES + texts.length).putInt(outputNames.size()).put(texts);
  }

  void addWindow(WindowResult window) {
    addRows(window.windowEnd(), window.asOfTime(), window.keys(), window.columns());
  }

  /** Adds all rows of a window, through arrays that stay in the processor's cache. */
  void addWindow(ResultBlob blob, long window) {
    ResultBlob.Entry entry = blob.getEntry(window);
    if (valueScratch[0].length < entry.rowCount()) {
      valueScratch = new double[outputNames.size()][entry.rowCount() + entry.rowCount() / 8];
    }
    blob.decodeValues(window, outputNames, valueScratch);
    addRows(entry.windowEnd(), entry.asOfTime(), blob.readKeys(window), valueScratch);
  }

  /** Returns the frame, which is valid until the next one starts. */
  ByteBuffer finishFrame() {
    return frame.putInt(0, frame.position() - Integer.BYTES).flip();
  }

  /** The columns may be longer than {@code keys}. */
  private void addRows(long windowEnd, long asOfTime, ResultKeys keys, double[][] columns) {
    int rowCount = keys.getCount();
    KeyTable table = keys.getTable();
    boolean isNewTable = !table.hasSameKeys(lastKeys.getTable());
    byte[] texts = isNewTable ? table.copyTexts() : new byte[0];
    int rowByteCount = Integer.BYTES + columns.length * Double.BYTES;
    reserveBytes(
            WINDOW_HEADER_BYTE_COUNT + texts.length + Math.multiplyExact(rowCount, rowByteCount))
        .putLong(windowEnd)
        .putLong(asOfTime)
        .putInt(isNewTable ? table.getKeyCount() : PackedWindowWriter.UNCHANGED)
        .put(texts);
    if (!isNewTable && Arrays.equals(keys.getCodes(), lastKeys.getCodes())) {
      frame.putInt(PackedWindowWriter.UNCHANGED);
    } else {
      addCodes(keys);
    }
    lastKeys = keys;
    for (double[] column : columns) {
      frame.asDoubleBuffer().put(column, 0, rowCount);
      frame.position(frame.position() + rowCount * Double.BYTES);
    }
  }

  private void addCodes(ResultKeys keys) {
    int[] codes = keys.getCodes();
    frame.putInt(codes.length);
    if (keys.getTable().getKeyCount() > PackedWindowWriter.MAX_SHORT_CODE_KEY_COUNT) {
      frame.asIntBuffer().put(codes);
      frame.position(frame.position() + codes.length * Integer.BYTES);
      return;
    }
    if (codeScratch.length < codes.length) {
      codeScratch = new char[codes.length];
    }
    narrowCodes(codes, codeScratch);
    frame.asCharBuffer().put(codeScratch, 0, codes.length);
    frame.position(frame.position() + codes.length * Character.BYTES);
  }

  private static void narrowCodes(int[] codes, char[] result) {
    for (int row = 0; row < codes.length; row++) {
      result[row] = (char) codes[row];
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (frame.remaining() < byteCount) {
      int minCapacity = Math.addExact(frame.position(), byteCount);
      frame = allocateFrame(Math.addExact(minCapacity, minCapacity / 4)).put(frame.flip());
    }
    return frame;
  }

  private static ByteBuffer allocateFrame(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
