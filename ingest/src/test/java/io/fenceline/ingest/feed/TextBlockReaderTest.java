package io.fenceline.ingest.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextBlockReaderTest {
  private static final ReadOptions OPTIONS = ReadOptions.fromJson("{\"time_unit\": \"s\"}");
  private static final String HEADER = "symbol,event_time,note\r\n";

  @ParameterizedTest
  @ValueSource(strings = {"A,2,par", "A,2,\"open\nquote"})
  void returnsCompleteRowsBeforePartialRow(String partialRow) throws IOException {
    var input =
        new ByteArrayInputStream((HEADER + "A,1,12\" pipe\n" + partialRow).getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            assertThat(available()).as("bytes that a read gets without blocking").isPositive();
            return super.read(bytes, offset, length);
          }
        };

    assertThat(decodeNotes(createReader(input).readBlock())).containsExactly("12\" pipe");
  }

  @Test
  void keepsQuotedLineEndsAcrossReadsOfOneByte() throws IOException {
    String text = HEADER + "A,1,\"a\r\n\"\"é\"\"\rb\"\r\n\r\nA,2,x;\"y\rA,3,z";
    var input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            return super.read(bytes, offset, 1);
          }

          @Override
          public synchronized int available() {
            return 0;
          }
        };
    TextBlockReader reader = createReader(input);

    assertThat(decodeNotes(reader.readBlock())).containsExactly("a\r\n\"é\"\rb");
    assertThat(decodeNotes(reader.readBlock())).containsExactly("x;\"y");
    assertThat(decodeNotes(reader.readBlock())).containsExactly("z");
    assertThat(reader.readBlock()).isNull();
  }

  @Test
  void refusesRowWithoutHeaderButAcceptsHeaderWithoutRows() throws IOException {
    SourceFile row = createReader(new ByteArrayInputStream("A,1,x\n".getBytes(UTF_8))).readBlock();
    TextBlockReader header = createReader(new ByteArrayInputStream(HEADER.getBytes(UTF_8)));

    assertThatThrownBy(() -> decodeNotes(row)).hasMessageStartingWith("stdin");
    assertThat(decodeNotes(header.readBlock())).isEmpty();
    assertThat(header.readBlock()).isNull();
  }

  private static TextBlockReader createReader(InputStream input) {
    return new TextBlockReader("stdin", input, InputFormat.CSV, OPTIONS);
  }

  private static List<Object> decodeNotes(SourceFile block) {
    List<Object> notes = new ArrayList<>();
    new FeedDecoder(Schema.of(), OPTIONS)
        .decodeFile(
            block,
            (RecordBatch batch) -> {
              for (int row = 0; row < batch.rowCount(); row++) {
                notes.add(batch.columns().getFirst().getValue(row));
              }
            });
    return notes;
  }
}
