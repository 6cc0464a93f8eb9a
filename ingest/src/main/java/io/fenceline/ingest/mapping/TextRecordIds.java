package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** The record ids of a column that {@code --type} declares as a string. */
final class TextRecordIds {
  /** Hashed ids are from 2^62 on, which is above the assigned ids and the integers of 18 digits. */
  private static final long MIN_HASHED_ID = 1L << 62;

  /** Only one spelling of an integer keeps its value: 007, +7 and 7.0 are other ids than 7. */
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,18}");

  private TextRecordIds() {}

  static boolean isDeclared(ReadOptions options, String columnName) {
    return new TextValues(options).findDeclaredType(columnName) == ColumnType.STRING;
  }

  /** An integer keeps its value, so that a file of integers gives the same ids without the flag. */
  static long[] convertIds(ColumnCells cells) {
    return cells.convertCells(row -> {
      String text = cells.getKeyPart(row);
      if (INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE) {
        return Long.parseLong(text);
      }
      return MIN_HASHED_ID | (ContentHash.of(text).toLong() >>> 2);
    });
  }
}
