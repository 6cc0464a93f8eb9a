package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the consecutive windows in a blob, by their indexes in the schedule. Thread-safe. */
public final class ResultBlob {
  /** "FLRS" in little-endian order. */
  static final int MAGIC = 0x53524c46;

  static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTE_COUNT = 28;

  /**
   * What the blob's index holds about one window. Its keys are the concatenation of the byte ranges
   * that are listed at {@code keysOffset}.
   */
  public record Entry(
      long windowEnd,
      long asOfTime,
      int rowCount,
      int keysOffset,
      int keyRangeCount,
      int valuesOffset,
      ContentHash contentHash) {
    static final int BYTE_COUNT = 64;

    void writeTo(ByteBuffer buffer) {
      buffer.put(contentHash.toBytes()).putLong(windowEnd).putLong(asOfTime).putInt(rowCount);
      buffer.putInt(keysOffset).putInt(keyRangeCount).putInt(valuesOffset);
    }

    static Entry readFrom(ByteBuffer buffer) {
      byte[] hash = new byte[ContentHash.BYTE_COUNT];
      buffer.get(hash);
      return new Entry(
          buffer.getLong(),
          buffer.getLong(),
          buffer.getInt(),
          buffer.getInt(),
          buffer.getInt(),
          buffer.getInt(),
          ContentHash.fromBytes(hash));
    }
  }

  private record CachedKeys(int offset, ResultKeys keys) {}

  private final byte[] bytes;
  private final long firstWindow;
  private final int windowCount;
  private final List<String> columnNames;
  private volatile @Nullable CachedKeys lastKeys;

  private ResultBlob(byte[] bytes) {
    this.bytes = bytes;
    ByteBuffer header = wrapBytes(0);
    if (bytes.length < HEADER_BYTE_COUNT || header.getInt() != MAGIC) {
      throw new FencelineException(ErrorCode.CORRUPT_DATA, "The blob is not a result blob");
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Result blob has format version %s; this release reads %s"
              .formatted(version, FORMAT_VERSION));
    }
    firstWindow = header.getLong();
    windowCount = header.getInt();
    int columnCount = header.getInt();
    byte[] names =
        Arrays.copyOfRange(bytes, HEADER_BYTE_COUNT, HEADER_BYTE_COUNT + header.getInt());
    columnNames = new ResultKeys(names, columnCount).toList();
  }

  public static ResultBlob open(byte[] bytes) {
    return new ResultBlob(bytes);
  }

  public long getFirstWindow() {
    return firstWindow;
  }

  public int getWindowCount() {
    return windowCount;
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  public Entry getEntry(long window) {
    int index = (int) Objects.checkIndex(window - firstWindow, windowCount);
    return Entry.readFrom(wrapBytes(bytes.length - (windowCount - index) * Entry.BYTE_COUNT));
  }

  public WindowResult readWindow(long window) {
    Entry entry = getEntry(window);
    CachedKeys cached = lastKeys;
    if (cached == null
        || cached.offset() != entry.keysOffset()
        || cached.keys().getCount() != entry.rowCount()) {
      cached = new CachedKeys(entry.keysOffset(), readKeys(entry));
      lastKeys = cached;
    }
    DoubleBuffer values = wrapBytes(entry.valuesOffset()).asDoubleBuffer();
    double[][] columns = new double[columnNames.size()][entry.rowCount()];
    for (double[] column : columns) {
      values.get(column);
    }
    return new WindowResult(
        window, entry.windowEnd(), entry.asOfTime(), columnNames, cached.keys(), columns);
  }

  private ResultKeys readKeys(Entry entry) {
    ByteBuffer ranges = wrapBytes(entry.keysOffset());
    int byteCount = 0;
    for (int index = 0; index < entry.keyRangeCount(); index++) {
      byteCount += ranges.getInt(entry.keysOffset() + (2 * index + 1) * Integer.BYTES);
    }
    ByteBuffer encoded = ByteBuffer.allocate(byteCount);
    for (int index = 0; index < entry.keyRangeCount(); index++) {
      encoded.put(bytes, ranges.getInt(), ranges.getInt());
    }
    return new ResultKeys(encoded.array(), entry.rowCount());
  }

  private ByteBuffer wrapBytes(int offset) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset);
  }
}
