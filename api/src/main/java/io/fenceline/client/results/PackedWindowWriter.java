package io.fenceline.client.results;

import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the content coding of an Arrow download that omits what rows repeat. docs/http.md
 * specifies it, and {@link PackedArrowStream} decodes it. Not thread-safe.
 */
public final class PackedWindowWriter {
  public static final String CONTENT_CODING = "packed-windows";

  /** In place of a count, keeps the previous window's key table or codes. */
  static final int UNCHANGED = -1;

  static final int MAX_SHORT_CODE_KEY_COUNT = 1 << Character.SIZE;

  /** The first frame is small, so that the receiver starts soon. Larger ones save wake-ups. */
  private static final int FIRST_FRAME_BYTE_COUNT = 128 << 10;

  private static final int FULL_FRAME_BYTE_COUNT = 512 << 10;
  private static final int WINDOW_HEADER_BYTE_COUNT = 2 * Long.BYTES + 2 * Integer.BYTES;

  /** Takes a frame, which stays unchanged until the next call has returned. */
  public interface FrameSink {
    void writeFrame(ByteBuffer frame) throws IOException;
  }

  private final List<String> outputNames;
  private final FrameSink output;
  private int minFrameByteCount = FIRST_FRAME_BYTE_COUNT;
  private ByteBuffer sentFrame = allocateFrame(Integer.BYTES);
  private ByteBuffer frame = allocateFrame(Integer.BYTES).putInt(0);
  private ResultKeys lastKeys = PackedRows.INITIAL_KEYS;
  private char[] codeScratch = {};
  private double[][] valueScratch;

  public PackedWindowWriter(List<String> outputNames, FrameSink output) {
    this.outputNames = outputNames;
    this.output = output;
    valueScratch = new double[outputNames.size()][0];
    byte[] texts = KeyTable.of(outputNames).copyTexts();
    reserveBytes(Integer.BYTES + texts.length).putInt(outputNames.size()).put(texts);
  }

  public void addWindow(WindowResult window) throws IOException {
    addRows(window.windowEnd(), window.asOfTime(), window.keys(), window.columns());
  }

  /** Adds all rows of a window, through arrays that stay in the processor's cache. */
  public void addWindow(ResultBlob blob, long window) throws IOException {
    ResultBlob.Entry entry = blob.getEntry(window);
    if (valueScratch[0].length < entry.rowCount()) {
      valueScratch = new double[outputNames.size()][entry.rowCount() + entry.rowCount() / 8];
    }
    blob.decodeValues(window, outputNames, valueScratch);
    addRows(entry.windowEnd(), entry.asOfTime(), blob.readKeys(window), valueScratch);
  }

  /** The columns may be longer than {@code keys}. */
  private void addRows(long windowEnd, long asOfTime, ResultKeys keys, double[][] columns)
      throws IOException {
    int rowCount = keys.getCount();
    if (rowCount == 0) {
      return;
    }
    KeyTable table = keys.getTable();
    boolean isNewTable = !table.hasSameKeys(lastKeys.getTable());
    byte[] texts = isNewTable ? table.copyTexts() : new byte[0];
    int rowByteCount = Integer.BYTES + columns.length * Double.BYTES;
    reserveBytes(
            WINDOW_HEADER_BYTE_COUNT + texts.length + Math.multiplyExact(rowCount, rowByteCount))
        .putLong(windowEnd)
        .putLong(asOfTime)
        .putInt(isNewTable ? table.getKeyCount() : UNCHANGED)
        .put(texts);
    if (!isNewTable && Arrays.equals(keys.getCodes(), lastKeys.getCodes())) {
      frame.putInt(UNCHANGED);
    } else {
      addCodes(keys);
    }
    lastKeys = keys;
    for (double[] column : columns) {
      frame.asDoubleBuffer().put(column, 0, rowCount);
      frame.position(frame.position() + rowCount * Double.BYTES);
    }
    if (frame.position() >= minFrameByteCount) {
      writeFrame();
    }
  }

  /** Writes the remaining windows, and the empty frame that ends the stream. */
  public void finishTable() throws IOException {
    if (frame.position() > Integer.BYTES) {
      writeFrame();
    }
    writeFrame();
  }

  private void addCodes(ResultKeys keys) {
    int[] codes = keys.getCodes();
    frame.putInt(codes.length);
    if (keys.getTable().getKeyCount() > MAX_SHORT_CODE_KEY_COUNT) {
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
      // A frame ends with the window that fills it.
      int capacity =
          Math.addExact(Math.max(frame.position(), minFrameByteCount), byteCount + byteCount / 4);
      frame = allocateFrame(capacity).put(frame.flip());
    }
    return frame;
  }

  private void writeFrame() throws IOException {
    ByteBuffer fullFrame = frame.putInt(0, frame.position() - Integer.BYTES).flip();
    output.writeFrame(fullFrame);
    frame = sentFrame.clear().putInt(0);
    sentFrame = fullFrame;
    minFrameByteCount = FULL_FRAME_BYTE_COUNT;
  }

  private static ByteBuffer allocateFrame(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
