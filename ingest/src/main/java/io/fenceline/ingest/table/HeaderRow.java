package io.fenceline.ingest.table;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One of the first rows of delimited text: a title, a header or data.
 *
 * @param cells all fields, trimmed unless they are the quoted names of an export
 * @param width the number of fields up to the last non-empty one
 * @param isQuoted whether all of those are quoted
 */
record HeaderRow(long lineNumber, List<String> cells, int width, boolean isQuoted) {
  private static final Pattern VALUE_START = Pattern.compile("[+-]?\\p{Sc}?\\.?\\d");

  private static final Pattern DATE_START = Pattern.compile("\\d{1,4}([-/.])\\d\\d?\\1\\d");
  private static final Pattern CALENDAR_DATE = Pattern.compile(DATE_START.pattern() + "+|\\d{8}");
  private static final Pattern NUMBER = Pattern.compile("[+-]?\\d++([.,]\\d++)?");

  /** Parses the last row of {@code block}. */
  static HeaderRow parse(SourceFile file, DelimitedSplitter.Block block, char delimiter) {
    var collector = new Collector();
    DelimitedParser.parseBlock(file, block, delimiter, collector);
    return collector.rows.getLast();
  }

  String getCell(int index) {
    return index < cells.size() ? cells.get(index) : "";
  }

  List<String> getNames() {
    return cells.subList(0, width);
  }

  /** Tells whether a cell starts like a number or a date. */
  boolean hasValue(int index) {
    return VALUE_START.matcher(getCell(index)).lookingAt();
  }

  boolean hasNumber(int index) {
    return NUMBER.matcher(getCell(index)).matches();
  }

  /**
   * Tells whether a cell is a number with at least three digits fewer than that in {@code dataRow},
   * as a count or a column's index has beside epoch times.
   */
  boolean hasSmallerNumber(int index, HeaderRow dataRow) {
    return hasNumber(index)
        && dataRow.hasNumber(index)
        && countIntegerDigits(index) + 3 <= dataRow.countIntegerDigits(index);
  }

  private int countIntegerDigits(int index) {
    return getCell(index).split("[.,]", 2)[0].length();
  }

  /** Tells whether this row can name {@code columnCount} columns. A title is narrow, or padded. */
  boolean canNameColumns(int columnCount) {
    return (width == cells.size() || width >= columnCount)
        && 2 * getNames().stream().filter(name -> !name.isEmpty()).count() > columnCount;
  }

  /** A row of units or tickers has fewer than the row of names. */
  long countDistinctNames() {
    return getNames().stream().filter(name -> !name.isEmpty()).distinct().count();
  }

  /** Returns the names without their dates, which change with each delivery. */
  List<String> listUndatedNames() {
    return getNames().stream().map(name -> CALENDAR_DATE.matcher(name).replaceAll("#")).toList();
  }

  /**
   * Tells whether a cell starts like a date, or has the words and numbers of that in {@code
   * dataRow}.
   */
  boolean hasTime(int index, HeaderRow dataRow) {
    String shape = getShape(index);
    boolean isComparable = dataRow.getShape(index).contains("0");
    return (isComparable ? DATE_START.matcher(getCell(index)).lookingAt() : hasValue(index))
        || (hasNumber(index) && dataRow.hasNumber(index))
        || (shape.contains("0") && shape.equals(dataRow.getShape(index)));
  }

  private String getShape(int index) {
    return getCell(index).replaceAll("\\p{L}+", "a").replaceAll("\\d+", "0").replace(" ", "");
  }

  List<Boolean> findValues() {
    return IntStream.range(0, cells.size()).mapToObj(this::hasValue).toList();
  }

  private static final class Collector implements DelimitedParser.RowHandler {
    private final List<HeaderRow> rows = new ArrayList<>();
    private final List<String> cells = new ArrayList<>();
    private int quotedPrefixCount;

    @Override
    public void addField(int index, char[] buffer, int start, int end, boolean isQuoted) {
      if (index == 0) {
        cells.clear();
        quotedPrefixCount = 0;
      }
      // One more than the limit is enough for the error.
      if (index <= TableReader.MAX_COLUMN_COUNT) {
        String cell = new String(buffer, start, end - start);
        cells.add(
            quotedPrefixCount == 0 && ExportLayout.hasExportNames(cells) ? cell : cell.strip());
      }
      quotedPrefixCount += isQuoted && quotedPrefixCount == index ? 1 : 0;
    }

    @Override
    public void endRow(long lineNumber, int fieldCount, int nonEmptyWidth) {
      int width = Math.min(nonEmptyWidth, cells.size());
      rows.add(new HeaderRow(lineNumber, List.copyOf(cells), width, quotedPrefixCount >= width));
    }
  }
}
