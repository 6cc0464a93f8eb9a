package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.table.Message;
import io.fenceline.ingest.table.TableReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** The stored rows of Avro records that no other format can have. */
class AvroRecordTest {
  private static final String PRICE = "{'name':'price','type':'double'}";
  private static final String TRADE_PRICE =
      "{'name':'trade_price','type':'double','aliases':['price']}";
  private static final String ALIASED_PRICE = "{'name':'price','type':'double','aliases':['px']}";
  private static final Schema PRICES = Schema.of(new Schema.Column("price", ColumnType.FLOAT64));

  @Test
  void keepsTheColumnOfAFieldThroughSeveralRenames() throws IOException {
    var topic =
        new TopicFixture("", Schema.of())
            .sendAvro(PRICE, List.of(1.0))
            .sendAvro(TRADE_PRICE, List.of(2.0, 3.0))
            .sendAvro("{'name':'px','type':'double','aliases':['trade_price']}", List.of(4.0));

    assertThat(topic.listValues("price")).containsExactly(1.0, 2.0, 3.0, 4.0);
    assertThat(topic.getNotes())
        .anyMatch(note -> note.contains("'trade_price' is read as 'price'"));
  }

  @Test
  void readsAnOlderSchemaIntoTheColumnOfTheNewerName() throws IOException {
    var topic =
        new TopicFixture("", Schema.of())
            .sendAvro(TRADE_PRICE, List.of(1.0))
            .sendAvro(PRICE, List.of(2.0));

    assertThat(topic.listValues("trade_price")).containsExactly(1.0, 2.0);
  }

  @Test
  void followsTheRenameOfAFieldThatTheOptionsName() throws IOException {
    var topic =
        new TopicFixture("'key':['isin'],'columns':['symbol']", Schema.of())
            .sendAvro("{'name':'code','type':'string','aliases':['isin']}", List.of("X"));

    assertThat(topic.getBatches().getFirst().getKey(0)).isEqualTo("X");
  }

  @Test
  void keepsTheSuffixedColumnOfARenamedFieldWithAReservedName() throws IOException {
    var topic =
        new TopicFixture("'deleted':'is_cancelled'", Schema.of())
            .sendAvro("{'name':'deleted','type':'string'}", List.of("a"))
            .sendAvro("{'name':'status','type':'string','aliases':['deleted']}", List.of("b"));

    assertThat(topic.listValues("deleted_value")).containsExactly("a", "b");
  }

  @Test
  void refusesAnAliasBetweenTwoColumnsOrAColumnAndARole() throws IOException {
    String px = "{'name':'px','type':'double','aliases':['trade_price']}";
    String recordId = "{'name':'record_id','type':'long','aliases':['price']}";
    var topic = new TopicFixture("", PRICES).sendAvro(px, List.of(1.0));
    var typedTopic = new TopicFixture("'types':{'px':'float64'}", PRICES);

    // The schema that connects px with price arrives after both have become columns.
    assertThatThrownBy(() -> topic.sendAvro(TRADE_PRICE, List.of(2.0)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH)
        .hasMessageContainingAll("[price, px]", "--type");
    assertThatThrownBy(() -> topic.sendAvro(px.replace("trade_price", "price"), List.of(2.0)))
        .hasMessageContaining("[px, price]");
    assertThatThrownBy(() -> topic.sendAvro(recordId, List.of(7L)))
        .hasMessageContaining("[record_id, price]");
    typedTopic.sendAvro(px.replace("trade_price", "price"), List.of(1.0));
    assertThat(typedTopic.sendAvro(PRICE, List.of(2.0)).listValues("px"))
        .containsExactly(1.0, null);
  }

  @Test
  void refusesALateAliasOfAFieldThatStoredRecordsHaveLeftOut() throws IOException {
    String renamed = "{'name':'price','type':'double','aliases':['px']}";
    var topic =
        new TopicFixture("'columns':['price']", PRICES)
            .sendAvro("{'name':'px','type':'double'}", List.of(1.0));

    assertThatThrownBy(() -> topic.sendAvro(renamed, List.of(2.0)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH)
        .hasMessageContainingAll("'price'", "'px'", "--columns");
    topic.sendValues(
        topic
            .createSource()
            .withAvroSchema(TopicFixture.createSchema(renamed))
            .withOptions(
                ReadOptions.fromJson(
                    "{\"columns\":[\"price\",\"px\"],\"types\":{\"px\":\"float64\"}}")),
        List.of(TopicFixture.encodeRecord(renamed, 1, 2.0)));
    assertThat(topic.listValues("price")).containsExactly(null, 2.0);
  }

  @Test
  void acceptsALateAliasOfAFieldThatAllStoredRecordsHave() throws IOException {
    var topic = new TopicFixture("'columns':['price','venue']", PRICES);

    sendBothPrices(topic).sendAvro(ALIASED_PRICE, List.of(2.0));

    assertThat(topic.listValues("price")).containsExactly(1.0, 2.0);
  }

  @Test
  void prefersTheSelectedNameToItsAliasInARecordWithBoth() throws IOException {
    var topic = new TopicFixture("'columns':['price']", PRICES);

    sendBothPrices(topic.sendAvro(ALIASED_PRICE, List.of(2.0)));

    assertThat(topic.listValues("price")).containsExactly(2.0, 1.0);
  }

  @Test
  void refusesTwoFormerNamesOfTheSelectedFieldInOneRecord() throws IOException {
    var topic =
        new TopicFixture("'columns':['last']", Schema.of())
            .sendAvro("{'name':'last','type':'double','aliases':['px','price']}", List.of(2.0));

    assertThatThrownBy(() -> sendBothPrices(topic))
        .hasMessageContaining("'price' continues 'last'");
  }

  private static TopicFixture sendBothPrices(TopicFixture topic) throws IOException {
    String fields = "{'name':'px','type':'double'}," + PRICE;
    return topic.sendValues(
        topic.createSource().withAvroSchema(TopicFixture.createSchema(fields)),
        List.of(TopicFixture.encodeRecord(fields, 1, 9.0, 1.0)));
  }

  @Test
  void acceptsTheRenameOfAFieldThatIsNotSelected() throws IOException {
    var topic =
        new TopicFixture("'columns':['price']", PRICES)
            .sendAvro("{'name':'qty','type':'double'}", List.of(1.0))
            .sendAvro("{'name':'size','type':'double','aliases':['qty']}", List.of(2.0))
            .sendAvro(PRICE, List.of(3.0));

    assertThat(topic.listValues("price")).containsExactly(null, null, 3.0);
  }

  @Test
  void errorOfARenamedRecordNamesAColumnInsideIt() throws IOException {
    String field =
        "{'name':'top','aliases':['quote'],'type':['null',"
            + "{'type':'record','name':'Quote','fields':[{'name':'bid','type':'double'}]}]}";
    String columns = "'columns':['quote.bid','top.bid']";
    List<Object> values = Collections.singletonList(null);

    assertThatThrownBy(() -> new TopicFixture(columns, Schema.of()).sendAvro(field, values))
        .hasMessageContaining("name 'top.bid' in --type");
  }

  @Test
  void refusesAWholeDecimalThatItsColumnWouldRoundAlsoBesideFractions() {
    String field =
        "{'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':38,'scale':2}}";
    var values = List.of(new BigDecimal("1.25"), new BigDecimal("10000000000000001.00"));

    assertThatThrownBy(() -> new TopicFixture("", PRICES).sendAvro(field, values))
        .hasMessageContaining("resembles an identifier");
  }

  @Test
  void matchesNullValuesBeforeTheLimitsOfTypes() throws IOException {
    var topic =
        new TopicFixture(
                "'null_values':['2147483647'],'column_null_values':{'PRICE':['-99.99']}", PRICES)
            .sendAvro(PRICE, List.of(2147483647.0))
            .sendAvro("{'name':'price','type':'float'}", List.of(-99.99f, 1.5f));

    assertThat(topic.listValues("price")).containsExactly(null, null, 1.5);
  }

  @Test
  void spellsNumbersForAStringColumn() throws IOException {
    String decimal =
        "{'name':'id','type':{'type':'bytes','logicalType':'decimal','precision':38,'scale':0}}";
    List<String> ids = List.of("10000000000000000000000001", "1200");

    for (String options :
        List.of("", "'types':{'id':'string'}", "'record_id':'id','types':{'id':'string'}")) {
      var topic =
          new TopicFixture(options, Schema.of())
              .sendAvro(decimal, ids.stream().map(BigDecimal::new).toList())
              .sendAvro("{'name':'id','type':['long','double']}", List.of(7L));

      assertThat(topic.listValues("id")).as(options).containsExactly(ids.get(0), ids.get(1), "7");
    }
    String number = "{'name':'id','type':'double'}";
    var strings = Schema.of(new Schema.Column("id", ColumnType.STRING));
    assertThat(
            new TopicFixture("'types':{'id':'string'}", strings)
                .sendAvro(number, List.of(2.0, 1.5))
                .listValues("id"))
        .containsExactly("2.0", "1.5");
    assertThatThrownBy(() -> new TopicFixture("", strings).sendAvro(number, List.of(1.5)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesAnotherFieldWithTheFormerNameOfARenamedOne() throws IOException {
    var topic = new TopicFixture("", PRICES).sendAvro(TRADE_PRICE, List.of(1.0));
    String fields = "{'name':'trade_price','type':'double'}," + PRICE;
    List<byte[]> values = List.of(TopicFixture.encodeRecord(fields, 1, 200.0, 2.0));
    KafkaSource source = topic.createSource().withAvroSchema(TopicFixture.createSchema(fields));

    assertThatThrownBy(() -> topic.sendValues(source, values))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH)
        .hasMessageContaining("'trade_price' continues 'price'");
    topic.sendValues(
        source.withOptions(ReadOptions.fromJson("{\"types\":{\"trade_price\":\"float64\"}}")),
        values);
    assertThat(topic.listValues("trade_price")).containsExactly(null, 200.0);
  }

  @Test
  void spellsTheNumbersOfAnArrayAsInJson() throws IOException {
    String field = "{'name':'levels','type':{'type':'array','items':%s}}";
    String decimal = "{'type':'bytes','logicalType':'decimal','precision':18,'scale':8}";
    var topic =
        new TopicFixture("", Schema.of())
            .sendAvro(field.formatted("'float'"), List.of(List.of(1.1f)))
            .sendAvro(
                field.formatted(decimal),
                List.of(List.of(new BigDecimal("0.00000001"), new BigDecimal("1.00000000"))));

    assertThat(topic.listValues("levels")).containsExactly("[1.100000023841858]", "[1.0E-8,1.0]");
  }

  @Test
  void storesBytesOnlyAsText() throws IOException {
    String field = "{'name':'price','type':'bytes'}";
    var values = List.of(ByteBuffer.wrap(new byte[] {0x27, 0x60}));

    assertThat(new TopicFixture("", Schema.of()).sendAvro(field, values).listValues("price"))
        .containsExactly("2760");
    for (var topic :
        List.of(
            new TopicFixture("", PRICES),
            new TopicFixture("'types':{'price':'float64'}", Schema.of()),
            new TopicFixture("'record_id':'price'", Schema.of()))) {
      assertThatThrownBy(() -> topic.sendAvro(field, values))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH)
          .hasMessageContaining("'price' holds bytes");
    }
  }

  @Test
  void readsBigDecimalsAndUnionsOfNumbersAsFloats() throws IOException {
    var topic =
        new TopicFixture("", Schema.of())
            .sendAvro(
                "{'name':'price','type':['long','float','double']}", List.of(1L, 1.5f, 2.5, 3L))
            .sendAvro(
                "{'name':'price','type':{'type':'bytes','logicalType':'big-decimal'}}",
                List.of(new BigDecimal("100.80")));

    assertThat(topic.listValues("price")).containsExactly(1.0, 1.5, 2.5, 3.0, 100.8);
  }

  @Test
  void doesNotLetAValidRecordBeSkippedForTheTypeOfItsColumn() throws IOException {
    var integers =
        new TopicFixture("", Schema.of()).sendAvro("{'name':'price','type':'int'}", List.of(1));
    String text = "{'name':'price','type':'string'}";

    assertThatThrownBy(() -> integers.sendAvro(PRICE, List.of(1.5)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH)
        .hasMessageContaining("--type COLUMN=float64");
    assertThatThrownBy(() -> new TopicFixture("", PRICES).sendAvro(text, List.of("38259P508")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SCHEMA_MISMATCH);
    assertThatThrownBy(() ->
            new TopicFixture("'types':{'price':'float64'}", PRICES).sendAvro(text, List.of("x")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_INPUT);
  }

  @Test
  void keepsTheSpellingOfNumbersInKeys() throws IOException {
    String decimal =
        "{'name':'strike','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}}";
    String number = "{'name':'strike','type':'double'}";
    var topic =
        new TopicFixture("'key':['strike']", Schema.of())
            .sendAvro(decimal, List.of(new BigDecimal("700.00")))
            .sendAvro(number, List.of(700.0))
            .sendAvro("{'name':'strike','type':['long','double']}", List.of(10107L));
    var integers =
        new TopicFixture("'key':['strike'],'types':{'strike':'int64'}", Schema.of())
            .sendAvro(number, List.of(1e7));

    assertThat(topic.getBatches())
        .map(batch -> batch.getKey(0))
        .containsExactly("700.00", "700.0", "10107");
    assertThat(integers.getBatches().getFirst().getKey(0)).isEqualTo("10000000");
  }

  @Test
  void readsASchemaWithAnInvalidDefaultOrNamespace() throws IOException {
    String field =
        "{'name':'side','type':{'type':'enum','name':'Side','namespace':'market-data','symbols':['B']}},{'name':'venue','type':'string','default':null}";
    var topic = new TopicFixture("", Schema.of());
    byte[] value =
        TopicFixture.encodeRecord(
            "{'name':'side','type':'int'},{'name':'venue','type':'string'}", 0, 0, "X");

    topic.sendValues(
        topic.createSource().withAvroSchema(TopicFixture.createSchema(field)), List.of(value));

    assertThat(topic.listValues("venue")).containsExactly("X");
  }

  @Test
  void expandsNestedRecordsAndKeepsOtherObjectsAsJson() throws IOException {
    String field = "{'name':'quote','type':['null',{'type':'map','values':'long'}]}";
    List<?> values = Arrays.asList(Map.of("bid", 1L), null, Map.of("bid", 3L));

    assertThat(
            new TopicFixture("'columns':['quote.bid']", Schema.of())
                .sendAvro(field, values)
                .listValues("quote.bid"))
        .containsExactly(1L, null, 3L);
    assertThat(new TopicFixture("", Schema.of()).sendAvro(field, values).listValues("quote"))
        .containsExactly("{\"bid\":1}", null, "{\"bid\":3}");
  }

  @Test
  void decodesJsonAndTypedMessagesAsOneBatch() {
    String json = "{\"symbol\":\"A\",\"event_time\":\"2024-01-02T10:00:00Z\",\"price\":%s}";
    List<Message> messages = new ArrayList<>();
    for (String price : List.of("1", "2.5", "3", "null")) {
      messages.add(new Message.Json(json.formatted(price).getBytes(UTF_8)));
      var fields = (ObjectNode) Codec.getJsonMapper().readTree(json.formatted(price));
      messages.addAll(
          List.of(
              new Message.Typed(fields), new Message.Typed(fields.deepCopy().put("price", 0.5f))));
    }
    ReadOptions options = ReadOptions.orDefault(null);

    RecordBatch batch =
        new FeedDecoder(PRICES, options)
            .decodeBatch(TableReader.openMessages("r", messages, PRICES, options));

    assertThat(TestRows.listValues(List.of(batch), "price"))
        .containsExactly(1.0, 1.0, 0.5, 2.5, 2.5, 0.5, 3.0, 3.0, 0.5, null, null, 0.5);
  }
}
