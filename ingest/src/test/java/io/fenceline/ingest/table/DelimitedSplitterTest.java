package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the rows of the blocks with those that the CSV library finds in the whole text. */
class DelimitedSplitterTest {
  private static final List<String> TOKENS =
      List.of("a", "😀", ",", "\t", " ", "\u2003", "\"", "\"\"", "\n", "\r", "\r\n", ",\"a\n\"");
  private static final String LAST_ROW = "end";

  private record Row(long lineNumber, List<String> fields) {}

  private static final class RowCollector implements DelimitedParser.RowHandler {
    private final List<Row> rows = new ArrayList<>();
    private final List<String> fields = new ArrayList<>();

    @Override
    public void addField(int index, char[] buffer, int start, int end, boolean isQuoted) {
      if (index == 0) {
        fields.clear();
      }
      fields.add(new String(buffer, start, end - start));
    }

    @Override
    public void endRow(long lineNumber, int fieldCount, int nonEmptyWidth) {
      rows.add(new Row(lineNumber, List.copyOf(fields)));
    }
  }

  private static final class UnquotedFieldTrimmer implements FieldModifier {
    @Override
    public String modify(long lineNumber, int index, boolean isQuoted, String field) {
      return isQuoted ? field : field.strip();
    }
  }

  @ParameterizedTest
  @ValueSource(chars = {',', '\t'})
  void findsTheRowsOfRandomTextOrRefusesIt(char delimiter) throws IOException {
    var random = new SplittableRandom(1);
    var validTexts = new StringBuilder();
    for (int index = 0; index < 5_000; index++) {
      String text =
          random
              .ints(random.nextInt(24), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(Collectors.joining());
      int maxRowCount = random.nextInt(1, 4);
      Optional<List<Row>> expected = parseWholeText(text, delimiter);
      if (expected.isPresent()) {
        assertThat(parseBlocks(text, delimiter, maxRowCount)).as(text).isEqualTo(expected.get());
        validTexts.append(text).append('\n');
      } else {
        assertThatThrownBy(() -> parseBlocks(text, delimiter, maxRowCount), text)
            .isInstanceOf(FencelineException.class);
      }
    }

    // This exceeds a block's size, and has the ends of reads between all kinds of characters.
    String longText = validTexts.toString().repeat(5_000_000 / validTexts.length());
    assertThat(parseBlocks(longText, delimiter, Integer.MAX_VALUE))
        .isEqualTo(parseWholeText(longText, delimiter).orElseThrow());
  }

  @Test
  void stopsBufferingAfterAnUnclosedQuote() {
    String text = "a\nb,\"c\n" + "d,e\n".repeat(5_000_000);

    assertThatThrownBy(() -> parseBlocks(text, ',', 10))
        .hasMessageStartingWith("t, line 2: the row exceeds");
  }

  private static List<Row> parseBlocks(String text, char delimiter, int maxRowCount)
      throws IOException {
    var file = SourceFile.of("t", text.getBytes(UTF_8));
    var collector = new RowCollector();
    try (var splitter = new DelimitedSplitter(file, ReadOptions.createDefault(), delimiter)) {
      for (DelimitedSplitter.Block block; (block = splitter.readBlock(maxRowCount)) != null; ) {
        DelimitedParser.parseBlock(file, block, delimiter, collector);
      }
    }
    return collector.rows;
  }

  /** Returns nothing for malformed text. An unclosed quote shows by absorbing an appended row. */
  private static Optional<List<Row>> parseWholeText(String text, char delimiter) {
    var handler = CsvRecordHandler.builder().fieldModifier(new UnquotedFieldTrimmer()).build();
    try {
      List<Row> rows =
          CsvReader.builder()
              .fieldSeparator(delimiter)
              .trimWhitespacesAroundQuotes(true)
              .allowExtraFields(true)
              .allowMissingFields(true)
              .build(handler, text + "\n" + LAST_ROW)
              .stream()
              .filter(record -> !record.getFields().stream().allMatch(String::isEmpty))
              .map(record -> new Row(record.getStartingLineNumber(), record.getFields()))
              .toList();
      return rows.getLast().fields().equals(List.of(LAST_ROW))
          ? Optional.of(rows.subList(0, rows.size() - 1))
          : Optional.empty();
    } catch (CsvParseException e) {
      return Optional.empty();
    }
  }
}
