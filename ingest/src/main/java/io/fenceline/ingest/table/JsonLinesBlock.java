package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Parses a block of JSON Lines, on whichever thread needs it. Thread-safe. */
final class JsonLinesBlock {
  private static final ObjectReader JSON =
      Codec.getJsonMapper()
          .reader()
          .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** The names of a block's fields in the order of first use, and those that hold objects. */
  record Names(StringDictionary all, Set<String> objects) {
    Names() {
      this(new StringDictionary(), new HashSet<>());
    }
  }

  private final SourceFile file;
  private final JsonLinesSplitter.Block block;
  private final Set<String> expandedPaths;

  /** {@code expandedPaths} are the normalized paths of the objects whose fields are columns. */
  JsonLinesBlock(SourceFile file, JsonLinesSplitter.Block block, Set<String> expandedPaths) {
    this.file = new SourceFile(file.name(), file.lineOffset() + block.lineOffset(), file.content());
    this.block = block;
    this.expandedPaths = expandedPaths;
  }

  /** Validates the block, and lists its names. */
  Names scanNames() {
    var names = new Names();
    try (JsonParser scanner =
        JSON.with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).createParser(block.text())) {
      scanRows(scanner, names);
    }
    return names;
  }

  /** Returns the rows of a validated block, which are parsed at their first use. */
  SourceChunk toChunk(Map<String, Integer> indexesByName, List<Integer> columnIndexes) {
    var rows = new Rows(indexesByName, columnIndexes);
    return new SourceChunk(block.rowCount(), rows::getColumn, rows::describeRow, rows::getFieldSet);
  }

  /** Tells whether the value is an object, or a null object, whose fields are columns. */
  private boolean isExpanded(String path, JsonToken token) {
    return (token == JsonToken.START_OBJECT || token == JsonToken.VALUE_NULL)
        && !expandedPaths.isEmpty()
        && expandedPaths.contains(ColumnNames.normalizeName(path));
  }

  /** Exchanges send prices as strings, so quotes alone do not make a number text. */
  private static boolean isLiteral(JsonToken token, String text) {
    boolean endsWithDigit = !text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1));
    return token.isStructStart() || (token == JsonToken.VALUE_STRING && !endsWithDigit);
  }

  private static boolean isExportedTime(JsonParser parser) {
    char[] text = parser.getString().toCharArray();
    return ExportLayout.isExportedTime(text, 0, text.length);
  }

  private void scanRows(JsonParser scanner, Names names) {
    long lineNumber = 1;
    try {
      for (JsonToken token = scanner.nextToken(); token != null; token = scanner.nextToken()) {
        lineNumber = scanner.currentTokenLocation().getLineNr();
        if (token != JsonToken.START_OBJECT) {
          throw file.createLineError(
              lineNumber, "expected one JSON object a line. Convert an array with jq -c '.[]'");
        }
        scanFields(scanner, "", lineNumber, names);
      }
      if (block.isTruncated()) {
        throw createLengthError(lineNumber);
      }
    } catch (JacksonException e) {
      if (block.isTruncated() && scanner.currentLocation().getCharOffset() >= block.text().length) {
        throw createLengthError(lineNumber);
      }
      throw file.createLineError(
          scanner.streamReadContext().inRoot() ? scanner.currentLocation().getLineNr() : lineNumber,
          "malformed JSON: " + e.getOriginalMessage());
    }
  }

  private void scanFields(JsonParser scanner, String prefix, long lineNumber, Names names) {
    for (String name = scanner.nextName(); name != null; name = scanner.nextName()) {
      JsonToken token = scanner.nextToken();
      String path = prefix.isEmpty() ? name : prefix + name;
      if (isExpanded(path, token)) {
        if (token.isStructStart()) {
          scanFields(scanner, path + ".", lineNumber, names);
        }
        continue;
      }
      if (names.all.findCode(path) < 0) {
        file.checkEncoding(lineNumber, path);
        TableReader.checkColumnCount(file, names.all.intern(path) + 1);
      }
      if (token == JsonToken.START_OBJECT) {
        names.objects.add(path);
      }
      scanner.skipChildren();
    }
  }

  private FencelineException createLengthError(long lineNumber) {
    return file.createLineError(
        lineNumber,
        "an object has more than %d characters. Write one object for each row"
            .formatted(JsonLinesSplitter.MAX_OBJECT_CHARACTER_COUNT));
  }

  private final class Rows {
    private final Map<String, Integer> indexesByName;
    private final List<Integer> columnIndexes;
    private final IntArrayList lineNumbers = new IntArrayList();
    private final List<BitSet> fieldSets = new ArrayList<>();
    private @Nullable TextColumnBuilder @Nullable [] columns;

    Rows(Map<String, Integer> indexesByName, List<Integer> columnIndexes) {
      this.indexesByName = indexesByName;
      this.columnIndexes = columnIndexes;
    }

    synchronized SourceColumn getColumn(int index) {
      return requireNonNull(parseRows()[index]).build(block.rowCount());
    }

    synchronized BitSet getFieldSet(int row) {
      parseRows();
      return fieldSets.get(row);
    }

    synchronized String describeRow(int row) {
      parseRows();
      return file.describeLine(lineNumbers.getInt(row));
    }

    private @Nullable TextColumnBuilder[] parseRows() {
      if (columns != null) {
        return columns;
      }
      @Nullable TextColumnBuilder[] builders =
          TextColumnBuilder.createBuilders(indexesByName.size(), columnIndexes, block.rowCount());
      lineNumbers.clear();
      fieldSets.clear();
      try (JsonParser parser = JSON.createParser(block.text())) {
        while (parser.nextToken() != null) {
          lineNumbers.add(parser.currentTokenLocation().getLineNr());
          fieldSets.add(new BitSet(indexesByName.size()));
          readFields(parser, "", builders);
        }
      } catch (JacksonException e) {
        throw file.createLineError(
            lineNumbers.isEmpty() ? 1 : lineNumbers.topInt(),
            "malformed JSON: " + e.getOriginalMessage());
      }
      columns = builders;
      return builders;
    }

    /** A null object states that each of its fields is null. */
    private void addNestedFields(String prefix) {
      indexesByName.forEach((name, index) -> {
        if (ColumnNames.normalizeName(name).startsWith(prefix)) {
          fieldSets.getLast().set(index);
        }
      });
    }

    /** Reads the rest of an object of the last row. */
    private void readFields(
        JsonParser parser, String prefix, @Nullable TextColumnBuilder[] builders) {
      int row = lineNumbers.size() - 1;
      long lineNumber = lineNumbers.topInt();
      boolean isExportRow = prefix.isEmpty();
      int fieldIndex = 0;
      for (String name = parser.nextName(); name != null; name = parser.nextName(), fieldIndex++) {
        JsonToken token = parser.nextToken();
        if (isExportRow && fieldIndex <= ExportLayout.DELETED_INDEX) {
          isExportRow =
              name.equals(ReadOptions.DEFAULT_NAMES.get(fieldIndex))
                  && (fieldIndex < ExportLayout.DELETED_INDEX || token.isBoolean())
                  && (fieldIndex != ExportLayout.EVENT_TIME_INDEX || isExportedTime(parser));
        }
        String path = prefix.isEmpty() ? name : prefix + name;
        if (isExpanded(path, token)) {
          if (token.isStructStart()) {
            readFields(parser, path + ".", builders);
          } else {
            addNestedFields(ColumnNames.normalizeName(path + "."));
          }
          continue;
        }
        int index = requireNonNull(indexesByName.get(path), path);
        fieldSets.getLast().set(index);
        TextColumnBuilder builder = builders[index];
        if (builder == null || token == JsonToken.VALUE_NULL) {
          parser.skipChildren();
        } else {
          String text =
              token.isStructStart() ? parser.readValueAsTree().toString() : parser.getString();
          // The parser accepts a NUL only as an escape, which is no sign of a wrong encoding.
          file.checkEncoding(lineNumber, text.replace('\0', ' '));
          if (builder.hasCell(row)) {
            throw file.createLineError(lineNumber, "two fields have the path '" + path + "'");
          }
          builder.setCell(row, text.toCharArray(), 0, text.length(), isLiteral(token, text));
          if (token.isNumeric()) {
            builder.markJsonNumber(row);
          }
          if (isExportRow && fieldIndex > ExportLayout.DELETED_INDEX) {
            builder.addExportedCell(token == JsonToken.VALUE_STRING);
          }
        }
      }
    }
  }
}
