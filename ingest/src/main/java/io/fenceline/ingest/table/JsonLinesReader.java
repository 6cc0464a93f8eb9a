package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.record.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Reads one JSON object a line. The columns are all the names that occur in the file, a missing one
 * is null, and a nested value is its JSON text. If an option names a field of an object, as in
 * {@code trade.price}, each of that object's fields is a column.
 */
final class JsonLinesReader implements FormatReader {
  private static final int CHUNK_CHARACTER_COUNT = 2_000_000;
  private static final ObjectReader JSON =
      Codec.getJsonMapper()
          .reader()
          .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final SourceFile file;
  private final StringDictionary columnNames = new StringDictionary();
  private final Set<String> expandedPaths;
  private final Set<String> objectColumnNames = new HashSet<>();
  private final JsonParser parser;

  /**
   * Without the {@code knownNames} of an earlier reader, first scans and validates the whole file.
   */
  JsonLinesReader(SourceFile file, ReadOptions options, @Nullable List<String> knownNames)
      throws IOException {
    this.file = file;
    Charset charset = options.getCharset();
    expandedPaths = listExpandedPaths(options);
    if (knownNames == null) {
      try (JsonParser scanner =
          JSON.with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .createParser(file.openText(charset))) {
        scanColumnNames(scanner);
      }
    } else {
      knownNames.forEach(columnNames::intern);
    }
    parser = JSON.createParser(file.openText(charset));
  }

  @Override
  public List<String> getColumnNames() {
    return List.of(columnNames.toArray());
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    @Nullable TextColumnBuilder[] builders =
        TextColumnBuilder.createBuilders(columnNames.size(), columnIndexes, 0);
    var lineNumbers = new IntArrayList();
    long characterCount = 0;
    while (lineNumbers.size() < maxRowCount
        && characterCount < CHUNK_CHARACTER_COUNT
        && parser.nextToken() != null) {
      lineNumbers.add(parser.currentTokenLocation().getLineNr());
      characterCount += readFields("", builders, lineNumbers.size() - 1, lineNumbers.topInt());
    }
    if (lineNumbers.isEmpty()) {
      return null;
    }
    Map<Integer, SourceColumn> columns = new HashMap<>();
    for (int index : columnIndexes) {
      columns.put(index, requireNonNull(builders[index]).build(lineNumbers.size()));
    }
    return new SourceChunk(
        lineNumbers.size(),
        index -> requireNonNull(columns.get(index)),
        row -> file.describeLine(lineNumbers.getInt(row)));
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(getColumnNames()::get)
        .filter(objectColumnNames::contains)
        .map(name ->
            "Column '%1$s' holds objects, which were read as JSON text; --columns %1$s.FIELD reads a field"
                .formatted(name))
        .toList();
  }

  @Override
  public void close() {
    parser.close();
  }

  /** Returns the normalized paths of the objects of which {@code options} name a field. */
  private static Set<String> listExpandedPaths(ReadOptions options) {
    Set<String> paths = new HashSet<>();
    Stream.concat(
            Stream.of(options.key(), options.columns(), options.types().keySet())
                .flatMap(Collection::stream),
            Stream.of(
                    options.eventTime(), options.knownTime(), options.recordId(), options.deleted())
                .filter(Objects::nonNull)
                .flatMap(names -> Stream.of(names.split(",", -1))))
        .map(ColumnNames::normalizeName)
        .forEach(name -> {
          for (int end = name.indexOf('.'); end >= 0; end = name.indexOf('.', end + 1)) {
            paths.add(name.substring(0, end));
          }
        });
    return paths;
  }

  /** Tells whether the value is an object, or a null object, whose fields are columns. */
  private boolean isExpanded(String path, JsonToken token) {
    return (token == JsonToken.START_OBJECT || token == JsonToken.VALUE_NULL)
        && !expandedPaths.isEmpty()
        && expandedPaths.contains(ColumnNames.normalizeName(path));
  }

  /** Reads the rest of an object. Returns the number of characters in the selected columns. */
  private long readFields(
      String prefix, @Nullable TextColumnBuilder[] builders, int row, long lineNumber) {
    long characterCount = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      String path = prefix.isEmpty() ? name : prefix + name;
      if (isExpanded(path, token)) {
        characterCount +=
            token.isStructStart() ? readFields(path + ".", builders, row, lineNumber) : 0;
        continue;
      }
      TextColumnBuilder builder = builders[columnNames.findCode(path)];
      if (builder == null || token == JsonToken.VALUE_NULL) {
        parser.skipChildren();
      } else {
        String text =
            token.isStructStart() ? parser.readValueAsTree().toString() : parser.getString();
        file.checkEncoding(lineNumber, text);
        if (builder.hasCell(row)) {
          throw file.createLineError(lineNumber, "two fields have the path '" + path + "'");
        }
        builder.setCell(row, text.toCharArray(), 0, text.length(), isLiteral(token, text));
        characterCount += text.length();
      }
    }
    return characterCount;
  }

  /** Exchanges send prices as strings, so quotes alone do not make a number text. */
  private static boolean isLiteral(JsonToken token, String text) {
    boolean endsWithDigit = !text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1));
    return token.isStructStart() || (token == JsonToken.VALUE_STRING && !endsWithDigit);
  }

  private void scanColumnNames(JsonParser scanner) {
    long lineNumber = 1;
    try {
      for (JsonToken token = scanner.nextToken(); token != null; token = scanner.nextToken()) {
        lineNumber = scanner.currentTokenLocation().getLineNr();
        if (token != JsonToken.START_OBJECT) {
          throw file.createLineError(
              lineNumber, "expected one JSON object a line. Convert an array with jq -c '.[]'");
        }
        scanFields(scanner, "", lineNumber);
      }
    } catch (JacksonException e) {
      throw file.createLineError(
          scanner.streamReadContext().inRoot() ? scanner.currentLocation().getLineNr() : lineNumber,
          "malformed JSON: " + e.getOriginalMessage());
    }
  }

  private void scanFields(JsonParser scanner, String prefix, long lineNumber) {
    for (String name = scanner.nextName(); name != null; name = scanner.nextName()) {
      JsonToken token = scanner.nextToken();
      String path = prefix.isEmpty() ? name : prefix + name;
      if (isExpanded(path, token)) {
        if (token.isStructStart()) {
          scanFields(scanner, path + ".", lineNumber);
        }
        continue;
      }
      if (columnNames.findCode(path) < 0) {
        file.checkEncoding(lineNumber, path);
        TableReader.checkColumnCount(file, columnNames.intern(path) + 1);
      }
      if (token == JsonToken.START_OBJECT) {
        objectColumnNames.add(path);
      }
      scanner.skipChildren();
    }
  }
}
