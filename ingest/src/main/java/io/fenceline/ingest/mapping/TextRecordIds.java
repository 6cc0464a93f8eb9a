package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** The record ids of a column that {@code --type} declares as a string. */
final class TextRecordIds {
  /** Hashed ids are from 2^62 on, which is above the assigned ids and the integers of 18 digits. */
  private static final long MIN_HASHED_ID = 1L << 62;

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++(\\.0*+)?");

  private TextRecordIds() {}

  static boolean isDeclared(ReadOptions options, String columnName) {
    return new TextValues(options).findDeclaredType(columnName) == ColumnType.STRING;
  }

  /** An integer keeps its value, so that a file of integers gives the same ids without the flag. */
  static long[] convertIds(ColumnCells cells) {
    return cells.convertCells(row -> {
      String text = cells.getKeyPart(row);
      if (INTEGER.matcher(text).matches()) {
        var number = new BigDecimal(text).toBigInteger();
        if (number.bitLength() < Long.SIZE) {
          return number.longValue();
        }
      }
      return MIN_HASHED_ID | (ContentHash.of(text).toLong() >>> 2);
    });
  }
}
