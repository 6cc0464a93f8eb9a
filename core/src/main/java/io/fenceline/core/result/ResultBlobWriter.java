package io.fenceline.core.result;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes consecutive windows of one flow as a {@link ResultBlob}. It hashes and encodes each
 * window while its values are in the cache. Not thread-safe.
 */
public final class ResultBlobWriter {
  private static final int CHUNK_ROW_COUNT = ValueCodec.CHUNK_ROW_COUNT;
  private static final int ENTRY_BYTE_COUNT =
      ContentHash.BYTE_COUNT + 2 * Long.BYTES + 2 * Integer.BYTES;

  /** {@code chunkFields} holds each chunk's byte count and checksum. */
  private record EncodedWindow(
      ResultBlob.Entry entry, boolean hasNewKeys, int[] chunkFields, ByteBuffer chunks) {}

  private final List<EncodedWindow> windows = new ArrayList<>();
  private @Nullable WindowResult lastResult;
  private final List<ResultKeys> keyLists = new ArrayList<>();
  private ContentHash columnNamesHash = ContentHash.ZERO;
  private int entryByteCount;
  private int chunkByteCount;
  private int keyRowCount;

  /** Appends the next window. */
  public void append(WindowResult result) {
    boolean hasNewKeys = true;
    if (lastResult == null) {
      columnNamesHash = ResultKeys.of(result.columnNames()).getHash();
    } else {
      checkIsNext(lastResult, result);
      hasNewKeys = !result.keys().hasSameCodes(lastResult.keys());
    }
    if (hasNewKeys) {
      keyLists.add(result.keys());
      keyRowCount += result.getRowCount();
    }
    lastResult = result;
    EncodedWindow window = encodeWindow(result, hasNewKeys);
    windows.add(window);
    entryByteCount += ENTRY_BYTE_COUNT + window.chunkFields().length * Integer.BYTES;
    chunkByteCount = Math.addExact(chunkByteCount, window.chunks().limit());
  }

  public int getWindowCount() {
    return windows.size();
  }

  /**
   * Returns about the size of the blob that {@link #finish} would return, at one byte for each row
   * of a key list.
   */
  public int estimateByteCount() {
    return entryByteCount + chunkByteCount + keyRowCount;
  }

  /** Returns the blob. At least one window must have been appended. */
  public byte[] finish() {
    ByteBuffer index =
        encodeIndex(requireNonNull(lastResult), KeyListEncoder.encodeLists(keyLists));
    ByteBuffer blob = ByteBuffer.allocate(index.limit() + chunkByteCount).put(index);
    windows.forEach(window -> blob.put(window.chunks().rewind()));
    return blob.array();
  }

  private static void checkIsNext(WindowResult last, WindowResult next) {
    if (next.window() != last.window() + 1 || !last.columnNames().equals(next.columnNames())) {
      throw new IllegalArgumentException(
          "Expected window=%s with columns=%s, but got window=%s with columns=%s"
              .formatted(last.window() + 1, last.columnNames(), next.window(), next.columnNames()));
    }
  }

  private EncodedWindow encodeWindow(WindowResult result, boolean hasNewKeys) {
    int rowCount = result.getRowCount();
    int chunkCount = Math.ceilDiv(rowCount, CHUNK_ROW_COUNT);
    int maxColumnByteCount =
        rowCount * Double.BYTES + chunkCount * ValueCodec.MAX_OVERHEAD_BYTE_COUNT;
    byte[] bytes = new byte[Math.multiplyExact(result.columns().length, maxColumnByteCount)];
    ByteBuffer chunks = ResultIndex.wrapBytes(bytes);
    var codec = new ValueCodec(rowCount);
    int[] chunkFields = new int[2 * chunkCount];
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      int offset = chunks.position();
      int firstRow = chunk * CHUNK_ROW_COUNT;
      for (double[] column : result.columns()) {
        codec.encodeColumn(
            column, firstRow, Math.min(CHUNK_ROW_COUNT, rowCount - firstRow), chunks);
      }
      int byteCount = chunks.position() - offset;
      chunkFields[2 * chunk] = byteCount;
      chunkFields[2 * chunk + 1] = ResultIndex.computeChecksum(bytes, offset, byteCount);
    }
    if (chunks.flip().limit() < chunks.capacity() / 2) {
      chunks = ByteBuffer.wrap(Arrays.copyOf(bytes, chunks.limit()));
    }
    var entry =
        new ResultBlob.Entry(
            result.computeHash(columnNamesHash), result.windowEnd(), result.asOfTime(), rowCount);
    return new EncodedWindow(entry, hasNewKeys, chunkFields, chunks);
  }

  private ByteBuffer encodeIndex(WindowResult last, KeyListEncoder.Encoding keys) {
    byte[] columnNames = KeyTable.of(last.columnNames()).copyTexts();
    int maxByteCount =
        ResultIndex.HEADER_BYTE_COUNT + columnNames.length + keys.texts().limit() + entryByteCount;
    for (KeyRuns runs : keys.lists()) {
      maxByteCount += runs.getMaxByteCount();
    }
    ByteBuffer buffer = ResultIndex.wrapBytes(new byte[maxByteCount]);
    buffer.putInt(ResultIndex.MAGIC).putInt(ResultIndex.FORMAT_VERSION);
    buffer.putLong(last.window() + 1 - windows.size()).putInt(windows.size());
    buffer.putInt(last.columnNames().size()).putInt(keys.keyCount());
    buffer.position(ResultIndex.HEADER_BYTE_COUNT).put(columnNames).put(keys.texts());
    Iterator<KeyRuns> newKeys = keys.lists().iterator();
    KeyRuns previousRuns = KeyRuns.NONE;
    for (EncodedWindow window : windows) {
      ResultBlob.Entry entry = window.entry();
      buffer.put(entry.contentHash().toBytes()).putLong(entry.windowEnd());
      buffer.putLong(entry.asOfTime()).putInt(entry.rowCount());
      KeyRuns runs = window.hasNewKeys() ? newKeys.next() : previousRuns;
      previousRuns.writeNext(runs, buffer);
      previousRuns = runs;
      for (int field : window.chunkFields()) {
        buffer.putInt(field);
      }
    }
    return buffer.putInt(ResultIndex.BYTE_COUNT_OFFSET, buffer.position()).flip();
  }
}
