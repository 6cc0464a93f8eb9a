package io.fenceline.core.record;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The value columns of a dataset. Names are unique and case-sensitive. */
public record Schema(List<Column> columns) {
  public record Column(String name, ColumnType type) {}

  public Schema {
    columns = List.copyOf(columns);
    var names = new HashSet<String>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT, "Duplicate column name '%s'".formatted(column.name()));
      }
    }
  }

  public static Schema of(Column... columns) {
    return new Schema(List.of(columns));
  }

  /**
   * Tells whether {@code name} is one letter, or ends in a nested field of one letter. That letter
   * matches only in its case, because market data has fields such as p beside P.
   */
  public static boolean hasOneLetterField(String name) {
    return name.length() == 1 || name.startsWith(".", name.length() - 2);
  }

  /** Returns the index of the column called {@code name}, or -1. */
  public int indexOf(String name) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  /** Tells whether this schema has every column of {@code other}, with the same type. */
  public boolean hasColumns(Schema other) {
    return equals(other) || Set.copyOf(columns).containsAll(other.columns);
  }

  /**
   * Returns an upper bound of its bytes, on the heap or encoded. The catalog's replay depends on
   * it.
   */
  public int estimateByteCount() {
    return columns.stream().mapToInt(column -> 100 + 3 * column.name().length()).sum();
  }

  public boolean hasStringColumn() {
    return columns.stream().anyMatch(column -> column.type() == ColumnType.STRING);
  }
}
