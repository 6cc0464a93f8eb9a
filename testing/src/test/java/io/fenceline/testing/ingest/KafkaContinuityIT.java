package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.core.Futures;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source stores each record once, or stops with an error that names what the brokers lost. */
class KafkaContinuityIT {
  private static KafkaBroker broker;
  private static Admin admin;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    broker = new KafkaBroker(directory);
    admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
    cluster = TestCluster.builder().coordinators(1).gateways(1).workers(0).start();
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
    admin.close();
    broker.close();
  }

  @Test
  void stopsAtARecreatedTopicAndResumesFromItsBeginning() throws Exception {
    createTopic("recreated", 1);
    sendRecords("recreated", 0, 0, 10);
    addSource("recreated");
    waitForOffset("recreated", 0, 10);

    admin.deleteTopics(List.of("recreated")).all().get();
    createTopic("recreated", 1);
    sendRecords("recreated", 0, 10, 25);

    assertThat(waitForError("recreated", "kafka resume")).contains("was recreated");
    assertRecordIds("recreated", 0, 10);
    assertThat(cluster.runCli("kafka", "resume", "recreated", "recreated").exitCode()).isZero();
    waitForOffset("recreated", 0, 15);
    assertRecordIds("recreated", 0, 25);
  }

  @Test
  void reportsTheOffsetsThatExpireWhileTheSourceIsStopped() throws Exception {
    createTopic("waiting", 1);
    sendRecords("waiting", 0, 0, 5);
    addSource("waiting");
    waitForOffset("waiting", 0, 5);
    stopSource("waiting");
    sendRecords("waiting", 0, 5, 100);
    deleteRecords("waiting", 0, 10);
    addSource("waiting");
    assertThat(waitForError("waiting", "kafka resume")).contains("Offsets 5 to 9 ");

    deleteRecords("waiting", 0, 90);

    assertThat(resumeSource("waiting").acceptedLoss())
        .contains("Offsets 5 to 9 ", "Offsets 10 to 89 ");
    waitForOffset("waiting", 0, 100);
    assertThat(cluster.getClient().getDataset("waiting").rowCount()).isEqualTo(15);
  }

  @Test
  void continuesAfterAnIdleTransactionalPartitionExpires() throws Exception {
    createTopic("idle", 1, 1);
    try (var producer = createProducer(Map.of("transactional.id", "idle"))) {
      producer.initTransactions();
      producer.beginTransaction();
      sendRecords(producer, "idle", 0, 0, 5);
      producer.commitTransaction();
      addSource("idle");
      waitForOffset("idle", 0, 6);
      producer.beginTransaction();
      sendRecords(producer, "idle", 0, 100, 103);
      producer.abortTransaction();
    }
    waitForOffset("idle", 0, 10);
    stopSource("idle");

    deleteRecords("idle", 0, 10);
    sendRecords("idle", 1, 5, 10);
    addSource("idle");
    waitForOffset("idle", 1, 5);
    sendRecords("idle", 0, 10, 11);

    waitForOffset("idle", 0, 11);
    assertRecordIds("idle", 0, 11);
  }

  @Test
  void reportsExpiryOnPartitionsThatHaveNotDeliveredAndResumesWithoutRepeats() throws Exception {
    createTopic("expired", 1, 1);
    sendRecords("expired", 0, 0, 5);
    addSource("expired");
    waitForOffset("expired", 0, 5);
    stopSource("expired");

    admin
        .createPartitions(Map.of("expired", NewPartitions.increaseTo(3, List.of(List.of(1)))))
        .all()
        .get();
    sendRecords("expired", 1, 100, 107);
    sendRecords("expired", 1, 5, 8);
    sendRecords("expired", 2, 200, 202);
    sendRecords("expired", 2, 8, 10);
    deleteRecords("expired", 1, 7);
    deleteRecords("expired", 2, 2);
    addSource("expired");

    assertThat(waitForError("expired", "kafka resume"))
        .contains("Offsets 0 to 6 of partition expired-1", "Offsets 0 to 1 of partition expired-2");
    assertThat(resumeSource("expired").acceptedLoss()).contains("expired-1");
    assertThat(resumeSource("expired").acceptedLoss()).isNull();
    waitForOffset("expired", 1, 10);
    waitForOffset("expired", 2, 4);
    assertRecordIds("expired", 0, 10);
    assertThat(getStatus("expired").error()).isNull();
  }

  @Test
  void startsANewSourceAtTheOldestRemainingRecord() throws Exception {
    createTopic("old", 1);
    sendRecords("old", 0, 0, 10);
    deleteRecords("old", 0, 7);

    addSource("old");

    waitForOffset("old", 0, 10);
    assertRecordIds("old", 7, 10);
  }

  @Test
  void readsOtherPartitionsWhileOneHasNoLeaderAndDetectsItsReplacedLog() throws Exception {
    // The transaction log must not be created on the broker that stops.
    try (var producer = createProducer(Map.of("transactional.id", "first"))) {
      producer.initTransactions();
    }
    try (KafkaBroker secondBroker = broker.startBroker(2)) {
      createTopic("offline", 1, 2);
      sendRecords("offline", 1, 0, 5);
      addSource("offline");
      waitForOffset("offline", 1, 5);

      secondBroker.stopServer();
      waitForError("offline", "No leader is available for offline-1");
      sendRecords("offline", 0, 5, 8);
      waitForOffset("offline", 0, 3);
      stopSource("offline");
      sendRecords("offline", 0, 8, 10);
      addSource("offline");
      waitForOffset("offline", 0, 5);
      stopSource("offline");

      // The topic keeps its id and the new log passes offset 5, so only leader epochs differ.
      Utils.delete(secondBroker.getLogDirectory().resolve("offline-1").toFile());
      secondBroker.startServer();
      sendRecords("offline", 1, 10, 20);
      addSource("offline");

      assertThat(waitForError("offline", "kafka resume"))
          .contains("offline-1 was truncated to offset 0");
      resumeSource("offline");
      waitForOffset("offline", 1, 10);
      assertRecordIds("offline", 0, 20);
    }
  }

  /** The old copy of the broker's log stands for a lagging replica that becomes the leader. */
  @Test
  void doesNotRepeatRecordsOfALogThatEndsBeforeTheSkippedOffsets(@TempDir File oldLog)
      throws Exception {
    try (KafkaBroker leader = broker.startBroker(3)) {
      createTopic("lagging", 3);
      sendRecords("lagging", 0, 0, 10);
      addSource("lagging");
      waitForOffset("lagging", 0, 10);
      stopSource("lagging");
      leader.stopServer();
      FileUtils.copyDirectory(leader.getLogDirectory().toFile(), oldLog);
      leader.startServer();
      sendRecords("lagging", 0, 100, 105);
      deleteRecords("lagging", 0, 15);
      addSource("lagging");
      waitForError("lagging", "Offsets 10 to 14 ");
      leader.stopServer();
      FileUtils.cleanDirectory(leader.getLogDirectory().toFile());
      FileUtils.copyDirectory(oldLog, leader.getLogDirectory().toFile());
      leader.startServer();

      resumeSource("lagging");
      waitForError("lagging", "offset 15");
      resumeSource("lagging");
      sendRecords("lagging", 0, 10, 12);

      waitForOffset("lagging", 0, 12);
      assertRecordIds("lagging", 0, 12);
    }
  }

  @Test
  void storesRecordsThatOmitOptionalFieldsAndCountsAFinalInvalidRecord() throws Exception {
    createTopic("optional", 1);
    sendRecords("optional", 0, 0, 5);
    addSource("optional", "--deleted=cancelled", "--columns=price,condition", "--skip-invalid");
    waitForOffset("optional", 0, 5);

    try (var producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("optional", "not JSON")).get();
    }

    waitForOffset("optional", 0, 6);
    assertRecordIds("optional", 0, 5);
    assertThat(getStatus("optional").skippedRecordCount()).isEqualTo(1);
  }

  @Test
  void stopsAtUnreadRecordsThatCompactionHasRemoved() throws Exception {
    createCompactedTopic(
        "compacted",
        Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0", "retention.ms", "-1"));
    sendKeyedRecords("compacted", 0, 1);
    addSource("compacted");
    waitForOffset("compacted", 0, 1);
    stopSource("compacted");
    sendKeyedRecords("compacted", 1, 5);
    Recordings.waitUntil(() -> readFirstOffset("compacted") == 3);
    // A later change of the policy must not hide the loss.
    var change =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "compacted"), List.of(change)))
        .all()
        .get();

    addSource("compacted");

    assertThat(waitForError("compacted", "kafka resume")).contains("Offsets 1 to 2 ", "compaction");
    assertThat(cluster.getClient().getClusterStatus().warnings())
        .anyMatch(warning -> warning.contains("Kafka source compacted"));
    assertThat(resumeSource("compacted").acceptedLoss()).contains("Offsets 1 to 2 ");
    waitForOffset("compacted", 0, 5);
    assertThat(Recordings.exportColumn(cluster, "compacted", "record_id"))
        .containsExactlyInAnyOrder("0", "3", "4");
  }

  @Test
  void newSourceReadsWhatCompactionHasLeft() throws Exception {
    createCompactedTopic("remains", Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    sendKeyedRecords("remains", 0, 5);
    Recordings.waitUntil(() -> readFirstOffset("remains") == 3);

    addSource("remains");

    waitForOffset("remains", 0, 5);
    assertRecordIds("remains", 3, 5);
  }

  @Test
  void passesTheTransactionMarkersThatTheCompactionLagProtects() throws Exception {
    createCompactedTopic("protected", Map.of("min.compaction.lag.ms", "3600000"));
    addSource("protected");
    waitForOffset("protected", 0, 0);

    try (var producer = createProducer(Map.of("transactional.id", "protected"))) {
      producer.initTransactions();
      for (int id = 0; id < 3; id++) {
        producer.beginTransaction();
        Futures.await(producer.send(new ProducerRecord<>("protected", "A", formatRecord(id))));
        producer.commitTransaction();
      }
    }

    waitForOffset("protected", 0, 6);
    assertRecordIds("protected", 0, 3);
  }

  @Test
  void resumeSkipsOnlyTheRecordThatTheErrorNames() throws Exception {
    createTopic("blocked", 1);
    sendRecords("blocked", 0, 0, 2);
    try (var producer = createProducer(Map.of())) {
      // The limit of a number type is a fault of the options, which --skip-invalid does not pass.
      for (int id = 100; id < 102; id++) {
        producer
            .send(new ProducerRecord<>("blocked", formatRecord(id).replace("1.5", "2147483647")))
            .get();
      }
    }
    sendRecords("blocked", 0, 2, 4);
    addSource("blocked", "--skip-invalid");

    for (int offset = 2; offset < 4; offset++) {
      waitForError("blocked", "only blocked-0 offset %d, run".formatted(offset));
      assertThat(resumeSource("blocked").acceptedLoss()).contains("offset " + offset);
    }

    waitForOffset("blocked", 0, 6);
    assertRecordIds("blocked", 0, 4);
    assertThat(getStatus("blocked").skippedRecordCount()).isEqualTo(2);
    assertThat(resumeSource("blocked").acceptedLoss()).isNull();
  }

  private static void createCompactedTopic(String topic, Map<String, String> settings)
      throws Exception {
    Map<String, String> config = new HashMap<>(settings);
    config.put("cleanup.policy", "compact");
    admin
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(1))).configs(config)))
        .all()
        .get();
  }

  /** The timestamps give each record its own segment, and the last segment is never compacted. */
  private static void sendKeyedRecords(String topic, int startId, int endId) {
    try (var producer = createProducer(Map.of())) {
      for (int id = startId; id < endId; id++) {
        Futures.await(
            producer.send(
                new ProducerRecord<>(
                    topic, 0, 1_700_000_000_000L + 1_000L * id, "A", formatRecord(id))));
      }
    }
  }

  private static long readFirstOffset(String topic) {
    Map<String, Object> config =
        Map.of("bootstrap.servers", broker.getAddress(), "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      var records = consumer.poll(Duration.ofSeconds(1));
      return records.isEmpty() ? -1 : records.iterator().next().offset();
    }
  }

  private static String formatRecord(int id) {
    return "{\"symbol\":\"A\",\"event_time\":1700000000000,\"record_id\":%d,\"price\":1.5}"
        .formatted(id);
  }

  /** Creates one partition on each of {@code nodeIds}. */
  private static void createTopic(String topic, int... nodeIds) throws Exception {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    for (int nodeId : nodeIds) {
      replicas.put(replicas.size(), List.of(nodeId));
    }
    admin.createTopics(List.of(new NewTopic(topic, replicas))).all().get();
  }

  private static void deleteRecords(String topic, int partition, long endOffset) throws Exception {
    var records = RecordsToDelete.beforeOffset(endOffset);
    admin.deleteRecords(Map.of(new TopicPartition(topic, partition), records)).all().get();
  }

  private static KafkaProducer<String, String> createProducer(Map<String, String> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", broker.getAddress());
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private static void sendRecords(String topic, int partition, int startId, int endId) {
    try (var producer = createProducer(Map.of())) {
      sendRecords(producer, topic, partition, startId, endId);
    }
  }

  private static void sendRecords(
      KafkaProducer<String, String> producer, String topic, int partition, int startId, int endId) {
    for (int id = startId; id < endId; id++) {
      Futures.await(producer.send(new ProducerRecord<>(topic, partition, null, formatRecord(id))));
    }
  }

  private static void addSource(String topic, String... flags) {
    var arguments = new ArrayList<>(List.of("kafka", "add", topic, "--topic", topic));
    arguments.addAll(List.of("--bootstrap-servers", broker.getAddress(), "--time-unit=ms"));
    arguments.addAll(List.of(flags));
    cluster.runCli(arguments.toArray()).requireOutput();
  }

  /** Removes the source, and restarts the gateway so that its session has certainly ended. */
  private static void stopSource(String topic) {
    cluster.runCli("kafka", "remove", topic, topic).requireOutput();
    cluster.restartNode(cluster.listNodes(NodeRole.GATEWAY).getFirst());
  }

  private static KafkaApi.KafkaResumption resumeSource(String topic) {
    var name = new KafkaApi.KafkaSourceName(topic, topic);
    return cluster.getClient().getConnection().call(KafkaApi.RESUME, name);
  }

  private static void waitForOffset(String topic, int partition, long expected) {
    Recordings.waitUntil(() ->
        getStatus(topic).nextOffsets().getOrDefault(topic + "-" + partition, -1L) == expected);
  }

  private static String waitForError(String topic, String expected) {
    Recordings.waitUntil(() -> String.valueOf(getStatus(topic).error()).contains(expected));
    return String.valueOf(getStatus(topic).error());
  }

  private static void assertRecordIds(String topic, int startId, int endId) {
    assertThat(Recordings.exportColumn(cluster, topic, "record_id"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(startId, endId).mapToObj(String::valueOf).toList());
  }

  private static KafkaApi.KafkaSourceStatus getStatus(String topic) {
    return cluster.getClient().getConnection().call(KafkaApi.LIST, new Empty()).sources().stream()
        .filter(status -> status.source().topic().equals(topic))
        .findFirst()
        .orElseThrow();
  }
}
