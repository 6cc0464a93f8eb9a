package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the rows of an export. They start with the five default columns in their order, the
 * event time has seconds and {@code Z}, and {@code deleted} is an unquoted {@code true} or {@code
 * false}, which spreadsheets and data frames respell. In such a row, a value is a string exactly if
 * it is quoted.
 */
public final class ExportLayout {
  public static final int DELETED_INDEX = ReadOptions.DEFAULT_NAMES.indexOf(ReadOptions.DELETED);

  /** The sixth column of an export of a dataset that has late versions. */
  public static final String VISIBLE_TIME = "visible_time";

  /** That column's name if the dataset has a value column {@link #VISIBLE_TIME}. */
  public static final String ESCAPED_VISIBLE_TIME = "__visible_time__";

  static final int EVENT_TIME_INDEX = ReadOptions.DEFAULT_NAMES.indexOf(ReadOptions.EVENT_TIME);

  private static final int MIN_TIME_LENGTH = "2024-01-02T10:00:00Z".length();
  private static final int DATE_LENGTH = "2024-01-02".length();
  private static final Pattern FORMULA_START = Pattern.compile("'*+[-=+@\t\r]");

  private ExportLayout() {}

  public static boolean hasExportNames(List<String> names) {
    return names.size() > DELETED_INDEX
        && names.subList(0, DELETED_INDEX + 1).equals(ReadOptions.DEFAULT_NAMES);
  }

  /**
   * Also accepts columns before them, such as the index with which a data frame saves an export.
   */
  public static boolean containsExportNames(List<String> names) {
    return Collections.indexOfSubList(names, ReadOptions.DEFAULT_NAMES) >= 0;
  }

  /** Returns the index of an export's visible times, or -1. */
  public static int findVisibleTimeIndex(List<String> names) {
    int start = Collections.indexOfSubList(names, ReadOptions.DEFAULT_NAMES);
    int index = start + DELETED_INDEX + 1;
    return start >= 0
            && names.size() > index
            && List.of(VISIBLE_TIME, ESCAPED_VISIBLE_TIME).contains(names.get(index))
        ? index
        : -1;
  }

  /** Tells whether the characters [start, end) have the form of an exported time. */
  static boolean isExportedTime(char[] text, int start, int end) {
    return end - start >= MIN_TIME_LENGTH
        && text[start + DATE_LENGTH] == 'T'
        && text[end - 1] == 'Z';
  }

  /**
   * Puts an apostrophe before text that would start a formula in a spreadsheet. Text that already
   * looks escaped gets one too, so that an import can remove it.
   */
  public static String escapeFormula(String text) {
    return FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
  }

  static boolean isEscapedFormula(CharSequence text) {
    return !text.isEmpty() && text.charAt(0) == '\'' && FORMULA_START.matcher(text).lookingAt();
  }
}
