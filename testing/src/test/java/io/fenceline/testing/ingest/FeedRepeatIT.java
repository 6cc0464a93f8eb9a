package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.FeedApi.AppendResult;
import io.fenceline.client.ingest.FeedApi.OpenProducerRequest;
import io.fenceline.client.ingest.FeedApi.ProducerState;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer repeats a batch after another producer has changed the dataset's schema. */
class FeedRepeatIT {
  private static final String HEADER = "symbol,event_time,price,note\n";
  private static final String ROW = "A,2024-01-02T10:00Z";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersARepeatThatNowEncodesAnotherColumn() {
    AppendRequest request = openProducer("noted", "a", "1");
    String batch = HEADER + "A,2024-01-02T10:00:00Z,1,\n";
    AppendResult first = appendText(request, batch);
    appendText(openProducer("noted", "b", "1"), HEADER + "B,2024-01-02T10:00:00Z,2,x\n");

    assertThat(appendText(request, batch)).isEqualTo(first);
    openProducer("noted", "a", "2");
    assertThat(appendText(request, batch)).as("under a stale token").isEqualTo(first);
    assertThat(Recordings.exportColumn(cluster, "noted", "symbol")).containsExactly("A", "B");
  }

  @Test
  void refusesTheSameBodyWithOptionsThatGiveOtherRows() {
    long fenceToken = openProducer("zoned", "a", "1").fenceToken();
    Function<String, AppendResult> appendInZone =
        zone ->
            appendText(
                AppendRequest.of("zoned", "a", fenceToken, 0)
                    .withOptions(ReadOptions.fromJson("{\"timezone\": \"%s\"}".formatted(zone))),
                HEADER + "A,2024-01-02T10:00:00,1,\n");
    assertThat(appendInZone.apply("UTC").rowCount()).isEqualTo(1);

    assertThatThrownBy(() -> appendInZone.apply("+01:00"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SEQUENCE_CONFLICT);
  }

  @Test
  void acceptsOtherRowsForASequenceWhoseStagedBatchWasRefused() {
    AppendRequest request = openProducer("reused", "a", "1");
    var next = AppendRequest.of("reused", "a", request.fenceToken(), 1);
    assertThatThrownBy(() -> appendText(next, HEADER + "X,2024-01-02T10:00:00Z,9,\n"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_ORDER);

    appendText(request, HEADER + "A,2024-01-02T10:00:00Z,1,\n");
    appendText(next, HEADER + "B,2024-01-02T10:00:00Z,2,\n");

    assertThat(Recordings.exportColumn(cluster, "reused", "symbol")).containsExactly("A", "B");
  }

  @Test
  void refusesARevisionThatOmitsAColumnWithAValue() {
    long fenceToken = openProducer("partial", "a", "1").fenceToken();
    IntFunction<AppendRequest> createRequest =
        sequence -> AppendRequest.of("partial", "a", fenceToken, sequence);
    String shortHeader = HEADER.substring(0, HEADER.lastIndexOf(',')) + "\n";
    appendText(
        createRequest.apply(0),
        HEADER + "Aa,2024-01-02T10:00:00Z,1,x\nB,2024-01-02T10:00:00Z,1,\n");

    assertThatThrownBy(
            () -> appendText(createRequest.apply(1), shortHeader + "Aa,2024-01-02T10:00:00Z,2\n"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("Key 'Aa' at event_time 2024-01-02T10:00:00Z revises a record");
    appendText(
        createRequest.apply(1),
        shortHeader + "B,2024-01-02T10:00:00Z,2\nBB,2024-01-02T10:00:00Z,2\n");
    appendText(createRequest.apply(2), HEADER + "Aa,2024-01-02T10:00:00Z,3,\n");

    assertThat(Recordings.exportColumn(cluster, "partial", "symbol"))
        .containsExactlyInAnyOrder("Aa", "B", "B", "BB", "Aa");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void assignsRecordIdsAboveThoseOfUsers(boolean isImported) {
    String name = "ids_" + isImported;
    String row = "A,2024-01-02T10:00Z";
    Path history =
        cluster.writeFile(
            name + ".csv",
            "symbol,event_time,record_id\n%1$s,3\n%1$s,4\n%1$s,%2$d\n"
                .formatted(row, Long.MAX_VALUE));
    (isImported
            ? cluster.runCli("import", name, history, "--known-delay=0s")
            : cluster.runCli("feed", "send", name, history))
        .requireOutput();
    Path lateRow = cluster.writeFile("late.csv", "symbol,event_time\n" + row);

    cluster.runCli("feed", "send", name, lateRow, "--repeats=records").requireOutput();
    cluster.runCli("feed", "send", name, lateRow, "--repeats=records").requireOutput();
    Path nextRow = cluster.writeFile("next.csv", "symbol,event_time,record_id\n" + row + ",5");
    cluster.runCli("feed", "send", name, nextRow).requireOutput();

    assertThat(Recordings.exportColumn(cluster, name, "record_id"))
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  /**
   * Each writer adds a row without an id, and then the ids that a count or a maximum would give.
   */
  @ParameterizedTest
  @ValueSource(strings = {"import", "feed"})
  void assignsNoRecordIdThatAUserSendsLater(String writer) {
    String name = "mixed_" + writer;
    writeRows("import", name, "symbol,event_time\nB,2024-01-01T10:00Z").requireOutput();
    writeRows("import", name, formatRows(1, 2, 3)).requireOutput();

    writeRows(writer, name, "symbol,event_time,size\n" + ROW + ",7").requireOutput();
    writeRows(writer, name, formatRows(0, 4, 5)).requireOutput();

    assertThat(listRecordIds(name)).hasSize(8).doesNotHaveDuplicates();
  }

  @Test
  void assignsRecordIdsAboveThoseOfACopiedExport() {
    long copiedId = AssignedIds.SEQUENCE_START;
    writeRows("import", "copied", formatRows(copiedId, copiedId + 2)).requireOutput();

    for (String writer : List.of("feed", "import", "feed", "feed")) {
      String row = ROW + "," + writer.length() + "\n";
      writeRows(writer, "copied", "symbol,event_time,size\n" + row + row).requireOutput();
    }

    assertThat(listRecordIds("copied"))
        .hasSize(10)
        .doesNotHaveDuplicates()
        .allMatch(AssignedIds::isReserved);
  }

  @ParameterizedTest
  @ValueSource(strings = {"import", "feed"})
  void refusesANewRecordIdThatIsTheIndexOfAnImportedRecord(String writer) {
    String name = "indexed_" + writer;
    writeRows("import", name, "symbol,event_time,size\n%1$s,7\n%1$s,8".formatted(ROW))
        .requireOutput();

    assertThatThrownBy(() -> writeRows(writer, name, formatRows(1)).requireOutput())
        .hasMessageContaining("use the id 900000100000001");
    writeRows(writer, name, formatRows(2)).requireOutput();
    writeRows("import", name, formatRows(1), "--overlap=keep").requireOutput();
    writeRows("feed", name, formatRows(1, AssignedIds.START)).requireOutput();

    assertThat(listRecordIds(name))
        .containsExactlyInAnyOrder(
            1L, 1L, 2L, AssignedIds.START, AssignedIds.START, AssignedIds.START + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"import", "feed"})
  void refusesARecordIdThatAnEarlierReleaseMayHaveAssigned(String writer) {
    String name = "legacy_" + writer;
    writeRows("import", name, formatRows(0, 1)).requireOutput();
    markLegacyRows(name, 2);
    String text =
        "symbol,event_time,known_time,record_id,size\n%s,2024-01-03T10:00Z,1,7".formatted(ROW);
    Path file = cluster.writeFile("legacy.csv", writer.equals("feed") ? formatRows(1) : text);
    Object[] command =
        writer.equals("feed")
            ? new Object[] {"feed", "send", name, file}
            : new Object[] {"import", name, file};

    assertThat(cluster.runCli(command).stderr()).contains("record id 1", "--repeats revisions");
    cluster
        .runCli(Stream.concat(Stream.of(command), Stream.of("--repeats=revisions")).toArray())
        .requireOutput();
    writeRows("feed", name, formatRows(2)).requireOutput();

    assertThat(listRecordIds(name)).containsExactlyInAnyOrder(0L, 1L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed", "feed_and_close", "revert"})
  void refusesAnOlderVersionOnceAnEarlierReleaseMayHaveForgottenItsStreams(String command) {
    String name = "forgotten_" + command;
    IntFunction<CliResult> importVersion =
        day -> {
          String row = "%s,2024-01-0%2$dT10:00:00.5Z,%2$d".formatted(ROW, day);
          Path file = cluster.writeFile("version.csv", "symbol,event_time,known_time,size\n" + row);
          return cluster.runCli("import", name, file, "--repeats=revisions", "--backfill");
        };
    importVersion.apply(9).requireOutput();
    markLegacyRows(name, 1);
    importVersion.apply(3).requireOutput();
    String snapshotId = cluster.runCli("snapshot", "seal", name).requireOutput();

    if (command.equals("revert")) {
      cluster.runCli("dataset", "revert", name, "--to", snapshotId).requireOutput();
    } else {
      // An earlier release's `dataset open` left the state that a feed does.
      writeRows("feed", name, formatRows(7).replace("\nA,", "\nB,")).requireOutput();
    }
    if (command.endsWith("close")) {
      cluster.runCli("dataset", "close", name).requireOutput();
    }

    assertThat(importVersion.apply(4).stderr()).contains("before 0.5.0", "new dataset");
  }

  /** Records the dataset as an upgrade from 0.4.0 does if it has no hold. */
  private static void markLegacyRows(String dataset, long rowCount) {
    record Entry(long rowCount, long historyFrontier, long maxDeferredTime) {}
    byte[] value = Codec.encode(new Entry(rowCount, Long.MAX_VALUE, Long.MIN_VALUE));
    new CatalogClient(cluster.getContext())
        .call(new CatalogCommand.PutEntry("legacy-rows", dataset, value, RegistryEntry.ABSENT, 1));
  }

  private static String formatRows(long... recordIds) {
    return LongStream.of(recordIds)
        .mapToObj(id -> "%s,%d,100\n".formatted(ROW, id))
        .collect(Collectors.joining("", "symbol,event_time,record_id,size\n", ""));
  }

  private static CliResult writeRows(String writer, String dataset, String text, String... flags) {
    List<Object> arguments =
        new ArrayList<>(
            writer.equals("feed")
                ? List.of("feed", "send")
                : List.of("import", "--known-delay=0s", "--backfill"));
    arguments.addAll(List.of(dataset, cluster.writeFile("rows.csv", text), "--repeats=records"));
    arguments.addAll(List.of(flags));
    return cluster.runCli(arguments.toArray());
  }

  private static List<Long> listRecordIds(String dataset) {
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    return Recordings.exportColumn(cluster, dataset, "record_id").stream()
        .map(Long::valueOf)
        .toList();
  }

  private static AppendRequest openProducer(String dataset, String producerId, String sessionId) {
    var request =
        OpenProducerRequest.of(dataset, producerId, sessionId).withRepeats(Repeats.REVISIONS);
    ProducerState state = cluster.getClient().getConnection().call(FeedApi.OPEN, request);
    return AppendRequest.of(dataset, producerId, state.fenceToken(), state.nextSequence());
  }

  private static AppendResult appendText(AppendRequest request, String text) {
    return cluster
        .getClient()
        .getConnection()
        .upload(FeedApi.APPEND, request, text.getBytes(StandardCharsets.UTF_8));
  }
}
