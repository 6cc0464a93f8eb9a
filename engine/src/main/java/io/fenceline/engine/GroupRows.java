package io.fenceline.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Merges the rows of a window by the flow's {@code key} statement. Not thread-safe. */
final class GroupRows {
  private static final int MAX_KEY_BYTE_COUNT = Character.MAX_VALUE;

  private final Plan plan;
  private final BarSource source;
  private ResultKeys keys = ResultKeys.of(List.of());

  GroupRows(Plan plan, BarSource source) {
    this.plan = plan;
    this.source = source;
  }

  /** {@code keyParts} has a column for each of {@link Plan#getRowKeyIds}. */
  WindowResult mergeRows(WindowResult result, double[][] keyParts) {
    Map<String, Integer> rowsByKey = new TreeMap<>(KeyOrder::compare);
    Set<DoubleList> groups = new HashSet<>();
    double[] parts = new double[keyParts.length];
    DoubleList partList = DoubleArrayList.wrap(parts);
    for (int row = 0; row < result.getRowCount(); row++) {
      for (int index = 0; index < parts.length; index++) {
        parts[index] = keyParts[index][row];
      }
      if (!groups.contains(partList) && Arrays.stream(parts).noneMatch(Double::isNaN)) {
        groups.add(new DoubleArrayList(parts));
        addGroup(formatKey(parts), row, rowsByKey, result.windowEnd());
      }
    }
    List<String> names = List.copyOf(rowsByKey.keySet());
    keys = names.equals(keys.toList()) ? keys : ResultKeys.of(names);
    return new WindowResult(
        result.window(),
        result.windowEnd(),
        result.asOfTime(),
        result.columnNames(),
        keys,
        Arrays.stream(result.columns())
            .map(column -> rowsByKey.values().stream().mapToDouble(row -> column[row]).toArray())
            .toArray(double[][]::new));
  }

  /** Returns the key of the row that {@code parts} belong to, or the empty string if none. */
  String findKey(double[] parts) {
    return Arrays.stream(parts).anyMatch(Double::isNaN) ? "" : formatKey(parts);
  }

  /** The empty key is reserved for summary flows. */
  private static void addGroup(
      String key, int row, Map<String, Integer> rowsByKey, long windowEnd) {
    if (key.getBytes(UTF_8).length > MAX_KEY_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The window that ends at %s has a group whose key exceeds %d bytes"
              .formatted(Times.format(windowEnd), MAX_KEY_BYTE_COUNT));
    }
    if (!key.isEmpty() && rowsByKey.put(key, row) != null) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "The window that ends at %s has two groups with the key '%s', because a part contains ':'. Join the parts with concat and another separator"
              .formatted(Times.format(windowEnd), key));
    }
  }

  private String formatKey(double[] parts) {
    var key = new StringJoiner(":");
    for (int index = 0; index < parts.length; index++) {
      double part = parts[index];
      if (plan.getTyping(plan.getRowKeyIds().get(index)).type() == ValueType.STRING) {
        key.add(source.getString(part));
      } else {
        key.add(BigDecimal.valueOf(part).stripTrailingZeros().toPlainString());
      }
    }
    return key.toString();
  }
}
