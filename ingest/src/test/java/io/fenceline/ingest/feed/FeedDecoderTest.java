package io.fenceline.ingest.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.NativeBatch;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.market.MarketGenerator;
import io.fenceline.market.MarketOptions;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedDecoderTest {
  private static final ReadOptions EPOCH_SECONDS = ReadOptions.fromJson("{\"time_unit\": \"s\"}");

  @Test
  void acceptsAMidnightBatchOfARunningFeed() {
    var decoder =
        new FeedDecoder(
            Schema.of(new Schema.Column("time", ColumnType.STRING)), ReadOptions.createDefault());
    String text = "symbol,event_time,time,halt\nA,2024-01-03T00:00Z,19:00,";

    for (String halt : List.of("", "true")) {
      assertThat(decoder.decodeBatch(SourceFile.of("b", (text + halt).getBytes(UTF_8))).rowCount())
          .isEqualTo(1);
    }
  }

  @Test
  void reportsTheNotesOfAnImport() {
    var options = ReadOptions.fromJson("{\"time_unit\": \"ms\", \"skip_prefixes\": [\"TOTAL\"]}");
    String text = "symbol;event_time;price\nTOTALENERGIES;1704292200;6\nA;1704292200;2.055";
    List<String> notes = new ArrayList<>();

    new FeedDecoder(Schema.of(), options)
        .reportNotes(notes::add)
        .decodeFile(SourceFile.of("b", text.getBytes(UTF_8)), _ -> {});

    assertThat(String.join("\n", notes))
        .contains("were skipped: 1", "times near 1970-01-01", "read as decimal points");
  }

  @Test
  void nullColumnDoesNotMakeEachBatchASample() {
    var decoder =
        new FeedDecoder(
            Schema.of(new Schema.Column("price", ColumnType.FLOAT64)), ReadOptions.createDefault());
    String text =
        "symbol;event_time;price;halt\nA;2024-01-03T10:00Z;2.055;\nB;2024-01-03T10:00Z;2;";

    assertThat(decoder.decodeBatch(SourceFile.of("b", text.getBytes(UTF_8))).rowCount())
        .isEqualTo(2);
  }

  @Test
  void decodesANativeBatchToTheSameSegment() {
    var market = new MarketGenerator(new MarketOptions(3, 200, 50, 0.5, 0, Times.MINUTE));
    for (RecordBatch batch : market.generateThrough(Times.MINUTE).values()) {
      RecordBatch decoded = decodeNative(NativeBatch.encode(batch));

      assertThat(SegmentWriter.writeFeedBatch(decoded).bytes())
          .isEqualTo(SegmentWriter.writeFeedBatch(batch).bytes());
    }
  }

  @Test
  void refusesANativeBatchWithACodeOutsideItsDictionary() {
    RecordBatch batch = new RecordBatchBuilder(Schema.of()).addRow("A", 0, 0, 0, false).build();
    batch.keyCodes()[0] = 1;

    assertThatThrownBy(() -> decodeNative(NativeBatch.encode(batch)))
        .hasMessageContaining("column 'symbol' does not hold row_count=1 valid values");
  }

  @Test
  void recordsThatARowStatedTheNullOfAnUntypedColumn() {
    Schema schema =
        Schema.of(
            new Schema.Column("limit", ColumnType.FLOAT64),
            new Schema.Column("venue", ColumnType.STRING));
    for (String text :
        List.of(
            "symbol,event_time,price,limit\nA,0,2,",
            "{\"symbol\": \"A\", \"event_time\": 0, \"price\": 2, \"limit\": null}")) {
      RecordBatch batch =
          new FeedDecoder(Schema.of(), EPOCH_SECONDS)
              .decodeBatch(SourceFile.of("b", text.getBytes(UTF_8)));

      RecordBatch received = decodeNative(NativeBatch.encode(batch));

      assertThat(SourceMetadata.listValueNames(received.schema())).containsExactly("price");
      assertThat(SourceMetadata.createOmissionReader(received, schema).apply(0).stream())
          .containsExactly(1);
    }
  }

  @Test
  void ignoresKnownTimesAndKeepsAColumnsFirstType() {
    var decoder = new FeedDecoder(Schema.of(), EPOCH_SECONDS);
    List<String> rows = new ArrayList<>();
    for (String venue : List.of("", "Q", "4")) {
      String text = "symbol,event_time,known_time,venue\nA,0,unparsed," + venue;
      RecordBatch batch = decoder.decodeBatch(SourceFile.of("b", text.getBytes(UTF_8)));
      rows.addAll(TestRows.formatRows(batch.withColumn(SourceMetadata.COLUMN_NAMES, null)));
    }

    assertThat(rows)
        .map(row -> row.substring(row.indexOf("false")))
        .containsExactly("false", "false|'Q'", "false|'4'");
  }

  @Test
  void numbersLinesAcrossTheBlocksOfAStream() {
    String text = "\nsymbol,event_time,note\n" + "A,1,\"two\nlines\"\n".repeat(100_000) + "A,x,y\n";
    var blocks =
        new TextBlockReader(
            "stdin",
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            InputFormat.CSV,
            EPOCH_SECONDS);
    var decoder = new FeedDecoder(Schema.of(), EPOCH_SECONDS);
    List<RecordBatch> batches = new ArrayList<>();

    assertThatThrownBy(
            () -> {
              for (SourceFile block = blocks.readBlock();
                  block != null;
                  block = blocks.readBlock()) {
                decoder.decodeFile(block, batches::add);
              }
            })
        .hasMessageStartingWith("stdin, line 200003, column 'event_time'");
    assertThat(batches.getFirst().columns().getFirst().getValue(0)).isEqualTo("two\nlines");
  }

  @Test
  void refusesStreamBytesThatItsEncodingLacks() {
    byte[] bytes = "symbol,event_time\nNestlé,1\n".getBytes(UTF_8);
    var blocks =
        new TextBlockReader(
            "stdin",
            new ByteArrayInputStream(bytes),
            InputFormat.CSV,
            ReadOptions.fromJson("{\"encoding\": \"US-ASCII\"}"));

    assertThatThrownBy(blocks::readBlock)
        .hasMessage("stdin, line 2: the bytes are not US-ASCII text");
  }

  @Test
  void keepsIntegerTypeAcrossChunks() {
    String text =
        "symbol,event_time,order_id\nA,1,1234567890123456789\n" + "A,1,7\n".repeat(600_000);
    List<RecordBatch> batches = new ArrayList<>();

    new FeedDecoder(Schema.of(), EPOCH_SECONDS)
        .decodeFile(SourceFile.of("b", text.getBytes(UTF_8)), batches::add);

    assertThat(batches)
        .map(RecordBatch::schema)
        .hasSizeGreaterThan(1)
        .containsOnly(batches.getFirst().schema());
  }

  @Test
  void blockOfAStreamMayOmitANamedFieldButNotMisspellIt() {
    var options = ReadOptions.fromJson("{\"types\": {\"condition\": \"string\"}}");
    FeedDecoder decoder = new FeedDecoder(Schema.of(), options).acceptOptionalFields();
    String line = "{\"symbol\": \"A\", \"event_time\": \"2024-01-01T12:00Z\", \"%s\": 1}";

    var partial = SourceFile.of("stdin", line.formatted("price").getBytes(UTF_8));
    assertThatThrownBy(() -> decoder.decodeBatch(partial)).hasMessageContaining("condition");
    decoder.decodeBatch(SourceFile.of("stdin", line.formatted("condition").getBytes(UTF_8)));

    RecordBatch batch = decoder.decodeBatch(partial);
    assertThat(batch.columns().get(batch.schema().indexOf("condition")).isNull(0)).isTrue();
  }

  @Test
  void onlyAWholeFileIsCheckedForAmbiguousPointsInKnownColumns() {
    var decoder =
        new FeedDecoder(Schema.of(new Schema.Column("x", ColumnType.FLOAT64)), EPOCH_SECONDS);
    var file = SourceFile.of("t", "symbol;event_time;x\nA;1;101.125\nB;1;99".getBytes(UTF_8));

    assertThat(decoder.decodeBatch(file).rowCount()).isEqualTo(2);
    assertThatThrownBy(() -> decoder.checkKnownColumns().decodeBatch(file))
        .hasMessageContaining("ambiguous");
  }

  @Test
  void refusesSamplesThatImportRefuses() {
    var decoder =
        new FeedDecoder(
            Schema.of(), ReadOptions.fromJson("{\"event_time\": \"Date\", \"timezone\": \"UTC\"}"));
    byte[] times = "symbol,Date,Time\nA,2024-01-02,09:30\n".getBytes(UTF_8);
    byte[] volumes = "symbol;Date;volume\nA;2024-01-02;165\nA;2024-01-03;2.055\n".getBytes(UTF_8);

    assertThatThrownBy(() -> decoder.decodeBatch(SourceFile.of("b", times)))
        .hasMessageContaining("--event-time Date,Time");
    assertThatThrownBy(() -> decoder.decodeBatch(SourceFile.of("b", volumes)))
        .hasMessageContaining("is ambiguous");
  }

  private static RecordBatch decodeNative(byte[] bytes) {
    return new FeedDecoder(Schema.of(), NativeBatch.READ_OPTIONS)
        .decodeBatch(SourceFile.of("b", bytes));
  }
}
