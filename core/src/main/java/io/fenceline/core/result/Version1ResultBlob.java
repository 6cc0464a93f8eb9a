package io.fenceline.core.result;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A blob that release 0.3.0 or an earlier one wrote. Thread-safe. */
final class Version1ResultBlob implements ResultBlob {
  static final int FORMAT_VERSION = 1;

  private static final int ENTRY_BYTE_COUNT = 64;

  private record CachedKeys(int offset, ResultKeys keys) {}

  private final byte[] bytes;
  private final long firstWindow;
  private final int windowCount;
  private final List<String> columnNames;
  private volatile @Nullable CachedKeys lastKeys;

  Version1ResultBlob(byte[] bytes) {
    this.bytes = bytes;
    ByteBuffer header = wrapBytes(2 * Integer.BYTES);
    firstWindow = header.getLong();
    windowCount = header.getInt();
    int columnCount = header.getInt();
    header.position(header.position() + Integer.BYTES);
    columnNames = List.copyOf(ResultKeys.of(KeyTable.readFrom(header, columnCount)).toList());
  }

  @Override
  public long getFirstWindow() {
    return firstWindow;
  }

  @Override
  public int getWindowCount() {
    return windowCount;
  }

  @Override
  public Entry getEntry(long window) {
    return ResultIndex.readEntry(wrapEntry(window));
  }

  @Override
  public int estimateKeyByteCount(long window) {
    ByteBuffer fields = wrapEntry(window);
    int rowCount = ResultIndex.readEntry(fields).rowCount();
    ByteBuffer ranges = wrapBytes(fields.getInt());
    int byteCount = 0;
    for (int rangeCount = fields.getInt(); rangeCount > 0; rangeCount--) {
      ranges.getInt(); // The range's offset.
      byteCount += ranges.getInt();
    }
    return byteCount / Math.max(1, rowCount);
  }

  @Override
  public ResultKeys readKeys(long window) {
    return readWindow(window, columnNames.subList(0, 1)).keys();
  }

  @Override
  public WindowResult readWindow(long window, List<String> selectedNames) {
    ByteBuffer fields = wrapEntry(window);
    Entry entry = ResultIndex.readEntry(fields);
    int keysOffset = fields.getInt();
    int keyRangeCount = fields.getInt();
    CachedKeys cached = lastKeys;
    if (cached == null
        || cached.offset() != keysOffset
        || cached.keys().getCount() != entry.rowCount()) {
      cached = new CachedKeys(keysOffset, readKeys(keysOffset, keyRangeCount, entry.rowCount()));
      lastKeys = cached;
    }
    DoubleBuffer values = wrapBytes(fields.getInt()).asDoubleBuffer();
    List<String> names = selectedNames.isEmpty() ? columnNames : selectedNames;
    double[][] columns = new double[names.size()][entry.rowCount()];
    for (int index = 0; index < columns.length; index++) {
      int column = Objects.checkIndex(columnNames.indexOf(names.get(index)), columnNames.size());
      values.get(column * entry.rowCount(), columns[index]);
    }
    return new WindowResult(
        window, entry.windowEnd(), entry.asOfTime(), names, cached.keys(), columns);
  }

  private ResultKeys readKeys(int keysOffset, int rangeCount, int rowCount) {
    ByteBuffer ranges = wrapBytes(keysOffset);
    var texts = new ByteArrayOutputStream();
    for (int index = 0; index < rangeCount; index++) {
      texts.write(bytes, ranges.getInt(), ranges.getInt());
    }
    return ResultKeys.of(KeyTable.readFrom(ByteBuffer.wrap(texts.toByteArray()), rowCount));
  }

  private ByteBuffer wrapEntry(long window) {
    int index = (int) Objects.checkIndex(window - firstWindow, windowCount);
    return wrapBytes(bytes.length - (windowCount - index) * ENTRY_BYTE_COUNT);
  }

  private ByteBuffer wrapBytes(int offset) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset);
  }
}
