package io.fenceline.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.Codec;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.ClusterSecret;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log gives the same outcomes and state under a later release and another configuration. */
class LogReplayTest {
  /** The value types of the tables of release 0.3.0, by table tag. */
  private static final Map<Integer, String> SHARED_TABLES =
      Map.of(
          0, "raft.state.LogTime",
          1, "coordinator.lease.LeaseTable$Entry",
          2, "coordinator.lease.LeaseTable$TokenState",
          3, "coordinator.lease.StoreEpochs$Entry",
          4, "core.BlobRef");

  /** The value types of table 0, by key. */
  private static final Map<String, String> HISTORY_RECORDS =
      Map.of(
          "lineage", "raft.state.Lineage",
          "cutoffs", "raft.state.LogCutoffs",
          "discarded", "coordinator.lease.BlobLedger$DiscardedTokens");

  private static final Map<Integer, String> CATALOG_TABLES =
      Map.of(
          17, "coordinator.catalog.Dataset",
          18, "coordinator.catalog.SegmentEntry",
          21, "protocol.catalog.Snapshot",
          23, "protocol.catalog.ProducerInfo",
          24, "coordinator.catalog.ProducerTable$Activity",
          25, "protocol.catalog.CatalogCommand$AppendResult");

  private static final Map<Integer, String> GATE_TABLES =
      Map.ofEntries(
          entry(16, "coordinator.gate.GateCounters$Stored"),
          entry(17, "protocol.gate.RunSpec"),
          entry(18, "coordinator.gate.Run$Stored"),
          entry(19, "coordinator.gate.Run$Stored"),
          entry(21, "coordinator.gate.Task"),
          entry(23, "coordinator.gate.PublicationIndex$PublishedWindows"),
          entry(24, "protocol.gate.Publication"),
          entry(25, "coordinator.gate.CommitCommands$OverlapWrite"),
          entry(26, "protocol.gate.AttemptEvent"),
          entry(27, "protocol.gate.AttemptEvent"));

  private static final int LAST_TABLE_TAG = 27;

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  void releasedLogsReplayToSameOutcomesAndState(String release)
      throws IOException, ClassNotFoundException {
    List<RecordedLog> logs;
    try (var input =
        new ZstdInputStream(
            getClass().getResourceAsStream("/upgrade/" + release + "-logs.cbor.zst"))) {
      logs = List.of(Codec.decode(input.readAllBytes(), RecordedLog[].class));
    }
    assertThat(logs.stream().flatMap(log -> log.outcomes().stream()).distinct())
        .contains("OK", "STALE_FENCE_TOKEN", "STALE_STORE_EPOCH");

    for (RecordedLog expected : logs) {
      RecordedLog actual =
          RecordedLog.replayCommands(
              expected.groupId(), expected.commands(), SimulatedStores.POLICY);

      assertThat(actual.outcomes()).isEqualTo(expected.outcomes());
      assertThat(listKeys(actual)).isEqualTo(listKeys(expected));
      assertThat(listHistoryValues(actual)).isEqualTo(listHistoryValues(expected));
      for (int tag = 0; tag <= LAST_TABLE_TAG; tag++) {
        assertThat(describeTable(actual, tag))
            .as("table %d of %s", tag, expected.groupId())
            .isEqualTo(describeTable(expected, tag));
      }
    }
  }

  @Test
  void replayIgnoresSecretAndCopyCount() {
    var otherPolicy = new ReceiptPolicy(new ClusterSecret("other".repeat(8)), 9);
    for (RecordedLog expected :
        LongStream.range(0, 4).boxed().flatMap(RecordedLog::recordSeed).toList()) {
      RecordedLog actual =
          RecordedLog.replayCommands(expected.groupId(), expected.commands(), otherPolicy);

      assertThat(Codec.toJson(actual)).isEqualTo(Codec.toJson(expected));
    }
  }

  private static List<String> listKeys(RecordedLog log) {
    return log.state().stream()
        .filter(entry -> entry.key()[0] <= LAST_TABLE_TAG)
        .map(entry -> HexFormat.of().formatHex(entry.key()))
        .toList();
  }

  /** Decodes the values of table 0 other than the log's time. */
  private static List<String> listHistoryValues(RecordedLog log) throws ClassNotFoundException {
    List<String> values = new ArrayList<>();
    for (var history : new TreeMap<>(HISTORY_RECORDS).entrySet()) {
      values.addAll(describeRecords(log, Key.of(0).add(history.getKey()), history.getValue()));
    }
    assertThat(log.state())
        .filteredOn(
            entry -> entry.key()[0] == 0 && !new String(entry.key(), UTF_8).contains("time"))
        .hasSameSizeAs(values);
    return values;
  }

  /** Decodes records, whose bytes change when a component is appended. */
  private static List<String> describeTable(RecordedLog log, int tag)
      throws ClassNotFoundException {
    Map<Integer, String> tables =
        log.groupId().equals(GroupId.CATALOG) ? CATALOG_TABLES : GATE_TABLES;
    String typeName = tables.getOrDefault(tag, SHARED_TABLES.get(tag));
    if (typeName == null) {
      return log.state().stream()
          .filter(entry -> entry.key()[0] == tag)
          .map(entry -> HexFormat.of().formatHex(entry.value()))
          .toList();
    }
    return describeRecords(log, tag == 0 ? Key.of(tag).add("time") : Key.of(tag), typeName);
  }

  private static List<String> describeRecords(RecordedLog log, Key prefix, String typeName)
      throws ClassNotFoundException {
    var store = new InMemoryKeyValueStore();
    log.state().forEach(entry -> store.put(entry.key(), entry.value()));
    return new RecordStore(store)
        .listPrefix(prefix, Class.forName("io.fenceline." + typeName)).stream()
            .map(Codec::toJson)
            .toList();
  }
}
