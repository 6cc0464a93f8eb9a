package io.fenceline.client.results;

import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A window's rows in the {@code packed} encoding, which sends a key's text once for many windows.
 * Numbers are little-endian.
 *
 * @param keyTable the concatenated texts of {@code keyCount} keys, as in docs/formats/result.md;
 *     null to keep the connection's previous table
 * @param keyCodes each row's index in the table as an int32; null to keep the previous window's
 * @param values float64 values, column by column
 */
public record PackedRows(
    byte @Nullable [] keyTable, int keyCount, byte @Nullable [] keyCodes, byte[] values) {
  /** The keys that precede a connection's first window. */
  public static final ResultKeys INITIAL_KEYS = ResultKeys.of(List.of());

  /** Packs {@code window} for a receiver whose previous window had {@code previous}. */
  public static PackedRows of(WindowResult window, ResultKeys previous) {
    ResultKeys keys = window.keys();
    byte[] keyCodes = null;
    if (!Arrays.equals(keys.getCodes(), previous.getCodes())) {
      keyCodes = new byte[keys.getCount() * Integer.BYTES];
      wrapBytes(keyCodes).asIntBuffer().put(keys.getCodes());
    }
    byte[] values = new byte[window.columns().length * keys.getCount() * Double.BYTES];
    DoubleBuffer buffer = wrapBytes(values).asDoubleBuffer();
    for (double[] column : window.columns()) {
      buffer.put(column);
    }
    KeyTable table = keys.getTable();
    return new PackedRows(
        table.hasSameKeys(previous.getTable()) ? null : table.copyTexts(),
        table.getKeyCount(),
        keyCodes,
        values);
  }

  ResultKeys unpackKeys(ResultKeys previous) {
    int[] codes = previous.getCodes();
    if (keyCodes != null) {
      codes = new int[keyCodes.length / Integer.BYTES];
      wrapBytes(keyCodes).asIntBuffer().get(codes);
    }
    return new ResultKeys(
        keyTable == null ? previous.getTable() : KeyTable.readFrom(wrapBytes(keyTable), keyCount),
        codes);
  }

  /** Returns {@code window}, which has no rows yet, with these rows. */
  ResultWindow fillWindow(ResultWindow window, ResultKeys keys, List<String> columnNames) {
    Map<String, double[]> columns = new LinkedHashMap<>();
    DoubleBuffer buffer = wrapBytes(values).asDoubleBuffer();
    for (String name : columnNames) {
      double[] column = new double[window.rowCount()];
      buffer.get(column);
      columns.put(name, column);
    }
    return new ResultWindow(
        window.windowEnd(),
        window.asOf(),
        window.contentHash(),
        window.rowCount(),
        keys.toList(),
        columns,
        window.source());
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
