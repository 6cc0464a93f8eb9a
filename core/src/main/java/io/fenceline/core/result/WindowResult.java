package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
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
  /** Values are hashed from a copy that stays in the first-level cache. */
  private static final int MAX_TILE_ROW_COUNT = 512;

  /** Maps -0 to 0, and every null to the one NaN that results hold. */
  public static double canonicalizeValue(double value) {
    return Math.abs(value) <= Double.MAX_VALUE ? value + 0.0 : Double.NaN;
  }

  public int getRowCount() {
    return keys.getCount();
  }

  /** Computes the content hash that docs/formats/result.md specifies. */
  public ContentHash computeHash() {
    return computeHash(ResultKeys.of(columnNames).getHash());
  }

  ContentHash computeHash(ContentHash columnNamesHash) {
    MessageDigest digest = ContentHash.createDigest();
    int tileRowCount = Math.clamp(getRowCount(), 2, MAX_TILE_ROW_COUNT);
    ByteBuffer tile =
        ByteBuffer.allocate(tileRowCount * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    DoubleBuffer tileValues = tile.asDoubleBuffer();
    digest.update(tile.putLong(windowEnd).putLong(asOfTime).flip());
    digest.update(columnNamesHash.toBytes());
    digest.update(keys.getHash().toBytes());
    for (double[] column : columns) {
      for (int row = 0; row < getRowCount(); row += tileRowCount) {
        int rowCount = Math.min(tileRowCount, getRowCount() - row);
        tileValues.put(0, column, row, rowCount);
        digest.update(tile.array(), 0, rowCount * Double.BYTES);
      }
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
