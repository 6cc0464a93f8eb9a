package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaValueReaderTest {
  private static final KafkaSource SOURCE = KafkaSource.of("d", "n", "broker:9092", "t");
  private static final String SCHEMA =
      """
      {"type": "record", "name": "Trade", "fields": [
        {"name": "symbol", "type": "string"},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "day", "type": {"type": "int", "logicalType": "date"}},
        {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "size", "type": ["null", "int"]},
        {"name": "yield", "type": "double"},
        {"name": "side", "type": {"type": "enum", "name": "Side", "symbols": ["BUY", "SELL"]}},
        {"name": "flags", "type": {"type": "array", "items": "boolean"}},
        {"name": "tags", "type": {"type": "map", "values": "float"}}]}
      """;
  private static final String JSON =
      "{'symbol':'\u00c4','time':'2024-01-02T10:00:00.000001Z','day':'1969-12-31','price':-1.50,'size':-3,'yield':null,'side':'SELL','flags':[true],'tags':{'a':0.5}}"
          .replace('\'', '"');

  @Test
  void convertsAvroByAGivenSchema() throws IOException {
    assertThat(readJson(new KafkaValueReader(SOURCE.withAvroSchema(SCHEMA)), encodeTrade()))
        .isEqualTo(JSON);
  }

  @Test
  void removesThePrefixOfJsonAndNamesTheFlagForAvro() {
    var reader = new KafkaValueReader(SOURCE);

    assertThat(readJson(reader, addPrefix(7, JSON.getBytes(UTF_8)))).isEqualTo(JSON);
    assertThatThrownBy(
            () -> reader.readMessage("r", addPrefix(7, encodeTrade()), false, createFields()))
        .hasMessageContainingAll("schema id 7", "--schema-registry")
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void readsEachSchemaOnceFromARegistry(@TempDir Path directory) throws IOException {
    Map<String, Map<String, String>> responses =
        Map.of(
            "/schemas/ids/1",
            Map.of("schema", SCHEMA),
            "/schemas/ids/2",
            Map.of("schemaType", "JSON"));
    List<String> authorizations = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          Map<String, String> response =
              responses.getOrDefault(exchange.getRequestURI().getPath(), Map.of());
          exchange.sendResponseHeaders(response.isEmpty() ? 404 : 200, 0);
          exchange.getResponseBody().write(Codec.toJson(response).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      Path properties = Files.writeString(directory.resolve("p"), "basic.auth.user.info=a:b");
      var reader =
          new KafkaValueReader(
              SOURCE
                  .withSchemaRegistry(
                      "http://localhost:%d/".formatted(server.getAddress().getPort()))
                  .withPropertiesFile(properties.toString()));

      for (byte[] value :
          List.of(
              addPrefix(1, encodeTrade()),
              addPrefix(1, encodeTrade()),
              addPrefix(2, JSON.getBytes(UTF_8)))) {
        assertThat(readJson(reader, value)).isEqualTo(JSON);
      }
      assertThat(authorizations).containsExactly("Basic YTpi", "Basic YTpi");
      assertThatThrownBy(() -> readJson(reader, addPrefix(3, encodeTrade())))
          .hasMessageContainingAll("schema 3", "404")
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void reportsDamagedAvroAsAnInvalidRecord() throws IOException {
    var reader = new KafkaValueReader(SOURCE.withAvroSchema(SCHEMA));
    var random = new Random(1);
    List<ErrorCode> errorCodes = new ArrayList<>();
    for (int count = 0; count < 5_000; count++) {
      byte[] value = encodeTrade();
      value[random.nextInt(value.length)] = (byte) random.nextInt();
      value[random.nextInt(value.length)] = (byte) random.nextInt();
      try {
        readJson(reader, value);
      } catch (FencelineException e) {
        errorCodes.add(e.getErrorCode());
      }
    }

    assertThat(errorCodes).isNotEmpty().containsOnly(ErrorCode.INVALID_INPUT);
  }

  @Test
  void namesTheCauseOfAFailedLogin(@TempDir Path directory) throws IOException {
    Path properties =
        Files.writeString(
            directory.resolve("p"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=OAUTHBEARER
            sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
            sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
            sasl.oauthbearer.token.endpoint.url=%s
            """
                .formatted(directory.resolve("token").toUri()));

    assertThatThrownBy(() ->
            new TopicConnection(
                    KafkaSource.of("d", "n", "localhost:1", "t")
                        .withPropertiesFile(properties.toString()))
                .close())
        .hasMessageContaining("oauthbearer.allowed.urls");
  }

  private static String readJson(KafkaValueReader reader, byte[] value) {
    return switch (reader.readMessage("r", value, true, createFields())) {
      case Message.Json json -> new String(json.text(), UTF_8);
      case Message.Typed typed -> typed.fields().toString();
    };
  }

  private static AvroFields createFields() {
    return new AvroFields(
        "r",
        io.fenceline.core.record.Schema.of(),
        ReadOptions.orDefault(null),
        KafkaCheckpoint.parseJson(null));
  }

  private static byte[] addPrefix(int schemaId, byte[] value) {
    return ByteBuffer.allocate(5 + value.length).put((byte) 0).putInt(schemaId).put(value).array();
  }

  private static byte[] encodeTrade() throws IOException {
    Schema schema = new Schema.Parser().parse(SCHEMA);
    GenericData.Record trade =
        new GenericRecordBuilder(schema)
            .set("symbol", "\u00c4")
            .set("time", 1_704_189_600_000_001L)
            .set("day", -1)
            .set("price", ByteBuffer.wrap(BigInteger.valueOf(-150).toByteArray()))
            .set("size", -3)
            .set("yield", Double.NaN)
            .set("side", new GenericData.EnumSymbol(schema.getField("side").schema(), "SELL"))
            .set("flags", List.of(true))
            .set("tags", Map.of("a", 0.5f))
            .build();
    var bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(trade, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }
}
