package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes consecutive windows of one flow as a {@link ResultBlob}. It retains the results until
 * {@link #finish}, which copies their values once and hashes them in the blob. Not thread-safe.
 */
public final class ResultBlobWriter {
  private record Section(int offset, byte[] bytes) {}

  private record PlacedWindow(WindowResult result, Section keyRanges, int valuesOffset) {}

  private final List<Section> sections = new ArrayList<>();
  private final List<PlacedWindow> windows = new ArrayList<>();

  /** The last list of keys that is stored whole. */
  private KeyListPatch.@Nullable Base baseKeys;

  private int byteCount = ResultBlob.HEADER_BYTE_COUNT;

  /** Appends the next window. */
  public void append(WindowResult result) {
    if (windows.isEmpty()) {
      addSection(ResultKeys.of(result.columnNames()).getEncoded());
    } else {
      checkIsNext(windows.getLast().result, result);
    }
    Section keyRanges = addKeys(result.keys().getEncoded());
    windows.add(new PlacedWindow(result, keyRanges, reserveBytes(result.getValueByteCount())));
  }

  private static void checkIsNext(WindowResult last, WindowResult next) {
    if (next.window() != last.window() + 1 || !last.columnNames().equals(next.columnNames())) {
      throw new IllegalArgumentException(
          "Expected window=%s with columns=%s, but got window=%s with columns=%s"
              .formatted(last.window() + 1, last.columnNames(), next.window(), next.columnNames()));
    }
  }

  private Section addKeys(byte[] keys) {
    if (!windows.isEmpty() && Arrays.equals(keys, windows.getLast().result.keys().getEncoded())) {
      return windows.getLast().keyRanges;
    }
    KeyListPatch patch =
        baseKeys == null ? null : KeyListPatch.createPatch(baseKeys, keys, byteCount);
    if (patch == null) {
      int offset = addSection(keys).offset;
      baseKeys = new KeyListPatch.Base(keys, offset);
      return addRanges(List.of(new KeyListPatch.Range(offset, keys.length)));
    }
    addSection(patch.getAddedKeys());
    return addRanges(patch.getRanges());
  }

  private Section addRanges(List<KeyListPatch.Range> ranges) {
    ByteBuffer buffer =
        ByteBuffer.allocate(ranges.size() * KeyListPatch.RANGE_BYTE_COUNT)
            .order(ByteOrder.LITTLE_ENDIAN);
    ranges.forEach(range -> buffer.putInt(range.offset()).putInt(range.length()));
    return addSection(buffer.array());
  }

  public int getWindowCount() {
    return windows.size();
  }

  /** Returns the size of the blob that {@link #finish} would return. */
  public int getByteCount() {
    return byteCount + windows.size() * ResultBlob.Entry.BYTE_COUNT;
  }

  /** Returns the blob. At least one window must have been appended. */
  public byte[] finish() {
    WindowResult first = windows.getFirst().result;
    byte[] columnNames = sections.getFirst().bytes;
    ByteBuffer buffer = ByteBuffer.allocate(getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(ResultBlob.MAGIC).putInt(ResultBlob.FORMAT_VERSION).putLong(first.window());
    buffer.putInt(windows.size()).putInt(first.columnNames().size()).putInt(columnNames.length);
    sections.forEach(section -> buffer.put(section.offset, section.bytes));
    ContentHash columnNamesHash = ContentHash.of(columnNames);
    for (int index = 0; index < windows.size(); index++) {
      writeValues(windows.get(index), buffer, columnNamesHash)
          .writeTo(buffer.position(byteCount + index * ResultBlob.Entry.BYTE_COUNT));
    }
    return buffer.array();
  }

  private static ResultBlob.Entry writeValues(
      PlacedWindow window, ByteBuffer buffer, ContentHash columnNamesHash) {
    WindowResult result = window.result;
    return new ResultBlob.Entry(
        result.windowEnd(),
        result.asOfTime(),
        result.getRowCount(),
        window.keyRanges.offset,
        window.keyRanges.bytes.length / KeyListPatch.RANGE_BYTE_COUNT,
        window.valuesOffset,
        result.encodeValues(buffer.position(window.valuesOffset), columnNamesHash));
  }

  private Section addSection(byte[] bytes) {
    sections.add(new Section(reserveBytes(bytes.length), bytes));
    return sections.getLast();
  }

  private int reserveBytes(int length) {
    byteCount = Math.addExact(byteCount, length);
    return byteCount - length;
  }
}
