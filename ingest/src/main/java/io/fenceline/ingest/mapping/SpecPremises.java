package io.fenceline.ingest.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file that contradicts what a stored flag assumes. A flag that the request gives itself
 * is not checked.
 *
 * @param options those that read the file
 * @param given those among them that the request gives
 * @param layout that of the specification's own file, if it was recorded
 */
public record SpecPremises(ReadOptions options, ReadOptions given, @Nullable SourceLayout layout) {
  private static final int MAX_NAME_COUNT = 256;
  private static final int MAX_NAME_LENGTH = 64;

  /** Its separator can group digits or precede decimals. */
  private static final Pattern AMBIGUOUS_NUMBER = compileAmount("(?!0++[.,])\\d{1,3}[.,]\\d{3}");

  private static final Pattern GROUPING_POINT =
      compileAmount(
          "\\d{1,3}((\\.\\d{3}){2,8}|(['\\u2019\\h]\\d{3}){1,8})|\\d[\\d.'\\u2019\\h]*+,\\d++");
  private static final Pattern GROUPING_COMMA =
      compileAmount("\\d{1,3}(,\\d{3}){2,8}|[\\d,]++\\.\\d++");

  /** Describes a file that {@code options} can read. */
  public static SourceLayout describeFile(SourceFile file, ReadOptions options) {
    try (TableReader table = TableReader.open(file, options.withoutFooter())) {
      ColumnMapping mapping = ColumnMapping.resolve(table, options);
      return new SourceLayout(
          ExportLayout.containsExportNames(mapping.names()),
          table.findDelimiter().orElse(null),
          normalizeNames(table.listReplacedNames()),
          mapping.fileKey() == null ? null : ColumnNames.normalizeName(mapping.fileKey()),
          normalizeNames(mapping.listIgnoredNames()),
          ColumnNames.hasMatch(mapping.names(), ReadOptions.RECORD_ID));
    }
  }

  /** Tells whether {@code --columns} left out the column {@code name} of the file of a layout. */
  public static boolean isIgnored(@Nullable SourceLayout layout, String name) {
    return layout != null && layout.ignoredColumns().containsAll(normalizeNames(List.of(name)));
  }

  /** Tells whether two layouts accept the same files. */
  public static boolean isSameLayout(@Nullable SourceLayout stored, SourceLayout layout) {
    return stored != null
        && stored.isExport() == layout.isExport()
        && stored.hasRecordId() == layout.hasRecordId()
        && Objects.equals(stored.delimiter(), layout.delimiter())
        && stored.replacedHeader().equals(layout.replacedHeader());
  }

  /** Tells whether a file can contradict {@code options} at all. */
  public static boolean hasPremises(ReadOptions options) {
    return options.encoding() != null
        || options.decimalComma()
        || options.thousandsSeparator() != null
        || !options.columnNames().isEmpty();
  }

  /** Must precede reading the header, which a wrong encoding can garble. */
  public void checkEncoding(SourceFile file) {
    if (given.encoding() == null
        && !options.getCharset().equals(UTF_8)
        && TableReader.isText(file, options)
        && file.hasMultibyteUtf8()) {
      throw file.createError(
          "the file is valid UTF-8 with multibyte characters, which the stored --encoding %s would garble. Pass --encoding UTF-8"
              .formatted(options.encoding()));
    }
  }

  /** Refuses a column {@code symbol} that names other keys than the file's name does. */
  public void checkFileKey(SourceFile file, ColumnMapping mapping) {
    List<Integer> indexes = ColumnNames.findMatches(mapping.names(), ReadOptions.KEY);
    String key = mapping.fileKey();
    if (key == null || indexes.isEmpty() || !mapping.keyIndexes().isEmpty()) {
      return;
    }
    try (TableReader table = TableReader.open(file, options)) {
      SourceChunk chunk = table.readChunk(indexes);
      if (chunk == null) {
        return;
      }
      SourceColumn symbols = chunk.decoder().apply(indexes.getFirst());
      if (IntStream.range(0, chunk.rowCount())
          .mapToObj(symbols::getText)
          .anyMatch(text -> text != null && !ColumnNames.trimText(text).equals(key))) {
        throw file.createError(
            "its new column 'symbol' has other keys than '%s', which the stored --key-from-filename gives it. Pass --key symbol with the other flags, or --spec NAME if the file's name is the key"
                .formatted(key));
      }
    }
  }

  /** It may read rows of {@code table}. */
  public void checkLayout(TableReader table, ColumnMapping mapping, Schema datasetSchema) {
    table
        .findDelimiter()
        .ifPresent(delimiter -> {
          checkHeader(table, mapping);
          if (layout == null || !delimiter.equals(layout.delimiter())) {
            checkSeparators(table, mapping, delimiter);
          }
        });
    if (needsGroupingCheck(table.findDelimiter().orElse(null))) {
      checkGrouping(table, mapping, new SchemaResolver(datasetSchema, options));
    }
  }

  /**
   * Tells whether the source has changed to {@code delimiter}, or to a format without one, and its
   * stored number format has a separator with the other meaning in another locale.
   */
  public boolean needsGroupingCheck(@Nullable String delimiter) {
    return layout != null
        && !Objects.equals(delimiter, layout.delimiter())
        && !given.decimalComma()
        && given.thousandsSeparator() == null
        && (options.decimalComma() || hasAmbiguousGrouping());
  }

  /** Tells whether the thousands separator is the decimal separator of another locale. */
  public boolean hasAmbiguousGrouping() {
    return ".".equals(options.thousandsSeparator()) || ",".equals(options.thousandsSeparator());
  }

  /**
   * Refuses a number such as 187.125 or 1,500, unless a column that is known to be numeric has one
   * that is valid only in the stored format.
   */
  private void checkGrouping(TableReader table, ColumnMapping mapping, SchemaResolver resolver) {
    boolean isPoint = ".".equals(options.thousandsSeparator());
    Pattern validNumber = isPoint || options.decimalComma() ? GROUPING_POINT : GROUPING_COMMA;
    List<Integer> indexes = mapping.listSelectedIndexes();
    FencelineException error = null;
    for (SourceChunk chunk = table.readChunk(indexes);
        chunk != null;
        chunk = table.readChunk(indexes)) {
      for (int index : mapping.valueIndexes()) {
        ColumnType type = resolver.findFixedType(mapping, index);
        if (type != null && type != ColumnType.INT64 && type != ColumnType.FLOAT64) {
          continue;
        }
        ColumnCells cells = ColumnCells.decode(mapping, chunk, index);
        for (int row = 0; row < chunk.rowCount(); row++) {
          String text = getSpelledText(cells.column(), row);
          if (!AMBIGUOUS_NUMBER.matcher(text).matches()) {
            if (type != null && validNumber.matcher(text).matches()) {
              return;
            }
          } else if (error == null && (isPoint || text.contains(","))) {
            error = cells.createError(ErrorCode.INVALID_INPUT, row, describeAmbiguity(type));
          }
        }
      }
    }
    if (error != null) {
      throw error;
    }
  }

  private String describeAmbiguity(@Nullable ColumnType type) {
    return "is ambiguous, because the source has changed its format or delimiter. If its numbers still have the stored format, pass %s%s"
        .formatted(
            options.decimalComma() || ".".equals(options.thousandsSeparator())
                ? "--decimal-comma"
                : "--thousands-separator ,",
            type == null ? ". If the column holds text, pass --type COLUMN=string" : "");
  }

  /** Returns an empty text for a cell to which the number format does not apply. */
  private static String getSpelledText(SourceColumn column, int row) {
    boolean isSpelled =
        column instanceof SourceColumn.Text text
            ? !text.jsonNumbers().get(row)
            : column instanceof SourceColumn.Typed typed
                && typed.column().type() == ColumnType.STRING;
    return isSpelled ? Objects.requireNonNullElse(column.getText(row), "") : "";
  }

  private void checkHeader(TableReader table, ColumnMapping mapping) {
    List<String> names = normalizeNames(table.listReplacedNames());
    if (layout == null && given.headerRows() == null) {
      checkNameOrder(table, names);
    }
    // The only value column of a series' own file is often named after that series.
    boolean isSingleSeries =
        mapping.fileKey() != null
            && mapping.valueIndexes().size() == 1
            && mapping.names().size() == mapping.eventTimeIndexes().size() + 1;
    if (layout == null
        || layout.replacedHeader().isEmpty()
        || given.headerRows() != null
        || isSingleSeries) {
      return;
    }
    List<String> expectedNames = layout.replacedHeader();
    boolean isEqual =
        names.size() == expectedNames.size()
            && IntStream.range(0, names.size())
                .allMatch(index -> isSameName(expectedNames.get(index), names.get(index), mapping));
    if (!isEqual && table.readChunk(mapping.listSelectedIndexes()) != null) {
      throw table
          .getFile()
          .createError(
              "its header is %.600s, but the stored --column-names replaced %.600s. Name the columns in their new order with --column-names, or pass --header-rows %d if only their names have changed"
                  .formatted(names, expectedNames, options.getHeaderRowCount()));
    }
  }

  /** Without a layout, only a header that has the stored names elsewhere shows a change. */
  private void checkNameOrder(TableReader table, List<String> header) {
    List<String> storedNames = normalizeNames(options.columnNames());
    for (int index = 0; index < Math.min(header.size(), storedNames.size()); index++) {
      String name = header.get(index);
      String storedName = storedNames.get(index);
      if (!name.isEmpty()
          && !name.equals(storedName)
          && storedNames.contains(name)
          && header.contains(storedName)) {
        throw table
            .getFile()
            .createError(
                "its header has '%s' where the stored --column-names has '%s', and both have the other name elsewhere. Name the columns in their new order with --column-names, or pass --spec NAME --header-rows %d if the stored order is right"
                    .formatted(name, storedName, options.getHeaderRowCount()));
      }
    }
  }

  /** A file of one series can have its key in a name, as in {@code GDP} or {@code AAPL.Close}. */
  private boolean isSameName(String expectedName, String name, ColumnMapping mapping) {
    String expectedKey = layout == null ? null : layout.fileKey();
    String key = mapping.fileKey();
    return name.equals(expectedName)
        || (expectedKey != null
            && key != null
            && name.equalsIgnoreCase(
                expectedName.replaceFirst(
                    "(?i)" + Pattern.quote(expectedKey),
                    Matcher.quoteReplacement(ColumnNames.normalizeName(key)))));
  }

  /** A writer that changes its locale changes both its delimiter and its separators. */
  private void checkSeparators(TableReader table, ColumnMapping mapping, String delimiter) {
    boolean isGiven = given.decimalComma() || given.thousandsSeparator() != null;
    String expectedDelimiter = layout == null ? null : layout.delimiter();
    if (!isGiven
        && delimiter.equals(",")
        && options.decimalComma()
        && (layout != null || !hasCommaInValues(table, mapping))) {
      throw table
          .getFile()
          .createError(
              "its delimiter is a comma, which the stored --decimal-comma takes for the decimal separator. If its numbers still have decimal commas, pass --decimal-comma");
    }
    if (!isGiven
        && delimiter.equals(";")
        && expectedDelimiter != null
        && ",".equals(options.thousandsSeparator())) {
      throw table
          .getFile()
          .createError(
              "its delimiter has become a semicolon, so a comma in a number can be a decimal separator. If it still groups digits, pass --thousands-separator ,");
    }
  }

  /** Without a layout, only a quoted comma shows that the source has always used this delimiter. */
  private boolean hasCommaInValues(TableReader table, ColumnMapping mapping) {
    SourceChunk chunk = table.readChunk(mapping.listSelectedIndexes());
    return chunk == null
        || !".".equals(options.thousandsSeparator())
        || mapping.valueIndexes().stream()
            .map(chunk.decoder()::apply)
            .anyMatch(column -> hasDecimalComma(column, chunk.rowCount()));
  }

  private static boolean hasDecimalComma(SourceColumn column, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(column::getText)
        .filter(Objects::nonNull)
        .anyMatch(text -> text.matches("[+-]?[\\d.]++,\\d++"));
  }

  /** Allows signs, brackets and currency symbols around {@code digits}. */
  private static Pattern compileAmount(String digits) {
    return Pattern.compile("[^\\p{L}\\d.,]*+(" + digits + ")[^\\p{L}\\d.,]*+");
  }

  /** Bounds the size of a layout. A hash stands for what exceeds a limit. */
  private static List<String> normalizeNames(List<String> names) {
    List<String> normalized = names.stream().map(ColumnNames::normalizeName).toList();
    return Stream.concat(
            normalized.stream()
                .limit(MAX_NAME_COUNT)
                .map(name ->
                    name.length() > MAX_NAME_LENGTH ? ContentHash.of(name).toString() : name),
            normalized.size() > MAX_NAME_COUNT
                ? Stream.of(
                    ContentHash.of(normalized.subList(MAX_NAME_COUNT, names.size()).toString())
                        .toString())
                : Stream.empty())
        .toList();
  }
}
