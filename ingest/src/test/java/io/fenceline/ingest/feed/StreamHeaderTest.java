package io.fenceline.ingest.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamHeaderTest {
  private static final int ROW_COUNT = 100_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'' | \"column_names\": [\"symbol\", \"event_time\", \"x\"]",
        "symbol,event_time,x/,,USD/ | \"header_rows\": 2"
      })
  void decodesEachRowOfAStreamOnce(String header, String member) throws IOException {
    ReadOptions options = ReadOptions.fromJson("{\"time_unit\": \"s\", " + member + "}");
    String text = header.replace('/', '\n') + "A,1704189600,1.5\n".repeat(ROW_COUNT);
    var input = new ByteArrayInputStream(text.getBytes(UTF_8));
    var blocks = new TextBlockReader("stdin", input, InputFormat.CSV, options);
    var decoder = new FeedDecoder(Schema.of(), options);
    List<RecordBatch> batches = new ArrayList<>();

    for (SourceFile block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
      decoder.decodeFile(block, batches::add);
    }

    assertThat(batches).hasSizeGreaterThan(1);
    assertThat(batches.stream().mapToInt(RecordBatch::rowCount).sum()).isEqualTo(ROW_COUNT);
  }
}
