package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive windows of one flow as a {@link ResultBlob}. Not thread-safe. */
public final class ResultBlobWriter {
  private final List<byte[]> sections = new ArrayList<>();
  private final List<ResultBlob.Entry> entries = new ArrayList<>();
  private List<String> columnNames = List.of();
  private long firstWindow;
  private byte @Nullable [] lastKeys;
  private int lastKeysOffset;
  private int byteCount = ResultBlob.HEADER_BYTE_COUNT;

  /** Appends the next window, and returns its content hash. */
  public ContentHash append(WindowResult result) {
    if (entries.isEmpty()) {
      firstWindow = result.window();
      columnNames = result.columnNames();
      addSection(ResultKeys.of(columnNames).getEncoded());
    } else if (result.window() != firstWindow + entries.size()
        || !columnNames.equals(result.columnNames())) {
      throw new IllegalArgumentException(
          "Expected window=%s with columns=%s, but got window=%s with columns=%s"
              .formatted(
                  firstWindow + entries.size(),
                  columnNames,
                  result.window(),
                  result.columnNames()));
    }
    byte[] keys = result.keys().getEncoded();
    if (!Arrays.equals(keys, lastKeys)) {
      lastKeys = keys;
      lastKeysOffset = addSection(keys);
    }
    byte[] values = result.encodeValues();
    ContentHash hash = result.computeHash(values);
    entries.add(
        new ResultBlob.Entry(
            result.windowEnd(),
            result.asOfTime(),
            result.getRowCount(),
            lastKeysOffset,
            keys.length,
            addSection(values),
            hash));
    return hash;
  }

  public int getWindowCount() {
    return entries.size();
  }

  /** Returns the size of the blob that {@link #finish} would return. */
  public int getByteCount() {
    return byteCount + entries.size() * ResultBlob.Entry.BYTE_COUNT;
  }

  /** Returns the blob. At least one window must have been appended. */
  public byte[] finish() {
    ByteBuffer buffer = ByteBuffer.allocate(getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(ResultBlob.MAGIC).putInt(ResultBlob.FORMAT_VERSION).putLong(firstWindow);
    buffer.putInt(entries.size()).putInt(columnNames.size()).putInt(sections.getFirst().length);
    sections.forEach(buffer::put);
    entries.forEach(entry -> entry.writeTo(buffer));
    return buffer.array();
  }

  private int addSection(byte[] section) {
    sections.add(section);
    byteCount = Math.addExact(byteCount, section.length);
    return byteCount - section.length;
  }
}
