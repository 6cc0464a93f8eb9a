package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class KafkaIT {
  private static KafkaBroker broker;
  private static KafkaProducer<String, String> producer;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    broker = new KafkaBroker(directory);
    var serializer = new StringSerializer();
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress()), serializer, serializer);
    cluster = TestCluster.builder().coordinators(1).gateways(2).workers(0).start();
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
    producer.close();
    broker.close();
  }

  @Test
  void recordsEachRecordOnceAndInPartitionOrderWhileGatewaysAreKilled() {
    sendRecord("trades", 0, formatRecord(0));
    addSource("trades");
    var isStopped = new AtomicBoolean();
    CompletableFuture<Integer> sentCount =
        CompletableFuture.supplyAsync(() -> sendRecords(isStopped), Thread::startVirtualThread);
    Recordings.awaitGrowth(cluster, "trades");

    for (int faultIndex = 0; faultIndex < 2; faultIndex++) {
      NodeProcess gateway = Recordings.findFeedGateway(cluster);
      gateway.kill();
      Recordings.awaitGrowth(cluster, "trades");
      Recordings.awaitGrowth(cluster, "trades");
      cluster.startNode(gateway);
    }
    isStopped.set(true);
    int recordCount = Futures.await(sentCount);
    Recordings.waitUntil(() ->
        getStatus("trades").nextOffsets().values().stream().mapToLong(Long::longValue).sum()
            == recordCount);

    List<Integer> ids =
        Recordings.exportColumn(cluster, "trades", "record_id").stream()
            .map(Integer::valueOf)
            .toList();
    assertThat(ids.stream().collect(Collectors.groupingBy(id -> id % 3)))
        .isEqualTo(
            IntStream.range(0, recordCount).boxed().collect(Collectors.groupingBy(id -> id % 3)));
  }

  @Test
  void stopsBeforeAnInvalidRecordUntilToldToSkipIt() {
    for (String value :
        List.of(formatRecord(1), formatRecord(2), "{\"symbol\":", formatRecord(3))) {
      sendRecord("dirty", 0, value);
    }

    addSource("dirty");
    Recordings.waitUntil(
        () -> String.valueOf(getStatus("dirty").error()).contains("dirty-0 offset 2"));
    assertThat(Recordings.exportColumn(cluster, "dirty", "record_id")).containsExactly("1", "2");
    addSource("dirty", "--skip-invalid");
    Recordings.waitUntil(
        () -> getStatus("dirty").skippedRecordCount() == 1 && getStatus("dirty").error() == null);

    assertThat(Recordings.exportColumn(cluster, "dirty", "record_id"))
        .containsExactly("1", "2", "3");
    assertThat(cluster.runCli("kafka", "list").requireOutput()).contains("dirty-0=4");
    JsonNode sources = cluster.runCli("kafka", "list", "--json").requireJson();
    assertThat(sources.isArray()).isTrue();
    assertThat(sources.findValuesAsString("topic")).contains("dirty");
    cluster.runCli("kafka", "remove", "dirty", "dirty").requireOutput();
    assertThat(cluster.runCli("kafka", "list").requireOutput()).doesNotContain("dirty");
  }

  @Test
  void readsAvroAndPrefixedJsonByARegistryThatStartsToAnswerLater() throws IOException {
    Schema first = createTradeSchema("");
    Schema second = createTradeSchema(",{'name':'venue','type':['null','string']}");
    byte[] json =
        "{\"ticker\":\"A\",\"event_time\":\"2023-11-14T22:13:20Z\",\"record_id\":2,\"price\":2.5}"
            .getBytes(UTF_8);
    sendValues(
        "avro",
        addPrefix(1, encodeTrade(first, 1, 1.5)),
        addPrefix(3, json),
        addPrefix(2, encodeTrade(second, 3, 3.5, "+12")));
    Map<String, Map<String, String>> responses = new ConcurrentHashMap<>();
    HttpServer registry = startRegistry(responses);
    try {
      addSource("avro", "--schema-registry=http://localhost:" + registry.getAddress().getPort());
      Recordings.waitUntil(() -> String.valueOf(getStatus("avro").error()).contains("schema 1"));
      responses.put("/schemas/ids/3", Map.of("schemaType", "JSON"));
      responses.put("/schemas/ids/2", Map.of("schema", second.toString()));
      responses.put("/schemas/ids/1", Map.of("schema", first.toString()));
      Recordings.waitUntil(() -> getStatus("avro").nextOffsets().containsValue(3L));
    } finally {
      registry.stop(0);
    }

    assertThat(Recordings.exportColumn(cluster, "avro", "price"))
        .containsExactly("1.5", "2.5", "3.5");
    assertThat(Recordings.exportColumn(cluster, "avro", "venue"))
        .containsExactly("", "", "\"+12\"");
    assertThat(Recordings.exportColumn(cluster, "avro", "event_time"))
        .containsOnly("2023-11-14T22:13:20Z");
  }

  @Test
  void readsTheRecordsBeforeARenameIntoTheSelectedNewName() throws IOException {
    Schema first = createTradeSchema(",{'name':'qty','type':'double'}");
    Schema second = createTradeSchema(",{'name':'size','type':'double','aliases':['qty']}");
    sendValues(
        "aliased",
        addPrefix(1, encodeTrade(first, 1, 1.5, 100.0)),
        addPrefix(2, encodeTrade(second, 2, 2.5, 200.0)));
    HttpServer registry =
        startRegistry(
            Map.of(
                "/schemas/ids/1", Map.of("schema", first.toString()),
                "/schemas/ids/2", Map.of("schema", second.toString())));
    try {
      addSource(
          "aliased",
          "--columns=price,size",
          "--schema-registry=http://localhost:" + registry.getAddress().getPort());
      Recordings.waitUntil(() -> getStatus("aliased").nextOffsets().containsValue(2L));
    } finally {
      registry.stop(0);
    }

    assertThat(Recordings.exportColumn(cluster, "aliased", "size")).containsExactly("100", "200");
  }

  @Test
  void reportsAnOpenTransactionThatBlocksAPartitionUntilItEnds() {
    sendRecord("blocked", 0, formatRecord(1));
    var serializer = new StringSerializer();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            broker.getAddress(),
            "transactional.id",
            "other",
            "transaction.timeout.ms",
            900_000);
    try (var other = new KafkaProducer<>(config, serializer, serializer)) {
      other.initTransactions();
      other.beginTransaction();
      Futures.await(other.send(new ProducerRecord<>("blocked", 0, null, formatRecord(2))));
      sendRecord("blocked", 0, formatRecord(3));
      addSource("blocked");

      Recordings.waitUntil(() ->
          String.valueOf(getStatus("blocked").error())
              .contains("open transaction blocks blocked-0 at offset 1"));
      var catalog = new CatalogClient(cluster.getContext());
      var datasetId = catalog.call(new CatalogQuery.GetDataset("blocked")).datasetId();
      Recordings.waitUntil(
          () -> catalog.getManifest(datasetId).silentProducerIds().contains("kafka-blocked"));
      other.abortTransaction();
    }

    Recordings.waitUntil(() ->
        getStatus("blocked").error() == null
            && getStatus("blocked").nextOffsets().containsValue(4L));
    assertThat(Recordings.exportColumn(cluster, "blocked", "record_id")).containsExactly("1", "3");
  }

  @Test
  void readsAvroByAGivenSchemaAndAStoredSpecification() throws IOException {
    Path history =
        cluster.writeFile(
            "history.csv", "ticker,event_time,record_id,price\nA,2023-01-02T10:00Z,0,1\n");
    cluster
        .runCli("import", "plain", history, "--key=ticker", "--known-delay=0s", "--null-value=-1")
        .requireOutput();
    Schema schema = createTradeSchema("");
    sendValues("plain", encodeTrade(schema, 1, 1.5), encodeTrade(schema, 2, -1.0));

    cluster
        .getClient()
        .getConnection()
        .call(
            KafkaApi.ADD,
            KafkaApi.KafkaSource.of("plain", "plain", broker.getAddress(), "plain")
                .withSpec("default")
                .withAvroSchema(schema.toString()));
    Recordings.waitUntil(() -> getStatus("plain").nextOffsets().containsValue(2L));

    assertThat(Recordings.exportColumn(cluster, "plain", "price")).containsExactly("1", "1.5", "");
  }

  @Test
  void readsSkippedRecordsAgainWithAnotherAvroSchema() throws IOException {
    Schema first = createTradeSchema("");
    Schema second = createTradeSchema(",{'name':'size','type':'double'}");
    sendValues("evolved", encodeTrade(first, 1, 1.5), encodeTrade(second, 2, 2.5, 100.0));

    for (Schema schema : List.of(first, second)) {
      Path file = cluster.writeFile("evolved.avsc", schema.toString());
      addSource("evolved", "--skip-invalid", "--avro-schema=" + file);
      Recordings.waitUntil(() -> getStatus("evolved").nextOffsets().containsValue(2L));
    }

    assertThat(Recordings.exportColumn(cluster, "evolved", "price")).containsExactly("1.5", "2.5");
  }

  @Test
  void resumeDropsNoRecordWhileTheRegistryIsDown() throws IOException {
    sendValues("outage", addPrefix(1, encodeTrade(createTradeSchema(""), 1, 1.5)));
    HttpServer registry = startRegistry(Map.of());
    registry.stop(0);
    addSource("outage", "--schema-registry=http://localhost:" + registry.getAddress().getPort());
    Recordings.waitUntil(() -> String.valueOf(getStatus("outage").error()).contains("schema 1"));

    assertThat(getStatus("outage").error()).doesNotContain("kafka resume");
    assertThat(cluster.runCli("kafka", "resume", "outage", "outage").stderr())
        .contains("has not stopped");
    cluster.runCli("kafka", "remove", "outage", "outage").requireOutput();
  }

  private static Schema createTradeSchema(String extraFields) {
    String text =
        """
        {'type':'record','name':'Trade','fields':[{'name':'ticker','type':'string'},
         {'name':'event_time','type':{'type':'long','logicalType':'timestamp-millis'}},
         {'name':'record_id','type':'int'},{'name':'price','type':'double'}%s]}
        """
            .formatted(extraFields);
    return new Schema.Parser().parse(text.replace('\'', '"'));
  }

  private static byte[] encodeTrade(Schema schema, Object... values) throws IOException {
    var trade = new GenericData.Record(schema);
    trade.put(0, "A");
    trade.put(1, 1_700_000_000_000L);
    IntStream.range(0, values.length).forEach(index -> trade.put(2 + index, values[index]));
    var bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(trade, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static byte[] addPrefix(int schemaId, byte[] value) {
    return ByteBuffer.allocate(5 + value.length).put((byte) 0).putInt(schemaId).put(value).array();
  }

  private static void sendValues(String topic, byte[]... values) {
    var serializer = new ByteArraySerializer();
    try (var sender =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            serializer,
            serializer)) {
      for (byte[] value : values) {
        Futures.await(sender.send(new ProducerRecord<>(topic, 0, null, value)));
      }
    }
  }

  /** Answers 503 for a path that {@code responses} lacks. */
  private static HttpServer startRegistry(Map<String, Map<String, String>> responses)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          var response = responses.getOrDefault(exchange.getRequestURI().getPath(), Map.of());
          exchange.sendResponseHeaders(response.isEmpty() ? 503 : 200, 0);
          exchange.getResponseBody().write(Codec.toJson(response).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    return server;
  }

  @Test
  void keepsOneLetterFieldsApartAndListsMergedSpellings() {
    for (String field : List.of("P", "p", "Size", "size")) {
      sendRecord(
          "spellings", 0, formatRecord(field.hashCode()).replace("\"price\"", '"' + field + '"'));
    }

    addSource("spellings");
    Recordings.waitUntil(() -> getStatus("spellings").nextOffsets().containsValue(4L));

    assertThat(Recordings.exportColumn(cluster, "spellings", "p").stream().map("1.5"::equals))
        .containsExactly(false, true, false, false);
    assertThat(getStatus("spellings").notes()).contains("Column 'size' is stored as 'Size'");
  }

  @Test
  void stopsAtAMisspelledNameAndListsNamesThatNoRecordHasHad() {
    sendRecord("typo", 0, formatRecord(1));

    addSource("typo", "--columns=prise", "--skip-invalid");
    Recordings.waitUntil(() -> String.valueOf(getStatus("typo").error()).contains("'price'"));
    addSource("typo", "--columns=price", "--deleted=cancelled");
    Recordings.waitUntil(() -> getStatus("typo").unseenFields().equals(List.of("cancelled")));

    assertThat(Recordings.exportColumn(cluster, "typo", "price")).containsExactly("1.5");
  }

  @Test
  void readsSkippedRecordsAgainWithCorrectedOptions() {
    Stream.of(formatRecord(1), "{", formatRecord(2))
        .forEach(value -> sendRecord("mistyped", 0, value));
    addSource("mistyped", "--type=price=int64", "--skip-invalid");
    Recordings.waitUntil(() -> getStatus("mistyped").skippedRecordCount() == 3);

    addSource("mistyped", "--skip-invalid");
    waitUntilReadOrStopped("mistyped", 3);

    assertThat(getStatus("mistyped").skippedRecordCount()).isEqualTo(1);
    assertThat(Recordings.exportColumn(cluster, "mistyped", "record_id")).containsExactly("1", "2");
  }

  @Test
  void readsSkippedRecordsAgainWithRepeats() {
    sendRecord("stated", 0, formatRecord(1));
    sendRecord("stated", 0, formatRecord(2).replace("record_id", "size"));
    addSource("stated", "--skip-invalid");
    Recordings.waitUntil(() -> getStatus("stated").skippedRecordCount() == 1);

    addSource("stated", "--skip-invalid", "--repeats=records");
    waitUntilReadOrStopped("stated", 2);

    assertThat(cluster.getClient().getDataset("stated").rowCount()).isEqualTo(2);
  }

  @Test
  void revisesANumberedRecordByItsIndexUnderRevisions() {
    var file = cluster.writeFile("indexed.csv", "symbol,event_time,price\nA,1700000000000,1");
    cluster
        .runCli(
            "import", "indexed", file, "--time-unit=ms", "--known-delay=0s", "--repeats=records")
        .requireOutput();
    sendRecord("indexed", 0, formatRecord(0));

    addSource("indexed", "--repeats=revisions");
    waitUntilReadOrStopped("indexed", 1);

    assertThat(Recordings.exportColumn(cluster, "indexed", "record_id"))
        .containsExactly("900000100000000", "900000100000000");
  }

  @Test
  void skipsRecordWithoutRecordId() {
    assertSecondRecordSkipped(
        "unnumbered", formatRecord(1), formatRecord(2).replace("record_id", "size"));
  }

  @Test
  void skipsDeletionOfUnnumberedRecord() {
    String value = formatRecord(1).replace("record_id", "size");
    assertSecondRecordSkipped(
        "deletion", value, value.replace("}", ", \"deleted\": true}"), "--repeats=records");
  }

  @Test
  void skipsEpochOutlier() {
    assertSecondRecordSkipped(
        "outlier", formatRecord(1), formatRecord(2).replace("1700000000000", "0"));
  }

  @Test
  void skipsEpochOutlierBeforeFirstRow() {
    sendRecord("early", 0, formatRecord(1).replace("1700000000000", "0"));
    sendRecord("early", 0, formatRecord(2));
    addSource("early", "--skip-invalid");

    waitUntilReadOrStopped("early", 2);

    assertThat(Recordings.exportColumn(cluster, "early", "record_id")).containsExactly("2");
  }

  @Test
  void splitsCompressedBacklogThatExceedsOneBlob() {
    int recordCount = 8000;
    var serializer = new StringSerializer();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            broker.getAddress(),
            "compression.type",
            "gzip",
            "batch.size",
            500_000,
            "linger.ms",
            1000);
    try (var compressor = new KafkaProducer<>(config, serializer, serializer)) {
      for (int id = 0; id < recordCount; id++) {
        String book = ", \"book\": \"" + "x".repeat(20_000) + id + "\"}";
        compressor.send(
            new ProducerRecord<>("backlog", 0, null, formatRecord(id).replace("}", book)));
      }
    }
    addSource("backlog");

    Recordings.waitUntil(() -> {
      var status = getStatus("backlog");
      return status.nextOffsets().containsValue((long) recordCount)
          || String.valueOf(status.error()).contains("limit");
    });

    assertThat(cluster.getClient().getDataset("backlog").rowCount()).isEqualTo(recordCount);
  }

  @Test
  void refusesNewNameThatWouldDuplicateUnnumberedRecords() {
    sendRecord("renamed", 0, formatRecord(1).replace("record_id", "size"));
    addSource("renamed", "--repeats=records");
    waitUntilReadOrStopped("renamed", 1);
    cluster.runCli("kafka", "remove", "renamed", "renamed").requireOutput();

    assertThatThrownBy(() -> addSource("renamed", "--name=other"))
        .hasMessageContaining("--name renamed");
    addSource("renamed");
  }

  @Test
  void refusesSecondNameBeforeTheFirstRecord() {
    producer.partitionsFor("twice");
    addSource("twice", "--repeats=records");

    assertThatThrownBy(() -> addSource("twice", "--repeats=records", "--name=other"))
        .hasMessageContaining("--name twice");
  }

  @RepeatedTest(3)
  void acceptsOneOfSeveralConcurrentNames(RepetitionInfo repetition) {
    String topic = "raced" + repetition.getCurrentRepetition();
    producer.partitionsFor(topic);

    List<CompletableFuture<Boolean>> requests =
        IntStream.range(0, 16)
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () -> addSource(topic, "--repeats=records", "--name=n" + index),
                    Thread::startVirtualThread))
            .map(request -> request.handle((_, failure) -> failure == null))
            .toList();

    assertThat(requests).map(CompletableFuture::join).containsOnlyOnce(true);
  }

  @Test
  void refusesARemovedNameBesideItsSuccessor() {
    producer.partitionsFor("replaced");
    addSource("replaced", "--repeats=records");
    cluster.runCli("kafka", "remove", "replaced", "replaced").requireOutput();

    assertThatThrownBy(
            () -> {
              // The first is refused instead if the removed source had saved a position.
              addSource("replaced", "--name=other");
              addSource("replaced");
            })
        .hasMessageContaining("would store them twice");
  }

  @Test
  void namesTheRecordThatExceedsTheColumnLimit() {
    for (int id = 0; id < 2; id++) {
      String fields =
          IntStream.range(id * 2100, (id + 1) * 2100)
              .mapToObj(", \"c%d\": 1"::formatted)
              .collect(Collectors.joining());
      sendRecord("wide", 0, formatRecord(id).replace("}", fields + "}"));
    }
    addSource("wide");

    Recordings.waitUntil(() -> String.valueOf(getStatus("wide").error()).contains("columns"));

    assertThat(getStatus("wide").error()).contains("wide-0 offset 1");
    cluster.runCli("kafka", "remove", "wide", "wide").requireOutput();
  }

  @Test
  void stopsAtConflictingTypeDespiteSkipInvalid() {
    sendRecord("retyped", 0, formatRecord(1));
    addSource("retyped");
    waitUntilReadOrStopped("retyped", 1);
    addSource("retyped", "--type=price=string", "--skip-invalid");

    // The previous session can still take a record.
    Recordings.waitUntil(() -> {
      sendRecord("retyped", 0, formatRecord(2));
      var status = getStatus("retyped");
      return String.valueOf(status.error()).contains("--type") || status.skippedRecordCount() > 0;
    });

    assertThat(getStatus("retyped").skippedRecordCount()).isZero();
  }

  @Test
  void stopsAtAnotherSpellingOfAKey() {
    sendRecord("respelled", 0, formatRecord(1).replace("\"A\"", "700"));
    sendRecord("respelled", 0, formatRecord(2).replace("\"A\"", "700.0"));

    addSource("respelled", "--skip-invalid");
    Recordings.waitUntil(() ->
        getStatus("respelled").nextOffsets().containsValue(2L)
            || String.valueOf(getStatus("respelled").error()).contains("offset 1"));
    assertThat(getStatus("respelled").nextOffsets()).containsValue(1L);
    addSource("respelled", "--type=ticker=int64");
    waitUntilReadOrStopped("respelled", 2);

    assertThat(Recordings.exportColumn(cluster, "respelled", "symbol"))
        .containsExactly("700", "700");
  }

  @Test
  void stopsBeforeARevisionThatOmitsAFieldUntilToldThatItIsNull() {
    sendRecord("partial", 0, formatRecord(1).replace("}", ", \"size\": 300}"));
    sendRecord("partial", 0, formatRecord(2));
    sendRecord("partial", 0, formatRecord(1));

    addSource("partial", "--type=size=int64", "--skip-invalid");
    Recordings.waitUntil(() ->
        getStatus("partial").nextOffsets().containsValue(3L)
            || String.valueOf(getStatus("partial").error()).contains("offset 2"));
    assertThat(getStatus("partial").error()).contains("column 'size'", "--absent-as-null");
    addSource("partial", "--absent-as-null");
    waitUntilReadOrStopped("partial", 3);

    assertThat(Recordings.exportColumn(cluster, "partial", "record_id"))
        .containsExactly("1", "2", "1");
  }

  private static void assertSecondRecordSkipped(
      String topic, String validValue, String invalidValue, String... flags) {
    Stream.of(validValue, invalidValue, validValue).forEach(value -> sendRecord(topic, 0, value));
    addSource(
        topic, Stream.concat(Stream.of("--skip-invalid"), Stream.of(flags)).toArray(String[]::new));

    waitUntilReadOrStopped(topic, 3);

    assertThat(getStatus(topic).skippedRecordCount()).isEqualTo(1);
    assertThat(Recordings.exportColumn(cluster, topic, "price")).hasSize(2);
  }

  private static void waitUntilReadOrStopped(String topic, long offset) {
    Recordings.waitUntil(() -> {
      var status = getStatus(topic);
      return status.nextOffsets().containsValue(offset)
          || String.valueOf(status.error()).contains("record id");
    });
  }

  @Test
  void refusesATopicThatDoesNotExist() {
    CliResult result =
        cluster.runCli(
            "kafka", "add", "absent", "--topic=absent", "--bootstrap-servers", broker.getAddress());

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("does not exist");
  }

  private static int sendRecords(AtomicBoolean isStopped) {
    int id = 1;
    for (; !isStopped.get(); id++) {
      producer.send(new ProducerRecord<>("trades", id % 3, null, formatRecord(id)));
      Futures.sleep(Duration.ofMillis(1));
    }
    producer.flush();
    return id;
  }

  private static void sendRecord(String topic, int partition, String value) {
    Futures.await(producer.send(new ProducerRecord<>(topic, partition, null, value)));
  }

  private static String formatRecord(int id) {
    return "{\"ticker\": \"A\",\n \"event_time\": 1700000000000, \"record_id\": %d, \"price\": 1.5}"
        .formatted(id);
  }

  private static void addSource(String topic, String... flags) {
    var arguments =
        Stream.of(
            "kafka",
            "add",
            topic,
            "--topic",
            topic,
            "--bootstrap-servers",
            broker.getAddress(),
            "--key=ticker",
            "--time-unit=ms");
    cluster.runCli(Stream.concat(arguments, Stream.of(flags)).toArray()).requireOutput();
  }

  private static KafkaApi.KafkaSourceStatus getStatus(String topic) {
    return cluster.getClient().getConnection().call(KafkaApi.LIST, new Empty()).sources().stream()
        .filter(status -> status.source().topic().equals(topic))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void listsTheSourcesOfAPrivateDatasetOnlyToItsReaders() {
    sendRecord("hidden", 0, formatRecord(1));
    addSource("hidden");
    Recordings.waitUntil(() -> getStatus("hidden").nextOffsets().containsValue(1L));
    cluster.runCli("dataset", "update", "hidden", "--private").requireOutput();
    Path config = cluster.writeFile("carol.json", "");
    cluster.runCli("user", "add", "carol", "--role=reader", "--output", config).requireOutput();

    assertThat(listSources(config)).doesNotContain("hidden");
    cluster.runCli("dataset", "grant", "hidden", "carol", "--read").requireOutput();
    assertThat(listSources(config)).contains("hidden-0=1");
  }

  private static String listSources(Path config) {
    return CliResult.runCommand(
            InputStream.nullInputStream(), List.of("kafka", "list", "--config", config))
        .requireOutput();
  }
}
