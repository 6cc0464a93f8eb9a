package io.fenceline.ingest.table;

import io.fenceline.core.Codec;
import io.fenceline.core.record.StringDictionary;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;

/**
 * Reads one JSON object a line. The columns are all the names that occur in the file, a missing one
 * is null, and a nested value is its JSON text.
 */
final class JsonLinesReader implements FormatReader {
  private final SourceFile file;
  private final StringDictionary columnNames = new StringDictionary();
  private final JsonParser parser;

  JsonLinesReader(SourceFile file, Charset charset) throws IOException {
    this.file = file;
    try (JsonParser scanner = openParser(file, charset)) {
      scanColumnNames(scanner);
    }
    parser = openParser(file, charset);
  }

  @Override
  public List<String> getColumnNames() {
    return List.of(columnNames.toArray());
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    var chunk = new TextChunkBuilder(file, columnNames.size(), columnIndexes, maxRowCount);
    while (!chunk.isFull() && parser.nextToken() != null) {
      chunk.addRow(parser.currentTokenLocation().getLineNr());
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        JsonToken token = parser.nextToken();
        int index = columnNames.findCode(name);
        if (token.isStructStart()) {
          chunk.setCell(index, parser.readValueAsTree().toString(), true);
        } else if (token != JsonToken.VALUE_NULL) {
          String text = parser.getString();
          // Exchanges send prices as strings, so quotes alone do not make a number text.
          boolean endsWithDigit =
              !text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1));
          chunk.setCell(index, text, token == JsonToken.VALUE_STRING && !endsWithDigit);
        }
      }
    }
    return chunk.build();
  }

  @Override
  public void close() {
    parser.close();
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

  private static JsonParser openParser(SourceFile file, Charset charset) throws IOException {

    return Codec.getJsonMapper()
        .reader()
        .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
        .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .createParser(file.openText(charset));
  }
}
