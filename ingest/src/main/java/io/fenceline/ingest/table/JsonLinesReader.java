package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Codec;
import io.fenceline.core.record.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * is null, and a nested value is its JSON text.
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
  private final JsonParser parser;

  /**
   * Without the {@code knownNames} of an earlier reader, first scans and validates the whole file.
   */
  JsonLinesReader(SourceFile file, Charset charset, @Nullable List<String> knownNames)
      throws IOException {
    this.file = file;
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
      characterCount += readRow(builders, lineNumbers.size() - 1, lineNumbers.topInt());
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
  public void close() {
    parser.close();
  }

  /** Returns the number of characters in the selected columns. */
  private long readRow(@Nullable TextColumnBuilder[] builders, int row, long lineNumber) {
    long characterCount = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      TextColumnBuilder builder = builders[columnNames.findCode(name)];
      if (builder == null || token == JsonToken.VALUE_NULL) {
        parser.skipChildren();
      } else {
        String text =
            token.isStructStart() ? parser.readValueAsTree().toString() : parser.getString();
        file.checkEncoding(lineNumber, text);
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
          throw file.createLineError(lineNumber, "expected one JSON object a line");
        }
        for (String name = scanner.nextName(); name != null; name = scanner.nextName()) {
          if (columnNames.findCode(name) < 0) {
            file.checkEncoding(lineNumber, name);
            TableReader.checkColumnCount(file, columnNames.intern(name) + 1);
          }
          scanner.nextToken();
          scanner.skipChildren();
        }
      }
    } catch (JacksonException e) {
      throw file.createLineError(
          scanner.streamReadContext().inRoot() ? scanner.currentLocation().getLineNr() : lineNumber,
          "malformed JSON: " + e.getOriginalMessage());
    }
  }
}
