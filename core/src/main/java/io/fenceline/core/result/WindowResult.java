package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The rows of one window. Callers must not modify the arrays.
 *
 * @param window the window's index in the flow's schedule
 * @param columns for each column a value for each key, which {@link #canonicalizeValue} returned
 */
public record WindowResult(
    long window,
    long windowEnd,
    long asOfTime,
    List<String> columnNames,
    ResultKeys keys,
    double[][] columns) {
  /** Maps -0 to 0, and every null to the one NaN that results hold. */
  public static double canonicalizeValue(double value) {
    return Math.abs(value) <= Double.MAX_VALUE ? value + 0.0 : Double.NaN;
  }

  public int getRowCount() {
    return keys.getCount();
  }

  /** Computes the content hash that docs/formats/result.md specifies. */
  public ContentHash computeHash() {
    return encodeValues(
        ByteBuffer.allocate(getValueByteCount()).order(ByteOrder.LITTLE_ENDIAN),
        ResultKeys.of(columnNames).getHash());
  }

  int getValueByteCount() {
    return Math.multiplyExact(columns.length * Double.BYTES, getRowCount());
  }

  /** Writes the values at the position of {@code buffer}, and returns the content hash. */
  ContentHash encodeValues(ByteBuffer buffer, ContentHash columnNamesHash) {
    MessageDigest digest = ContentHash.createDigest();
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(windowEnd)
            .putLong(asOfTime)
            .array());
    digest.update(columnNamesHash.toBytes());
    digest.update(keys.getHash().toBytes());
    int columnByteCount = getRowCount() * Double.BYTES;
    for (int column = 0; column < columns.length; column++) {
      // Each column is hashed while its copy is still in the cache.
      ByteBuffer bytes =
          buffer
              .slice(buffer.position() + column * columnByteCount, columnByteCount)
              .order(ByteOrder.LITTLE_ENDIAN);
      bytes.asDoubleBuffer().put(columns[column], 0, getRowCount());
      digest.update(bytes);
    }
    return ContentHash.fromDigest(digest);
  }

  /**
   * Names the window, key and column of the first difference of {@code actual} from this result.
   */
  public Optional<String> findDifference(WindowResult actual) {
    String prefix = "window_end=" + Times.format(windowEnd);
    if (windowEnd != actual.windowEnd
        || asOfTime != actual.asOfTime
        || !columnNames.equals(actual.columnNames)) {
      return Optional.of(prefix + ": the times or column names differ");
    }
    int keyRow = Arrays.mismatch(keys.toList().toArray(), actual.keys.toList().toArray());
    if (keyRow >= 0) {
      return Optional.of(
          "%s, row %s: expected key=%s, but was key=%s"
              .formatted(prefix, keyRow, formatKey(keyRow), actual.formatKey(keyRow)));
    }
    for (int column = 0; column < columns.length; column++) {
      int row =
          Arrays.mismatch(
              columns[column], 0, getRowCount(), actual.columns[column], 0, getRowCount());
      if (row >= 0) {
        return Optional.of(
            "%s, key=%s, column=%s: expected %s, but was %s"
                .formatted(
                    prefix,
                    formatKey(row),
                    columnNames.get(column),
                    columns[column][row],
                    actual.columns[column][row]));
      }
    }
    return Optional.empty();
  }

  private String formatKey(int row) {
    return row < getRowCount() ? keys.toList().get(row) : "(no row)";
  }
}
