package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.importer.ImportAuthority;
import io.fenceline.ingest.importer.Importer;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored specifications by which imports without flags read their files. */
class SourceSpecIT {
  private static final String VENDOR_FLAGS =
      "--event-time Date --event-time-shift 1h --key Ticker --known-delay 0s --null-value=-999 --timezone Asia/Tokyo";
  private static final String PLAIN_FLAGS =
      "--event-time Date --key Ticker --known-delay 0s --timezone UTC";
  private static final AtomicInteger FILE_COUNT = new AtomicInteger();
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(1)
            .workers(0)
            .gateways(1)
            .withoutFaults()
            .start();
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
  void readsAProducersBatchesOnlyByTheNamedSpecification() {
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

    assertThatThrownBy(() -> appendText.apply(createRequest.apply(0), formatRow(3, "-999")))
        .hasMessageContaining("no column 'event_time'");
    var _ = appendText.apply(createRequest.apply(0).withSpec("default"), formatRow(3, "-999"));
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
  void feedsByASpecificationWithoutTheReadPermission() {
    requireStatus(importText("choice", formatRow(2, "1"), VENDOR_FLAGS + " --repeats records"));
    requireStatus(importText("choice", formatRow(3, "1"), VENDOR_FLAGS.replace("1h", "2h")));
    Path file = cluster.writeFile("choice.csv", formatRow(4, "4"));
    Path config = cluster.writeFile("erin.json", "");
    cluster.runCli("user", "add", "erin", "--role=producer", "--output", config).requireOutput();
    cluster.runCli("dataset", "grant", "choice", "erin").requireOutput();
    var arguments =
        new ArrayList<Object>(List.of("feed", "send", "choice", file, "--config", config));

    arguments.add("--spec=source-2");
    CliResult.runCommand(InputStream.nullInputStream(), arguments).requireOutput();

    assertThat(exportRows("choice")).endsWith("A 2024-01-03T17:00:00Z 4");
  }

  @Test
  void readsAFileWithItsOwnTimeFlagsByThoseAlone() {
    requireStatus(importText("own", formatRow(2, "1"), VENDOR_FLAGS));

    requireStatus(
        importText(
            "own",
            formatRow(3, "-999"),
            "--key Ticker --event-time Date --timezone UTC --known-delay 0s"));
    assertThat(importText("own", formatDefaultRow(4, "-999"), "").stderr())
        .contains("--key symbol");
    requireStatus(importText("own", formatDefaultRow(4, "-999"), "--key symbol"));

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

  @Test
  void readsDefaultColumnsWithoutFlagsIfNoStoredFlagWouldChangeTheirValues() {
    requireStatus(importText("plain", formatRow(2, "1"), PLAIN_FLAGS));

    requireStatus(importText("plain", formatDefaultRow(3, "3"), ""));
    requireStatus(importText("plain", formatRow(4, "4"), ""));
    requireStatus(importText("plain", formatDefaultRow(5, "5"), "--event-time-shift 1m"));

    assertThat(exportRows("plain")).hasSize(4).contains("A 2024-01-03T10:00:00Z 3");
    assertThat(importText("plain", formatDefaultRow(6, "6"), "").stderr())
        .contains("[source-2, source-3]");
  }

  @Test
  void storesANewTimeFlagOfASourceThatNeededNoFlags() {
    requireStatus(importText("unflagged", formatDefaultRow(2, "2"), ""));
    requireStatus(importText("unflagged", formatDefaultRow(3, "3"), "--key symbol"));
    assertThat(listFlags("unflagged")).containsExactly("");

    requireStatus(importText("unflagged", formatDefaultRow(4, "4"), "--event-time-shift 1m"));

    assertThat(importText("unflagged", formatDefaultRow(5, "5"), "").stderr())
        .contains("[default, source-2]");
  }

  @Test
  void storesBothSpecificationsOfConcurrentFirstImports() {
    for (int index = 0; index < 10; index++) {
      String dataset = "race" + index;
      List<String> flags = List.of(PLAIN_FLAGS, PLAIN_FLAGS.replace("UTC", "Asia/Tokyo"));

      flags.stream()
          .map(each ->
              CompletableFuture.supplyAsync(
                  () -> importText(dataset, formatRow(2 + flags.indexOf(each), "1"), each),
                  Thread::startVirtualThread))
          .toList()
          .forEach(result -> requireStatus(result.join()));

      assertThat(listFlags(dataset)).containsExactlyInAnyOrderElementsOf(flags);
    }
  }

  @Test
  void doesNotReviveARevertedSpecificationWithItsFile() {
    requireStatus(importText("revived", formatRow(2, "1"), PLAIN_FLAGS));
    String before = cluster.runCli("snapshot", "seal", "revived").requireOutput();
    requireStatus(importText("revived", formatRow(3, "0"), "--spec default --null-value 0"));
    String after = cluster.runCli("snapshot", "seal", "revived").requireOutput();
    cluster.runCli("dataset", "revert", "revived", "--to", before).requireOutput();

    requireStatus(importText("revived", formatRow(3, "0"), "--null-value 0"));

    assertThat(listFlags("revived")).containsExactly(PLAIN_FLAGS);
    cluster.runCli("dataset", "revert", "revived", "--to", after).requireOutput();
    assertThat(listFlags("revived")).singleElement().asString().contains("--null-value 0");
  }

  @Test
  void refusesAFileThatAnotherSpecificationHasRead() {
    requireStatus(importText("misread", formatRow(2, "1"), "--spec a " + VENDOR_FLAGS));
    requireStatus(importText("misread", formatRow(3, "1"), "--spec b " + PLAIN_FLAGS));
    requireStatus(
        importText("misread", formatRow(4, "1"), "--spec a " + VENDOR_FLAGS.replace("1h", "2h")));

    assertThat(importText("misread", formatRow(2, "1"), "--spec b").stderr())
        .contains("--timezone was Asia/Tokyo and is now UTC");
    for (String flags : List.of("--spec a", "")) {
      assertThat(requireStatus(importText("misread", formatRow(2, "1"), flags)))
          .contains("already imported");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "by_name, --known-time-from-filename _(.*).csv",
    "by_flag, --known-at 2024-01-02T11:00Z",
    "by_key, --key-from-filename --known-time seen"
  })
  void refusesAFileAgainWithAnotherSourceOfItsKeyOrKnownTimes(String dataset, String flags) {
    Path file =
        cluster.writeFile(
            dataset.replace("_", "") + "_2024-01-02.csv",
            "symbol,event_time,seen,x\nA,2024-01-02T10:00Z,2024-02-20T10:00Z,1\n");
    String commonFlags = " --timezone UTC --columns x --repeats revisions";
    requireStatus(importFiles(dataset, flags + commonFlags, file));

    assertThat(importFiles(dataset, "--known-time seen" + commonFlags, file).stderr())
        .contains("already imported with other flags");
  }

  @Test
  void readsEachFileOfAnImportAsItWouldBeReadAlone() {
    Path first = cluster.writeFile("mixed-1.csv", formatDefaultRow(2, "1"));
    requireStatus(importFiles("mixed", "--event-time-shift 1m", first));
    Path export = cluster.writeFile("mixed-export.csv", exportText("mixed"));
    Path second = cluster.writeFile("mixed-2.csv", formatDefaultRow(3, "1"));

    requireStatus(importFiles("mixed", "", first, export));

    assertThat(importFiles("mixed", "", second, export).stderr())
        .contains("Import them separately");
    assertThat(exportRows("mixed")).containsExactly("A 2024-01-02T10:01:00Z 1");
  }

  @Test
  void asksWhetherAFileIsAnExportIfTheSourceHasThatLayoutAndAShift() {
    String format =
        "symbol,event_time,known_time,record_id,deleted,x\nA,2024-01-0%dT10:00Z,2024-01-0%1$dT12:00Z,1,false,1";
    requireStatus(importText("alike", format.formatted(2), "--event-time-shift 1m"));
    assertThat(importText("alike", format.formatted(3), "").stderr())
        .contains("--spec NAME", "--key symbol");

    requireStatus(importText("alike", format.formatted(3), "--spec default"));
    requireStatus(importText("alike", exportText("alike"), "--key symbol"));

    assertThat(exportRows("alike"))
        .containsExactly("A 2024-01-02T10:01:00Z 1", "A 2024-01-03T10:01:00Z 1");
  }

  @ParameterizedTest
  @CsvSource({
    "marked, --null-value=-999, 00:00Z, ''",
    "delayed, --event-time-shift 1m, 01:00Z, -999"
  })
  void asksWhetherAFileWithNewRowsIsAnExportIfTheSourceCanHaveGainedItsColumns(
      String name, String flags, String minutes, String value) {
    String dataset = "gained_" + name;
    String header = "symbol,event_time,known_time,";
    String row = "\nA,2024-01-0%dT10:00Z,2024-01-0%1$dT12:00Z,";
    requireStatus(importText(dataset, header + "x" + row.formatted(2) + 1, flags));
    String delivery = header + "record_id,deleted,x" + row.formatted(3) + "1,false,-999";

    assertThat(importText(dataset, delivery, "").stderr()).contains("--spec NAME", "--key symbol");
    assertThat(requireStatus(importText(dataset, exportText(dataset), ""))).contains("No new rows");
    requireStatus(importText(dataset, delivery, "--spec default"));

    assertThat(exportRows(dataset)).endsWith("A 2024-01-03T10:" + minutes + " " + value);
  }

  @Test
  void readsACorrectionWithAColumnOfKnownTimesByTheOtherFlags() {
    String flags = "--event-time-shift 1m --null-value=-999 --known-delay 0s";
    requireStatus(importText("dated", "symbol,event_time,x\nA,2024-01-02T10:00Z,1", flags));

    assertThat(importText("dated", formatDefaultRow(2, "-999"), "--repeats revisions").stderr())
        .contains("--spec NAME", "--key symbol");
    requireStatus(
        importText("dated", formatDefaultRow(2, "-999"), "--repeats revisions --spec default"));

    assertThat(exportRows("dated"))
        .containsExactly("A 2024-01-02T10:01:00Z 1", "A 2024-01-02T10:01:00Z ");
  }

  @ParameterizedTest
  @CsvSource({
    "delay, --known-delay 0s, '', '', --known-at 2024-01-04T00:00Z",
    "vintage, --known-at 2024-01-03T00:00Z, '', '', --known-at 2024-01-04T00:00Z",
    "column, --key symbol, ',known_time', ',2024-01-03T00:00Z', --ties last"
  })
  void asksWhetherAFileThatHasGainedRecordIdsWasCutFromAnExport(
      String name, String knownTimeFlag, String knownName, String knownTime, String laterFlag) {
    String dataset = "cut_" + name;
    String format =
        "symbol,event_time" + knownName + ",%s\nA,2024-01-02T10:0%dZ" + knownTime + ",%s";
    requireStatus(
        importText(dataset, format.formatted("x", 0, 1), "--event-time-shift 1m " + knownTimeFlag));
    String correction = format.formatted("record_id,x", 1, "0,2");

    assertThat(importText(dataset, correction, laterFlag).stderr())
        .contains("--spec NAME", "--key symbol");
    requireStatus(importText(dataset, correction, laterFlag + " --key symbol"));

    assertThat(exportRows(dataset))
        .containsExactly("A 2024-01-02T10:01:00Z 1", "A 2024-01-02T10:01:00Z 2");
  }

  @Test
  void acceptsAnotherFormatThatNeedsNoGuessOfItsSeparators() {
    String flags = "--decimal-comma --thousands-separator . --known-delay 0s --repeats records";
    requireStatus(importText("grouped", "symbol;event_time;x\nA;2024-01-02T10:00Z;1", flags));
    String line = "{\"symbol\": \"%s\", \"event_time\": \"2024-01-02T10:00Z\", \"x\": %s}\n";

    requireStatus(importText("grouped", line.formatted("B", "1.125"), ""));
    requireStatus(
        importText(
            "grouped", line.formatted("C", "\"1.125\"") + line.formatted("D", "\"1,5\""), ""));

    assertThat(exportRows("grouped"))
        .map(row -> row.substring(row.lastIndexOf(' ') + 1))
        .containsExactly("1", "1.125", "1125", "1.5");
    assertThat(
            cluster
                .runCli(
                    "kafka",
                    "add",
                    "grouped",
                    "--bootstrap-servers=localhost:1",
                    "--topic=t",
                    "--spec=default")
                .stderr())
        .contains("Instead of --spec");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          volume  | --decimal-comma --thousands-separator . | x y | 187.125 1,500
          comma   | --decimal-comma                         | x y | 187 1,500
          both    | --decimal-comma --thousands-separator . | x y | 187 1,500
          mirror  | --thousands-separator ,                 | x y | 187,125 2.000
          string  | --decimal-comma --thousands-separator . | x code | 187.125 12,37
          untyped | --decimal-comma --thousands-separator . | x host | 187.125 10.100.100.100
          """)
  void refusesAnAmbiguousNumberThatNoNumericColumnResolves(
      String name, String flags, String columnNames, String cells) {
    String dataset = "unresolved_" + name;
    String first = "symbol|event_time|x|y|code\nA|2024-01-02T10:00Z|1|1|a";
    String types = " --type x=float64 --type y=float64";
    requireStatus(importText(dataset, first, flags + types + " --known-delay 0s"));
    String second = "symbol event_time %s\nB 2024-01-02T10:00Z %s".formatted(columnNames, cells);

    assertThat(importText(dataset, second.replace(' ', '\t'), "").stderr())
        .contains("is ambiguous");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          short   | 186,5   | --ties last
          zero    | 0,125   | --ties last
          long    | 1234,567| --ties last
          grouped | 1'200   | --thousands-separator '
          """)
  void acceptsThreeDecimalsBesideANumberThatOnlyTheStoredFormatHas(
      String name, String proof, String flag) {
    String dataset = "proven_" + name;
    String first = "symbol;event_time;x;y\nA;2024-01-02T10:00Z;1;1";
    requireStatus(importText(dataset, first, "--decimal-comma --known-delay 0s " + flag));

    requireStatus(
        importText(dataset, "symbol\tevent_time\tx\ty\nB\t2024-01-02T10:00Z\t1,085\t" + proof, ""));

    assertThat(exportText(dataset)).contains(",1.085,");
  }

  @ParameterizedTest
  @CsvSource({"declared, --type code=string", "inferred, --ties last"})
  void acceptsAGroupedNumberInAStringColumnOfAnotherFormat(String name, String flag) {
    String dataset = "codes_" + name;
    String flags = "--thousands-separator , --known-delay 0s --repeats records " + flag;
    requireStatus(importText(dataset, "symbol,event_time,code\nA,2024-01-02T10:00Z,a", flags));
    String line = "{\"symbol\":\"%s\",\"event_time\":\"2024-01-02T10:00Z\",\"code\":\"12,137\"}";
    Path fedFile = cluster.writeFile(dataset + ".jsonl", line.formatted("C"));

    requireStatus(importText(dataset, line.formatted("B"), ""));
    cluster.runCli("feed", "send", dataset, fedFile, "--spec=default").requireOutput();

    assertThat(exportText(dataset).lines().filter(row -> row.contains("12,137"))).hasSize(2);
    String widerLine = line.formatted("D").replace("code", "other");
    assertThat(importText(dataset, widerLine, "").stderr()).contains("--type COLUMN=string");
    String bothColumns = widerLine.replace("}", ",\"code\":\"a\"}");
    requireStatus(importText(dataset, bothColumns, "--type other=string --backfill"));
  }

  @Test
  void refusesAFedTimeIn1970UnlessItIsADate() {
    String format = "symbol,event_time,x\nA,%d,1";
    String flags = "--time-unit ms --known-delay 0s --repeats records";
    requireStatus(importText("rescaled", format.formatted(1_704_205_800_000L), flags));
    Path seconds = cluster.writeFile("seconds.csv", format.formatted(1_704_292_200));
    Path date = cluster.writeFile("date.csv", format.formatted(31 * 86_400_000L));

    assertThat(cluster.runCli("feed", "send", "rescaled", seconds, "--spec=default").stderr())
        .contains("the dataset's times are decades later");
    cluster.runCli("feed", "send", "rescaled", date, "--spec=default").requireOutput();
  }

  @Test
  void refusesAnAbsentColumnThatMayHaveANewName() {
    String format =
        "symbol,event_time,known_time,id,%s,x\nA,2024-01-02T10:00Z,2024-01-0%dT12:00Z,1,%s,1";
    requireStatus(
        importText("renamed", format.formatted("gone", 2, false), "--record-id id --deleted gone"));

    assertThat(importText("renamed", format.formatted("void", 3, true), "").stderr())
        .contains("no column 'gone'", "--deleted");
    requireStatus(importText("renamed", format.formatted("void", 3, true), "--deleted void"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          utf  | --encoding windows-1252 | symbol,event_time,x/A,@,1 | symbol,event_time,x/\u00e8,@,1 | --encoding UTF-8
          dot  | --decimal-comma --thousands-separator . | symbol;event_time;x/A;@;1 | symbol,event_time,x/A,@,"1,5" | --decimal-comma
          grp  | --thousands-separator , | symbol,event_time,x/A,@,1 | symbol;event_time;x/A;@;1,500 | --thousands-separator ,
          tab  | --decimal-comma --thousands-separator . | symbol;event_time;x/A;@;1 | symbol\tevent_time\tx/A\t@\t187.125 | --decimal-comma
          json | --decimal-comma --thousands-separator . | symbol;event_time;x/A;@;1 | {"symbol":"A","event_time":"@","x":"187.125"} | --decimal-comma
          list | --thousands-separator , | symbol,event_time,x/A,@,1 | symbol\tevent_time\tx/A\t@\t1,500 | --thousands-separator ,
          bare | --column-names symbol,event_time,x --header-rows 1 | a,b,c/A,@,1 | A,@,1 | --header-rows 0
          swap | --column-names symbol,event_time,x --header-rows 1 | a,b,c/A,@,1 | c,b,a/1,@,A | --column-names x,event_time,symbol --header-rows 1 --known-delay 0s
          """)
  void acceptsAFileThatContradictsAStoredFlagWithTheRemedy(
      String dataset, String flags, String first, String second, String remedy) {
    String text = second.replace("/", "\n").replace("@", "2024-01-03T10:00Z");
    requireStatus(
        importText(
            dataset,
            first.replace("/", "\n").replace("@", "2024-01-02T10:00Z"),
            flags + " --known-delay 0s --repeats records"));
    Path file = cluster.writeFile(dataset + ".csv", text);

    for (CliResult refusal :
        List.of(
            importFiles(dataset, "", file),
            cluster.runCli("feed", "send", dataset, file, "--spec=default"))) {
      assertThat(refusal.exitCode()).isEqualTo(2);
      assertThat(refusal.stderr()).contains(remedy.split(" ", 2)[0]);
    }
    assertThat(requireStatus(importFiles(dataset, remedy, file))).contains("Imported 1 rows");
  }

  @Test
  void acceptsAReplacedHeaderThatNamesEachFilesSeries() {
    String flags =
        "--key-from-filename --column-names event_time,x --header-rows 1 --known-delay 0s";
    String format = "DATE,%s\n2024-01-02T10:00Z,1\n";
    requireStatus(
        importFiles("fred", flags, cluster.writeFile("GDP.csv", format.formatted("GDP"))));

    requireStatus(
        importFiles("fred", "", cluster.writeFile("jobs.csv", format.formatted("UNRATE"))));

    assertThat(exportRows("fred")).hasSize(2);
  }

  @Test
  void feedsByTheRepeatsOfTheSpecification() {
    requireStatus(importText("ticks", formatDefaultRow(2, "1"), "--repeats revisions"));
    requireStatus(
        importText("ticks", formatRow(3, "1"), "--spec t --repeats records " + PLAIN_FLAGS));
    Path file = cluster.writeFile("ticks.csv", formatRow(4, "10") + "A,2024-01-04,20\n");

    cluster.runCli("feed", "send", "ticks", file, "--spec=t").requireOutput();

    String frontier = cluster.getClient().getDataset("ticks").frontier().toString();
    assertThat(cluster.runCli("dataset", "read", "ticks", "--as-of", frontier).requireOutput())
        .contains(",10", ",20");
  }

  @Test
  void feedsByASpecificationWithoutItsColumnOfKnownTimes() {
    String history = "symbol,event_time,seen,x\nA,2024-01-02 10:00,2024-01-02 10:01,1\n";
    requireStatus(
        importText("unseen", history, "--known-time seen --timezone Asia/Tokyo --repeats records"));
    Path file = cluster.writeFile("unseen.csv", "symbol,event_time,x\nA,2024-01-03 10:00,2\n");

    cluster.runCli("feed", "send", "unseen", file, "--spec=default").requireOutput();

    assertThat(exportRows("unseen")).endsWith("A 2024-01-03T01:00:00Z 2");
  }

  @Test
  void refusesAKeyThatAFeedTookFromTheDirectoryOfAnotherSeries(@TempDir Path directory)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (String symbol : List.of("ACME", "BOLT")) {
      Path file = Files.createDirectory(directory.resolve(symbol)).resolve("adj.csv");
      files.add(Files.writeString(file, "event_time,x\n2024-01-02T10:00Z," + files.size()));
    }
    Function<Path, CliResult> sendFile =
        file ->
            cluster.runCli(
                "feed", "send", "adj", file, "--key-from-filename", "--repeats=revisions");
    requireStatus(sendFile.apply(files.getFirst()));
    requireStatus(sendFile.apply(files.getFirst()));

    assertThat(sendFile.apply(files.getLast()).stderr()).contains("in the directory 'ACME'");
    assertThat(importFiles("adj", "--key-from-filename --known-delay 0s", files.getLast()).stderr())
        .contains("in the directory 'ACME'");
  }

  @Test
  void skipsAFileOfAnotherLayoutWithoutChangingTheNamedSpecification() {
    requireStatus(importText("kept", formatDefaultRow(2, "1"), ""));
    requireStatus(importText("kept", formatRow(3, "1"), "--spec b " + PLAIN_FLAGS));

    var _ = importText("kept", formatDefaultRow(2, "1"), "--spec b");

    assertThat(listFlags("kept")).containsExactly("", PLAIN_FLAGS);
  }

  @Test
  void storesSpecificationsButChangesNoTypeBeforeTheUpgrade() throws IOException {
    var authority = new ImportAuthority(new Author("admin", true, false), _ -> {}, () -> {});
    var request = ImportRequest.of("mixed_releases").withBundle(false);
    try (var context = IngestContext.open(cluster.getContext())) {
      var importer =
          new Importer(context, _ -> false, _ -> Optional.empty(), _ -> Optional.empty());
      var shifted = request.withOptions(ReadOptions.fromJson("{\"event_time_shift\": \"1m\"}"));
      var typed = request.withOptions(ReadOptions.fromJson("{\"types\": {\"x\": \"string\"}}"));

      importer.importFiles(shifted, authority, openText(formatDefaultRow(2, "0")));

      assertThatThrownBy(
              () -> importer.importFiles(typed, authority, openText(formatDefaultRow(3, "a"))))
          .hasMessageContaining("cluster upgrade");
      assertThat(context.catalog().streamImportedFiles("mixed_releases"))
          .extracting(file -> file.details().importId())
          .containsOnlyNulls();
    }
    requireStatus(importText("mixed_releases", formatDefaultRow(3, "a"), "--type x=string"));
    assertThat(exportRows("mixed_releases"))
        .containsExactly("A 2024-01-02T10:01:00Z 0", "A 2024-01-03T10:01:00Z a");
  }

  @Test
  void readsAnExportThatADataFrameSavedWithItsIndexAsItIs() {
    requireStatus(importText("indexed", formatDefaultRow(2, "1"), "--event-time-shift 1m"));
    String text = exportText("indexed").replace("symbol,", ",symbol,").replace("\n", "\n0,");

    assertThat(requireStatus(importText("indexed", text, ""))).contains("No new rows");
  }

  @Test
  void refusesANewSymbolColumnThatContradictsTheFilesName() {
    String flags = "--key-from-filename --event-time Date --timezone UTC --known-delay 0s";
    requireStatus(importFiles("own_key", flags, cluster.writeFile("AB.csv", "Date\n2024-01-02")));
    String text = "symbol,Date\nCD,2024-01-03";

    assertThat(importFiles("own_key", "", cluster.writeFile("fixes.csv", text)).stderr())
        .contains("other keys than 'fixes'");
    requireStatus(importFiles("own_key", "", cluster.writeFile("CD.csv", text)));
  }

  @Test
  void storesANewTimeFlagOfAFileThatContradictsAStoredFlag() {
    requireStatus(importText("moved", formatRow(2, "a"), PLAIN_FLAGS + " --encoding latin1"));

    requireStatus(
        importText("moved", formatRow(3, "\u00e9"), PLAIN_FLAGS.replace("UTC", "Asia/Tokyo")));

    assertThat(importText("moved", formatRow(4, "a"), "").stderr()).contains("[default, source-2]");
  }

  @Test
  void refusesToChangeASpecificationByAFileThatOmitsOneOfItsColumns() {
    String text = "Ticker,Date,x,y\nA,2024-01-02,1,2";
    requireStatus(importText("short", text, PLAIN_FLAGS + " --columns x,y"));

    assertThat(importText("short", formatRow(3, "1"), "--spec default --null-value 0").stderr())
        .contains("no column 'y'");
    requireStatus(importText("short", formatRow(3, "1"), "--spec default"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          twice  | 1 | Day,Bid,Size,Ask,Size            | Day,Ask,Size,Bid,Size            | false
          dates  | 1 | Day,a 20240102,b,c,d             | Day,a 20240103,b,c,d             | true
          dated  | 1 | Day,a 20240102,b,c,d             | Day,b,a 20240103,c,d             | false
          rnames | 1 | a,b,c,d                          | b,a,c,d                          | false
          titled | 2 | Prices,of,2 Jan 2024,,/t,a,b,c,d | Prices,of,3 Jan 2024,,/t,a,b,c,d | true
          units  | 2 | t,a,b,c,d/date,USD,USD,USD,USD   | t,b,a,c,d/date,USD,USD,USD,USD   | false
          """)
  void comparesOnlyTheNamesOfAReplacedHeader(
      String name, int rowCount, String first, String second, boolean isAccepted) {
    String dataset = "header_" + name;
    String flags = "--column-names event_time,symbol,b,c,d --known-delay 0s --header-rows ";
    String row = "\n2024-01-0%dT10:00Z,A,1,2,3\n";
    requireStatus(
        importText(dataset, first.replace('/', '\n') + row.formatted(2), flags + rowCount));

    assertThat(importText(dataset, second.replace('/', '\n') + row.formatted(3), "").stderr())
        .contains(isAccepted ? "Imported 1 rows" : "the stored --column-names replaced");
  }

  @Test
  void asksForWhichSourceAFileIsACorrection() {
    requireStatus(importText("whose", formatRow(2, "1"), PLAIN_FLAGS));
    String vintage = "--key Ticker --event-time Date --timezone Asia/Tokyo --known-at 2024-01-04";
    requireStatus(importText("whose", formatRow(3, "1"), vintage));

    assertThat(importText("whose", formatRow(2, "2"), "--known-at 2024-01-05").stderr())
        .contains("[default, source-2]");
  }

  @Test
  void revertDropsTheLayoutThatASpecificationOfAnEarlierReleaseHasRecorded() {
    requireStatus(importText("learned", formatRow(2, "1"), PLAIN_FLAGS));
    deleteSpecs("learned");
    String snapshotId = cluster.runCli("snapshot", "seal", "learned").requireOutput();
    requireStatus(importText("learned", formatRow(3, "1"), ""));
    assertThat(cluster.getClient().listSpecs("learned").getFirst().layout()).isNotNull();

    cluster.runCli("dataset", "revert", "learned", "--to", snapshotId).requireOutput();

    assertThat(cluster.getClient().listSpecs("learned").getFirst().layout()).isNull();
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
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

  private static String formatDefaultRow(int day, String value) {
    return "symbol,event_time,known_time,x\nA,2024-01-0%dT10:00Z,2024-01-0%1$dT12:00Z,%2$s\n"
        .formatted(day, value);
  }

  private static String requireStatus(CliResult result) {
    result.requireOutput();
    return result.stderr();
  }

  private static CliResult importText(String dataset, String text, String flags) {
    return importFiles(
        dataset, flags, cluster.writeFile(FILE_COUNT.incrementAndGet() + ".csv", text));
  }

  private static CliResult importFiles(String dataset, String flags, Path... files) {
    List<Object> arguments = new ArrayList<>(List.of("import", dataset));
    arguments.addAll(List.of(files));
    arguments.addAll(flags.isEmpty() ? List.of() : List.of(flags.split(" ", -1)));
    return cluster.runCli(arguments.toArray());
  }
}
