package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored specifications by which imports without flags read their files. */
class SourceSpecIT {
  private static final String VENDOR_FLAGS =
      "--event-time Date --event-time-shift 1h --key Ticker --known-delay 0s --null-value=-999 --timezone Asia/Tokyo";
  private static final AtomicInteger FILE_COUNT = new AtomicInteger();
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(0).gateways(1).start();
  }

  @Test
  void readsLaterFilesAndFeedsByTheFirstImportsFlags() {
    assertThat(requireStatus(importText("first", formatRow(2, "1"), VENDOR_FLAGS)))
        .contains("Stored the specification 'default': " + VENDOR_FLAGS);
    assertThat(requireStatus(importText("first", formatRow(3, "-999"), "")))
        .contains("Read by the specification 'default'");
    assertThat(importText("first", formatRow(4, "?"), "").stderr())
        .contains("--null-value", VENDOR_FLAGS);
    requireStatus(importText("first", formatRow(4, "?") + "B,2024-01-04,-999", "--null-value ?"));
    cluster
        .runCli(
            "feed",
            "send",
            "first",
            cluster.writeFile("feed.csv", formatRow(5, "5")),
            "--spec=default",
            "--repeats=revisions")
        .requireOutput();

    assertThat(cluster.runCli("dataset", "specs", "first").requireOutput())
        .isEqualTo("default: " + VENDOR_FLAGS);
    assertThat(
            cluster
                .runCli("dataset", "specs", "first", "--json")
                .requireJson()
                .at("/0/options/timezone")
                .asString())
        .isEqualTo("Asia/Tokyo");
    assertThat(exportRows("first"))
        .containsExactly(
            "A 2024-01-01T16:00:00Z 1",
            "A 2024-01-02T16:00:00Z ",
            "A 2024-01-03T16:00:00Z ",
            "B 2024-01-03T16:00:00Z ",
            "A 2024-01-04T16:00:00Z 5");
  }

  @Test
  void readsAProducersBatchesByTheNamedOrOnlyMatchingSpecification() {
    requireStatus(importText("fed", formatRow(2, "1"), VENDOR_FLAGS + " --repeats records"));
    String otherFlags = "--key id --event-time day --timezone UTC --known-delay 0s";
    requireStatus(importText("fed", "id,day,x\nB,2024-01-02,2", "--spec b " + otherFlags));
    var connection = cluster.getClient().getConnection();
    long token =
        connection.call(FeedApi.OPEN, FeedApi.OpenProducerRequest.of("fed", "p", "s")).fenceToken();
    BiFunction<AppendRequest, String, FeedApi.AppendResult> appendText =
        (request, text) -> connection.upload(FeedApi.APPEND, request, text.getBytes(UTF_8));
    IntFunction<AppendRequest> createRequest =
        sequence -> AppendRequest.of("fed", "p", token, sequence);

    var _ = appendText.apply(createRequest.apply(0), formatRow(3, "-999"));
    var named = appendText.apply(createRequest.apply(1).withSpec("b"), "id,day,x\nB,2024-01-03,3");
    var _ =
        appendText.apply(createRequest.apply(2), "symbol,event_time,x\nC,2024-01-04T10:00Z,-999");

    assertThat(appendText.apply(createRequest.apply(1).withSpec("b"), "id,day,x\nB,2024-01-03,3"))
        .isEqualTo(named);
    assertThatThrownBy(() -> appendText.apply(createRequest.apply(3).withSpec("c"), "a\nb"))
        .hasMessageContaining("no specification 'c', only [default, b]");
    assertThat(exportRows("fed"))
        .endsWith(
            "A 2024-01-02T16:00:00Z ", "B 2024-01-03T00:00:00Z 3", "C 2024-01-04T10:00:00Z -999");
  }

  @Test
  void asksAFeedToChooseAmongMatchingSpecificationsWithoutTheReadPermission() {
    requireStatus(importText("choice", formatRow(2, "1"), VENDOR_FLAGS + " --repeats records"));
    requireStatus(importText("choice", formatRow(3, "1"), VENDOR_FLAGS.replace("1h", "2h")));
    Path file = cluster.writeFile("choice.csv", formatRow(4, "4"));
    Path config = cluster.writeFile("erin.json", "");
    cluster.runCli("user", "add", "erin", "--role=producer", "--output", config).requireOutput();
    cluster.runCli("dataset", "grant", "choice", "erin").requireOutput();
    var arguments =
        new ArrayList<Object>(List.of("feed", "send", "choice", file, "--config", config));

    assertThat(CliResult.runCommand(InputStream.nullInputStream(), arguments).stderr())
        .contains("[default, source-2]", "--spec NAME");
    arguments.add("--spec=source-2");
    CliResult.runCommand(InputStream.nullInputStream(), arguments).requireOutput();

    assertThat(exportRows("choice")).endsWith("A 2024-01-03T17:00:00Z 4");
  }

  @Test
  void readsAFileWithItsOwnTimeFlagsOrDefaultColumnsAsBefore() {
    requireStatus(importText("own", formatRow(2, "1"), VENDOR_FLAGS));

    requireStatus(
        importText(
            "own",
            formatRow(3, "-999"),
            "--key Ticker --event-time Date --timezone UTC --known-delay 0s"));
    requireStatus(
        importText(
            "own",
            "symbol,event_time,known_time,x\nA,2024-01-04T10:00Z,2024-01-04T10:00Z,-999",
            ""));

    assertThat(exportRows("own"))
        .endsWith("A 2024-01-03T00:00:00Z -999", "A 2024-01-04T10:00:00Z -999");
    assertThat(listFlags("own")).hasSize(2).startsWith(VENDOR_FLAGS);
    assertThat(importText("own", formatRow(5, "1"), "").stderr())
        .contains("[default, source-2]", "--spec NAME");
  }

  @Test
  void importsAnExportWithoutTheSpecification() {
    String header = "symbol,event_time,known_time,x\n";
    requireStatus(
        importText(
            "shifted",
            header + "A,2024-01-02T10:00Z,2024-01-02T12:00Z,1",
            "--event-time-shift 1h"));
    requireStatus(importText("shifted", header + "A,2024-01-03T10:00Z,2024-01-03T12:00Z,1", ""));

    requireStatus(importText("shifted", exportText("shifted") + "\n", ""));

    assertThat(exportRows("shifted"))
        .containsExactly("A 2024-01-02T11:00:00Z 1", "A 2024-01-03T11:00:00Z 1");
  }

  @Test
  void selectsASecondSourceByItsColumnsOrItsName() {
    requireStatus(importText("two", formatRow(2, "1"), VENDOR_FLAGS));
    requireStatus(
        importText(
            "two",
            "id,day,x\nB,2024-01-02,2",
            "--spec b --key id --event-time day --timezone UTC --known-delay 0s"));
    assertThat(requireStatus(importText("two", "id,day,x\nB,2024-01-03,2", "")))
        .contains("specification 'b'");
    assertThat(importText("two", "other,x\nB,2", "").stderr())
        .contains("none of the specifications [default, b]");
    assertThat(importText("two", formatRow(3, "1"), "--spec c/d").stderr())
        .contains("Invalid --spec");
    assertThat(importText("two", formatRow(3, "1"), "--spec c").stderr())
        .contains("no specification 'c'");
    requireStatus(
        importText(
            "two", formatRow(3, "1"), "--spec c " + VENDOR_FLAGS.replace("Asia/Tokyo", "UTC")));

    assertThat(importText("two", formatRow(4, "1"), "").stderr())
        .contains("[default, c]", "--spec NAME");
    requireStatus(importText("two", formatRow(4, "1"), "--spec c"));
    assertThat(exportRows("two")).endsWith("A 2024-01-04T01:00:00Z 1");
  }

  @Test
  void revertsSpecificationsWithTheirFiles() {
    requireStatus(importText("reverted", formatRow(2, "1"), VENDOR_FLAGS));
    String snapshotId = cluster.runCli("snapshot", "seal", "reverted").requireOutput();
    requireStatus(importText("reverted", formatRow(3, "?"), "--spec default --null-value ?"));
    assertThat(listFlags("reverted")).singleElement().asString().contains("=-999 --null-value '?'");
    assertThat(requireStatus(importText("reverted", formatRow(2, "1"), "")))
        .contains("already imported");
    assertThat(importText("reverted", formatRow(2, "1"), "--null-value 1").stderr())
        .contains("other flags");

    cluster.runCli("dataset", "revert", "reverted", "--to", snapshotId).requireOutput();
    assertThat(listFlags("reverted")).containsExactly(VENDOR_FLAGS);

    cluster.runCli("dataset", "revert", "reverted", "--to", "empty").requireOutput();
    assertThat(listFlags("reverted")).isEmpty();
    String corrected = VENDOR_FLAGS.replace("1h", "2h");
    requireStatus(importText("reverted", formatRow(2, "1"), corrected));
    assertThat(listFlags("reverted")).containsExactly(corrected);
  }

  @Test
  void asksEachVintageForItsOwnKnownTime() {
    String flags = "--key Ticker --event-time Date --timezone UTC --repeats revisions --known-at ";
    requireStatus(importText("vintages", formatRow(2, "1"), flags + "2024-02-01T10:00Z"));

    assertThat(importText("vintages", formatRow(2, "2"), "").stderr()).contains("never invented");
    requireStatus(importText("vintages", formatRow(2, "2"), "--known-at 2024-03-01T10:00Z"));
    assertThat(exportText("vintages")).contains("2024-03-01T10:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "delayed, '', '', --known-delay 0s, ''",
    "named, '', '', --known-delay 0s, ' --spec default'",
    "recorded, ',seen', ',2024-01-02T10:05Z', --known-time seen, ''"
  })
  void readsACorrectionWithItsOwnKnownTimeByTheOtherFlags(
      String dataset, String column, String cell, String knownFlags, String specFlags) {
    String format = "symbol,event_time,x%s\nA,2024-01-02T10:00Z,%s%s\n";
    String flags = "--event-time-shift 1m --null-value=-999 " + knownFlags;
    requireStatus(importText(dataset, format.formatted(column, "1", cell), flags));
    List<String> storedFlags = listFlags(dataset);

    String correction = "--known-at 2024-01-03T10:00Z --repeats revisions" + specFlags;
    requireStatus(importText(dataset, format.formatted("", "-999", ""), correction));

    assertThat(exportRows(dataset))
        .containsExactly("A 2024-01-02T10:01:00Z 1", "A 2024-01-02T10:01:00Z ");
    assertThat(listFlags(dataset)).isEqualTo(storedFlags);
  }

  @Test
  void derivesTheDefaultOfAnEarlierReleaseFromItsFiles() {
    requireStatus(importText("earlier", formatRow(2, "1"), VENDOR_FLAGS));
    deleteSpecs("earlier");
    requireStatus(importText("earlier", formatRow(3, "1"), ""));
    requireStatus(importText("earlier", formatRow(4, "1"), VENDOR_FLAGS.replace("1h", "2h")));
    assertThat(listFlags("earlier")).startsWith(VENDOR_FLAGS);

    deleteSpecs("earlier");

    requireStatus(importText("earlier", formatRow(5, "1"), VENDOR_FLAGS));
    assertThat(listFlags("earlier")).isEmpty();
  }

  private static void deleteSpecs(String dataset) {
    new CatalogClient(cluster.getContext())
        .call(new CatalogCommand.DeleteEntry("source-specs", dataset));
  }

  private static List<String> listFlags(String dataset) {
    return cluster.getClient().listSpecs(dataset).stream().map(SourceSpec::flags).toList();
  }

  /** Returns each row's key, event time and value. */
  private static List<String> exportRows(String dataset) {
    return exportText(dataset)
        .lines()
        .skip(1)
        .map(line -> line.replace("\"", "").split(",", -1))
        .map(cells -> String.join(" ", cells[0], cells[1], cells[cells.length - 1]))
        .toList();
  }

  private static String exportText(String dataset) {
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    return cluster.runCli("dataset", "export", dataset).requireOutput();
  }

  private static String formatRow(int day, String value) {
    return "Ticker,Date,x\nA,2024-01-0%d,%s\n".formatted(day, value);
  }

  private static String requireStatus(CliResult result) {
    result.requireOutput();
    return result.stderr();
  }

  private static CliResult importText(String dataset, String text, String flags) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "import", dataset, cluster.writeFile(FILE_COUNT.incrementAndGet() + ".csv", text)));
    arguments.addAll(flags.isEmpty() ? List.of() : List.of(flags.split(" ", -1)));
    return cluster.runCli(arguments.toArray());
  }
}
