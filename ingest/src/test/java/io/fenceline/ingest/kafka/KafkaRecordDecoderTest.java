package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaRecordDecoderTest {
  private static final KafkaSource SOURCE =
      KafkaSource.of("trades", "trades", "broker:9092", "trades");
  private static final Schema PRICES =
      new Schema(List.of(new Schema.Column("price", ColumnType.FLOAT64)));

  @Test
  void readsAnAbsentDeletedFieldAsNoDeletion() {
    String options = "{'deleted': 'cancelled'}";

    RecordBatch alone = decodeRecords(options, "'price': 1").orElseThrow();
    RecordBatch together = decodeRecords(options, "'price': 1", "'cancelled': true").orElseThrow();

    assertThat(alone.deleted()).containsExactly(false);
    assertThat(together.deleted()).containsExactly(false, true);
  }

  @Test
  void readsAnAbsentSelectedOrTypedFieldAsNull() {
    String options = "{'columns': ['price', 'condition', 'size'], 'types': {'size': 'int64'}}";

    RecordBatch batch = decodeRecords(options, "'price': 1, 'venue': 'X'").orElseThrow();

    assertThat(SourceMetadata.getValueSchema(batch.schema()).columns())
        .extracting(Schema.Column::name)
        .containsExactly("price", "size");
    assertThat(batch.columns().get(1).isNull(0)).isTrue();
  }

  @Test
  void readsJsonAsUtf8UnderTheEncodingOfASpecificationsFiles() {
    RecordBatch batch =
        decodeRecords("{'encoding': 'windows-1252', 'key': ['name']}", "'name': 'Cr\u00e8me'")
            .orElseThrow();

    assertThat(batch.getKey(0)).isEqualTo("Cr\u00e8me");
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16LE", "UTF-16"})
  void refusesJsonInAnotherEncoding(String encoding) {
    var options = ReadOptions.fromJson("{\"encoding\": \"%s\"}".formatted(encoding));
    byte[] value =
        "{\"symbol\": \"Cr\u00e8me\", \"event_time\": \"2024-01-01T12:00Z\"}"
            .getBytes(options.getCharset());
    var records = List.of(new ConsumerRecord<>("trades", 0, 7, new byte[0], value));
    var decoder = new KafkaRecordDecoder(SOURCE.withOptions(options));

    assertThatThrownBy(
            () -> decoder.decodeRecords(records, PRICES, KafkaCheckpoint.parseJson(null)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_INPUT);
  }

  @Test
  void nullMarkerDecidesNoType() {
    RecordBatch batch =
        decodeRecords("{'null_values': ['-']}", "'price': 1, 'bid': '-'").orElseThrow();

    assertThat(SourceMetadata.getValueSchema(batch.schema())).isEqualTo(PRICES);
  }

  @Test
  void doesNotLetLaterRecordsDecideTheTypeOfANewColumn() {
    assertThat(decodeRecords("{}", "'code': 1.5", "'code': 'x'", "'code': 'y'")).isEmpty();
    assertThat(
            SourceMetadata.getValueSchema(decodeRecords("{}", "'code': 1.5").orElseThrow().schema())
                .columns())
        .containsExactly(new Schema.Column("code", ColumnType.FLOAT64));
  }

  @Test
  void doesNotLetOneSpellingOfAFieldHideAnother() {
    String options = "{'deleted': 'cancelled', 'columns': ['price']}";

    assertThat(decodeRecords(options, "'cancelled': false", "'Cancelled': true")).isEmpty();
    assertThat(decodeRecords(options, "'Cancelled': true").orElseThrow().deleted())
        .containsExactly(true);
  }

  @Test
  void refusesARecordWithoutItsKey() {
    assertThatThrownBy(() -> decodeRecords("{'key': ['ticker']}", "'price': 1"))
        .hasMessageContainingAll("trades-0 offset 7", "ticker");
  }

  @Test
  void refusesAFieldThatResemblesANameWhichNoRecordHasHad() {
    String options = "{'deleted': 'cancelled', 'columns': ['price']}";

    assertThat(decodeRecords(options, "'canceled': true", "'cancelled': true")).isEmpty();
    assertThatThrownBy(() -> decodeRecords(options, "'canceled': true"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContainingAll("offset 7", "'canceled'", "'cancelled'");
  }

  @Test
  void acceptsASimilarFieldThatIsKnownToBeAnother() {
    String size = "{'columns': ['size']}";

    assertThat(decodeRecords(Set.of("size"), size, "'side': 'B'")).isPresent();
    assertThat(decodeRecords(size, "'side': 'B', 'size': 1")).isPresent();
    assertThat(decodeRecords("{'columns': ['size', 'side']}", "'side': 'B'")).isPresent();
    assertThat(decodeRecords("{'columns': ['bid_1']}", "'bid_2': 1")).isPresent();
  }

  private static Optional<RecordBatch> decodeRecords(String options, String... fields) {
    return decodeRecords(Set.of(), options, fields);
  }

  /** Each of {@code fields} completes one record. Single quotes stand for double quotes. */
  private static Optional<RecordBatch> decodeRecords(
      Set<String> seenNames, String options, String... fields) {
    var records =
        Stream.of(fields)
            .map(text ->
                " {'symbol': 'A', 'event_time': '2024-01-01T12:00:00Z', 'record_id': 1, %s}"
                    .formatted(text)
                    .replace('\'', '"')
                    .getBytes(UTF_8))
            .map(value -> new ConsumerRecord<>("trades", 0, 7, new byte[0], value))
            .toList();
    return new KafkaRecordDecoder(
            SOURCE.withOptions(ReadOptions.fromJson(options.replace('\'', '"'))))
        .decodeRecords(records, PRICES, KafkaCheckpoint.parseJson(null).withSeenFields(seenNames))
        .map(KafkaRecordDecoder.DecodedRecords::batch);
  }

  @Test
  void reportsMisspelledRequiredOrNestedNameAsOptionError() {
    for (String options :
        List.of(
            "{'key': ['tickr']}",
            "{'event_time': 'timestmp'}",
            "{'record_id': 'trade_idd'}",
            "{'deleted': 'payload.canceled'}")) {
      String fields =
          "'ticker': 'A', 'timestamp': '2024-01-01', 'trade_id': 1, 'payload': {'cancelled': true}";

      assertThatThrownBy(() -> decodeRecords(options, fields), "%s", options)
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void recordsTheOmissionOfARenamedField() {
    var options =
        ReadOptions.fromJson(
            "{\"key\": [\"isin\"], \"columns\": [\"symbol\"], \"types\": {\"symbol\": \"string\"}}");
    byte[] value = "{\"isin\": \"A\", \"event_time\": \"2024-01-01T12:00Z\"}".getBytes(UTF_8);

    RecordBatch batch =
        new KafkaRecordDecoder(SOURCE.withOptions(options))
            .decodeRecords(
                List.of(new ConsumerRecord<>("trades", 0, 7, new byte[0], value)),
                PRICES,
                KafkaCheckpoint.parseJson(null))
            .orElseThrow()
            .batch();

    assertThat(isOmitted(batch, "symbol_value")).isTrue();
  }

  @Test
  void nullObjectStatesItsFields() {
    String options = "{'columns': ['quote.bid'], 'types': {'quote.bid': 'float64'}}";

    assertThat(isOmitted(decodeRecords(options, "'Quote': null").orElseThrow(), "quote.bid"))
        .isFalse();
    assertThat(isOmitted(decodeRecords(options, "'quote': {}").orElseThrow(), "quote.bid"))
        .isTrue();
  }

  private static boolean isOmitted(RecordBatch batch, String name) {
    return SourceMetadata.createOmissionReader(
            batch, Schema.of(new Schema.Column(name, ColumnType.STRING)))
        .apply(0)
        .get(0);
  }

  @Test
  void checksSpellingOfShortNames() {
    assertThatThrownBy(() -> decodeRecords("{'columns': ['szie']}", "'size': 1"))
        .hasMessageContaining("has field 'size'");
    assertThatThrownBy(() -> decodeRecords("{'columns': ['qtt']}", "'qty': 1"))
        .hasMessageContaining("has field 'qty'");
    assertThat(decodeRecords("{'columns': ['price', 'bid']}", "'price': 1, 'id': 1, 'mid': 1"))
        .isPresent();
  }

  @Test
  void acceptsNanAsJsonLinesDo() {
    assertThat(decodeRecords("{}", "'price': NaN").orElseThrow().columns().getFirst().isNull(0))
        .isTrue();
  }

  @Test
  void checksSpellingOfNestedField() {
    String fields = "'payload': {'cancelled': true}";

    assertThat(decodeRecords("{'deleted': 'payload.cancelled'}", fields).orElseThrow().deleted())
        .containsExactly(true);
    assertThatThrownBy(() -> decodeRecords("{'deleted': 'payload.canceled'}", fields))
        .hasMessageContaining("'payload.cancelled'");
  }
}
