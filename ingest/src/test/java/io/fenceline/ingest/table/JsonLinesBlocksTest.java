package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are cut into several blocks. */
class JsonLinesBlocksTest {
  /** It takes two lines, and its string has what would end it or a block. */
  private static final String ROW = "{\"a\": \"}\\\"]\\\\\",\r\n \"b\": [{}, 1]}\n";

  private static final int ROW_COUNT = 300_000;

  @Test
  void splitsAtTheEndsOfObjectsWhereverAReadEnds() throws IOException {
    var oneCharacterReader =
        new StringReader(ROW.repeat(3)) {
          @Override
          public int read(char[] target, int offset, int length) throws IOException {
            return super.read(target, offset, 1);
          }
        };

    try (var splitter = new JsonLinesSplitter(oneCharacterReader)) {
      assertThat(splitter.readBlock(2))
          .extracting(block -> new String(block.text()), JsonLinesSplitter.Block::rowCount)
          .containsExactly(ROW.repeat(2).strip(), 2);
      assertThat(splitter.readBlock(2))
          .extracting(JsonLinesSplitter.Block::lineOffset, JsonLinesSplitter.Block::rowCount)
          .containsExactly(3L, 1);
      assertThat(splitter.readBlock(2)).isNull();
    }
  }

  @Test
  void scansAFileOnceForEachSetOfExpandedFields() {
    var bytes = new AtomicReference<>("{\"a\": {\"b\": 1}}".getBytes(UTF_8));
    var file = new SourceFile("f", 0, () -> new SeekableInMemoryByteChannel(bytes.get()));
    Function<String, List<String>> listNames =
        options -> {
          try (TableReader table = TableReader.open(file, ReadOptions.fromJson(options))) {
            return table.getColumnNames();
          }
        };
    assertThat(listNames.apply("{}")).containsExactly("a");
    assertThat(listNames.apply("{\"key\": [\"a.b\"]}")).containsExactly("a.b");

    bytes.set("{\"c\": 1}".getBytes(UTF_8));

    assertThat(listNames.apply("{\"key\": [\"a\"]}")).containsExactly("a");
  }

  @Test
  void findsAColumnOfTheLastBlockAndNamesItsLine() {
    List<SourceChunk> chunks = new ArrayList<>();
    try (TableReader table = openText(ROW.repeat(ROW_COUNT) + "{\"c\": 5}\n\n")) {
      assertThat(table.getColumnNames()).containsExactly("a", "b", "c");
      for (var chunk = table.readChunk(List.of(2));
          chunk != null;
          chunk = table.readChunk(List.of(2))) {
        chunks.add(chunk);
      }
    }

    SourceChunk last = chunks.getLast();
    assertThat(chunks).hasSizeGreaterThan(2);
    assertThat(chunks.stream().mapToInt(SourceChunk::rowCount).sum()).isEqualTo(ROW_COUNT + 1);
    assertThat(last.locator().apply(last.rowCount() - 1)).isEqualTo("f, line 600001");
    assertThat(((SourceColumn.Text) last.decoder().apply(2)).characters()).startsWith('5');
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\": 1\n", "{\"a\": \"1}\n", "{\"a\": 1}}\n", "{\"a\": x}\n"})
  void reportsTheFirstMalformedLine(String line) {
    String text = ROW.repeat(ROW_COUNT) + line + ROW.repeat(3 * ROW_COUNT) + line;

    assertThatThrownBy(() -> openText(text))
        .hasMessageStartingWith("f, line 600001: malformed JSON");
  }

  @Test
  void refusesAnObjectAboveTheLimit() {
    String text =
        ROW
            + "{\"a\": ["
            + "1234,".repeat(JsonLinesSplitter.MAX_OBJECT_CHARACTER_COUNT / 4)
            + "1]}";

    assertThatThrownBy(() -> openText(text))
        .hasMessageStartingWith("f, line 3: an object has more than 20000000 characters");
  }

  private static TableReader openText(String text) {
    return TableReader.open(SourceFile.of("f", text.getBytes(UTF_8)), ReadOptions.createDefault());
  }
}
