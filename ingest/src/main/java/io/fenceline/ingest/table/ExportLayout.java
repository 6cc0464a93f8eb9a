package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the rows of an export. They start with the five default columns in their order, and
 * {@code deleted} is an unquoted {@code true} or {@code false}, which spreadsheets and data frames
 * respell. In such a row, a value is a string exactly if it is quoted.
 */
public final class ExportLayout {
  public static final int DELETED_INDEX = ReadOptions.DEFAULT_NAMES.indexOf(ReadOptions.DELETED);

  private static final Pattern FORMULA_START = Pattern.compile("'*+[-=+@\t\r]");

  private ExportLayout() {}

  public static boolean hasExportNames(List<String> names) {
    return names.size() > DELETED_INDEX
        && names.subList(0, DELETED_INDEX + 1).equals(ReadOptions.DEFAULT_NAMES);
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
