package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A run's default delay, range and snapshot give the right rows, a note or a refusal. */
@Timeout(120)
class RunDefaultsIT {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).workers(1).start();
  }

  /** Imports rows of key A, each given as "event time, known time, price". */
  private static void importRows(String dataset, List<String> rows, Object... options) {
    String text = "event_time,known_time,price,symbol\n" + String.join(",A\n", rows) + ",A\n";
    runCli(List.of("import", dataset, cluster.writeFile("rows.csv", text)), options)
        .requireOutput();
  }

  /** Returns a row for each day of January 2024 in a range, whose price is the day. */
  private static List<String> createDailyRows(int firstDay, int lastDay, int knownHour) {
    var rows = new ArrayList<String>();
    for (int day = firstDay; day <= lastDay; day++) {
      rows.add("2024-01-%1$02dT16:00Z,2024-01-%1$02dT%2$02d:00Z,%1$d".formatted(day, knownHour));
    }
    return rows;
  }

  private static String sealSnapshot(Object... arguments) {
    return runCli(List.of("snapshot", "seal"), arguments).requireOutput();
  }

  private static CliResult runFlow(String text, Object... options) {
    return runCli(List.of("run", cluster.writeFile("test.flow", text)), options);
  }

  private static CliResult runCli(List<Object> command, Object... options) {
    var arguments = new ArrayList<>(command);
    arguments.addAll(List.of(options));
    return cluster.runCli(arguments.toArray());
  }

  private static List<Double> readLastColumn(CliResult run) {
    return cluster
        .runCli("results", "get", run.requireOutput())
        .requireOutput()
        .lines()
        .skip(1)
        .map(line -> Double.valueOf(line.substring(line.lastIndexOf(',') + 1)))
        .toList();
  }

  private static void assertRefused(CliResult run, String... expectedTexts) {
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.stdout()).isEmpty();
    assertThat(run.stderr()).contains(expectedTexts);
  }

  @Test
  void columnInAnotherLetterCaseIsTheSameFlow() {
    importRows("letter_case", createDailyRows(2, 4, 16));
    sealSnapshot("letter_case");
    String text = "input letter_case as t\nbar 1d\noutput x = last(t.%s)";

    assertThat(readLastColumn(runFlow(text.formatted("PRICE")))).containsExactly(2.0, 3.0);
    assertThat(runFlow(text.formatted("Price"), "--json").requireJson().get("flow_id"))
        .isEqualTo(runFlow(text.formatted("price"), "--json").requireJson().get("flow_id"));
  }

  @Test
  void refusesDefaultDelayIfMostRecordsJustMissTheirBar() {
    importRows("daily", createDailyRows(2, 5, 22));
    sealSnapshot("daily");
    String header = "input daily\ncalendar XNYS\nbar 1d\n";
    String last = header + "output x = last(daily.price)\n";
    String latest = header + "output x = latest(daily.price, 7d)\n";

    assertRefused(runFlow(last), "'daily'", "'delay 1h'", "'delay 0s'");
    assertRefused(runFlow(latest), "'delay 1h'");
    assertRefused(runFlow(header + "output x = lag(first_release(last(daily.price)), 1)"), "1h");
    CliResult delayed = runFlow(last + "delay 1h");
    assertThat(readLastColumn(delayed)).containsExactly(2.0, 3.0, 4.0, 5.0);
    assertThat(delayed.stderr()).doesNotContain("Note");
    assertThat(readLastColumn(runFlow(latest + "delay 0s"))).containsExactly(2.0, 3.0, 4.0);
    assertThat(readLastColumn(runFlow(header + "output x = lag(last(daily.price), 1)")))
        .containsExactly(2.0, 3.0, 4.0);
  }

  @Test
  void notesBarsWhoseRecordsAllCameTooLate() {
    importRows(
        "early",
        List.of(
            "2024-11-27T05:00Z,2024-11-27T22:00Z,11",
            "2024-11-29T05:00Z,2024-11-29T22:00Z,12",
            "2024-12-02T05:00Z,2024-12-02T22:00Z,13"));
    sealSnapshot("early", "--frontier", "2024-12-03T02:00Z");
    String text = "input early\ncalendar XNYS\nbar 1d\noutput x = last(early.price)\ndelay ";

    CliResult run = runFlow(text + "2h");
    assertThat(readLastColumn(run)).containsExactly(11.0, 13.0);
    assertThat(run.stderr()).contains("bar that ends at 2024-11-29T18:00:00Z; 'delay 4h'");
    CliResult covered = runFlow(text + "4h");
    assertThat(readLastColumn(covered)).containsExactly(11.0, 12.0, 13.0);
    assertThat(covered.stderr()).doesNotContain("Note");
  }

  @Test
  void refusesRangeThatOneInputCutsShortUntilItIsSparse() {
    importRows("prices", createDailyRows(1, 6, 16));
    List<String> splits = List.of("2024-01-03T09:00Z,2024-01-03T09:00Z,2");
    importRows("splits", splits);
    sealSnapshot("prices", "splits");
    String text =
        """
        input prices
        input splits
        bar 1d
        output x = last(prices.price) / adjustment_factor(splits.price)
        """;

    assertRefused(runFlow(text), "Input 'splits'", "--sparse", "--frontier", "--to");
    assertThat(readLastColumn(runFlow(text, "--to", "2024-01-03"))).containsExactly(1.0, 2.0);

    importRows("splits", splits, "--sparse");
    sealSnapshot("prices", "splits");
    assertThat(readLastColumn(runFlow(text))).containsExactly(1.0, 2.0, 3.0, 4.0, 5.0);
  }

  @Test
  void sealsASparseDatasetNoFurtherThanAnyOtherDataset() {
    importRows("closes", createDailyRows(2, 3, 16));
    importRows("news", createDailyRows(2, 4, 18));
    importRows("actions", List.of("2020-01-01T00:00Z,2020-01-01T00:00Z,3"), "--sparse");

    sealSnapshot("closes", "news", "actions");

    assertThat(cluster.getClient().getDataset("actions").frontier())
        .isEqualTo(cluster.getClient().getDataset("closes").frontier());
    importRows("actions", List.of("2024-01-04T14:30Z,2024-01-04T14:30Z,2"));
  }

  @Test
  void notesTheWindowThatALaggingDatasetCostsASparseInput() {
    importRows("timely", createDailyRows(2, 5, 16));
    importRows("lagging", createDailyRows(2, 4, 16));
    importRows("ratios", List.of("2020-01-01T00:00Z,2020-01-01T00:00Z,3"), "--sparse");
    String text =
        "input timely\ninput ratios\nbar 1d\noutput x = last(timely.price) / adjustment_factor(ratios.price)";

    sealSnapshot("timely", "lagging", "ratios");
    assertThat(runFlow(text).stderr()).contains("The sparse input 'ratios'");

    sealSnapshot("timely", "ratios");
    assertThat(runFlow(text).stderr()).doesNotContain("The sparse input");
  }

  @Test
  void refusesRunOfNoWindows() {
    importRows("one_row", createDailyRows(2, 2, 16));
    sealSnapshot("one_row");
    String text = "input one_row\nbar 1d\noutput x = last(one_row.price)";

    assertRefused(runFlow(text), "no windows", "'one_row'", "--frontier");
    assertRefused(runFlow(text, "--from", "2024-01-01", "--to", "2024-01-01"), "no windows");
  }

  @Test
  void strayRecordDoesNotStartMillionsOfEmptyWindows() {
    importRows("stray", createDailyRows(2, 4, 16));
    importRows("stray", List.of("1960-01-01T00:00Z,2024-01-04T16:00Z,9"));
    sealSnapshot("stray", "--frontier", "2024-01-05");
    String text = "input stray\noutput x = last(stray.price)\n";

    assertRefused(runFlow(text + "bar 1s"), "1960-01-01", "--from 2024-01-02T15:59:59Z");
    assertThat(readLastColumn(runFlow(text + "bar 1h", "--from", "2024-01-02")))
        .containsExactly(2.0, 3.0, 4.0);
    assertThat(runFlow(text + "calendar XNYS\nbar 1d").stderr())
        .contains("before the first bar of calendar XNYS", "--from 2023-12-29T21:00:00Z");
  }

  @Test
  void strayRecordDoesNotStartMillionsOfWindowsOfAReader() {
    importRows("mistyped", createDailyRows(2, 4, 16));
    importRows("mistyped", List.of("2014-01-01T00:00Z,2024-01-04T16:00Z,9"));
    sealSnapshot("mistyped", "--frontier", "2024-01-05");
    runFlow(
            "flow closes\ninput mistyped\nbar 1m\noutput x = last(mistyped.price)",
            "--from",
            "2024-01-02")
        .requireOutput();

    assertRefused(
        runFlow("input \"closes@1\" as closes\nbar 1m\noutput x = last(closes.x)", "--detach"),
        "2014-01-01",
        "--from 2024-01-02T15:59:00Z");
  }

  @Test
  void flowsOverOneDatasetDoNotCutEachOtherShort() {
    importRows("common", createDailyRows(1, 20, 16));
    sealSnapshot("common");
    runFlow("flow by_day\ninput common\nbar 1d\noutput x = last(common.price)").requireOutput();

    CliResult run =
        runFlow(
            """
            input common
            input "by_day@1" as by_day
            bar 1h
            delay 3d
            output x = last(common.price) + ts_sum(sum(by_day.x), 24, min_count = 1)
            """);

    assertThat(run.exitCode()).as(run.stderr()).isZero();
  }

  @Test
  void refusesRangeThatCutsADenseLookupShort() {
    importRows("quotes", createDailyRows(1, 9, 16));
    importRows("dividends", createDailyRows(2, 3, 16));
    sealSnapshot("quotes", "dividends");

    assertRefused(
        runFlow(
            "input quotes\ninput dividends\nbar 1d\noutput x = sum(dividends.price) / latest(quotes.price, 5d)"),
        "Input 'dividends'",
        "--sparse");
  }

  @Test
  void refusesDefaultDelayIfDeliveriesAlsoReviseEarlierDays() {
    for (int day = 1; day <= 6; day++) {
      var rows = new ArrayList<String>();
      for (int eventDay = Math.max(1, day - 2); eventDay <= day; eventDay++) {
        rows.add("2024-01-0%dT00:00Z,2024-01-0%2$dT01:00Z,%2$d".formatted(eventDay, day));
      }
      importRows("revised", rows, "--repeats", "revisions");
    }
    sealSnapshot("revised");

    assertRefused(runFlow("input revised\nbar 1d\noutput x = last(revised.price)"), "'delay 1h'");
  }

  @Test
  void refusesDefaultDelayOverSmallFeed() {
    importRows("small", createDailyRows(2, 5, 22));
    cluster.runCli("dataset", "open", "small").requireOutput();

    assertRefused(
        startStream("input small\ncalendar XNYS\nbar 1d\noutput x = last(small.price)"),
        "'delay 1h'");
  }

  @Test
  void streamNotesThatAnAliasIsHindsight() {
    importRows("marks", createDailyRows(2, 5, 16));
    sealSnapshot("marks");
    runFlow("flow signal\ninput marks\nbar 1d\noutput x = last(marks.price)").requireOutput();
    cluster.runCli("flow", "alias", "signal@1", "production").requireOutput();
    cluster.runCli("dataset", "open", "marks").requireOutput();

    String runId =
        startStream(
                "input \"signal@production\" as signal\nbar 1d\noutput x = last(signal.x)",
                "--from",
                "2024-01-02")
            .requireOutput();

    assertThat(cluster.getClient().getRun(runId).notes())
        .anyMatch(note -> note.contains("is hindsight"));
    cluster.getClient().cancelRun(runId);
  }

  private static CliResult startStream(String text, Object... options) {
    return runCli(List.of("live", "start", cluster.writeFile("test.flow", text)), options);
  }

  @Test
  void inputThatOnlyLatestReadsDoesNotSetTheStart() {
    importRows("recent", createDailyRows(2, 4, 16));
    importRows("sectors", List.of("1999-01-01T00:00Z,1999-01-01T00:00Z,10"), "--sparse");
    sealSnapshot("recent", "sectors");

    CliResult run =
        runFlow(
            "input recent\ninput sectors\nbar 1d\noutput x = last(recent.price) * latest(sectors.price, 10000d)");
    assertThat(readLastColumn(run)).containsExactly(20.0, 30.0);
    assertThat(cluster.getClient().getRun(run.requireOutput()).windowCount()).isEqualTo(2);
  }

  @Test
  void readsEachInputsNewestSeal() {
    importRows("left", createDailyRows(1, 2, 16));
    importRows("right", createDailyRows(1, 2, 16));
    sealSnapshot("left", "right");
    for (String name : List.of("left", "right")) {
      importRows(name, createDailyRows(3, 4, 16));
      sealSnapshot(name);
    }
    String text =
        "input left\ninput right\nbar 1d\noutput x = last(left.price) + last(right.price)";

    CliResult run = runFlow(text);
    assertThat(readLastColumn(run)).containsExactly(2.0, 4.0, 6.0);
    Run status = cluster.getClient().getRun(run.requireOutput());
    assertThat(status.notes()).isEmpty();
    assertThat(readLastColumn(runFlow(text, "--snapshot", status.snapshotId(), "--recompute")))
        .containsExactly(2.0, 4.0, 6.0);
  }

  @Test
  void notesExpressionsThatAreAlwaysNull() {
    importRows("stocks", createDailyRows(2, 4, 16));
    Path rates =
        cluster.writeFile(
            "rates.csv",
            "event_time,rate,symbol\n2024-01-02T16:00Z,1,EUR\n2024-01-04T16:00Z,1,EUR\n");
    cluster.runCli("import", "rates", rates, "--known-delay", "0s").requireOutput();
    sealSnapshot("stocks", "rates");
    String header =
        "input stocks\ninput rates\nbar 1d\nlet x = last(stocks.price)\nlet r = last(rates.rate)\noutput y = ";
    Function<String, List<String>> listNotes =
        expression ->
            cluster.getClient().submitRun(RunRequest.builder(header + expression).build()).notes();

    assertThat(
            listNotes.apply(
                "x * at_key(r, \"EUR\") + at_key(r, key()) + coalesce(x, r) * cs_mean(r)"))
        .isEmpty();
    assertThat(listNotes.apply("x * at_key(r, \"A\")"))
        .singleElement()
        .asString()
        .contains("\"A\") is always null", "'rates'");
    assertThat(listNotes.apply("x * if(r > 0, r, null)"))
        .singleElement()
        .asString()
        .contains("'stocks' and 'rates' have no key in common");
    assertThat(listNotes.apply("cs_residual(x, [cs_mean(x)])"))
        .singleElement()
        .asString()
        .contains("always singular");
  }

  @Test
  void notesAKeyThatTheSnapshotOfALiveDatasetLacks() {
    importRows("opened", createDailyRows(2, 4, 16));
    cluster.runCli("dataset", "open", "opened").requireOutput();
    sealSnapshot("opened");

    CliResult run =
        runFlow(
            "input opened\nbar 1d\nlet x = last(opened.price)\noutput y = x / at_key(x, \"SPY\")",
            "--to",
            "2024-01-04");

    assertThat(cluster.getClient().getRun(run.requireOutput()).notes())
        .anyMatch(note -> note.contains("\"SPY\") is always null"));
  }

  @Test
  void notesUnsealedRowsAndAnUnsealedBackfill() {
    importRows("stale", createDailyRows(2, 4, 16));
    String snapshotId = sealSnapshot("stale");
    String text = "input stale\nbar 1d\noutput x = last(stale.price)";

    importRows("stale", createDailyRows(5, 5, 16));
    assertThat(cluster.getClient().submitRun(RunRequest.builder(text).build()).notes())
        .singleElement()
        .asString()
        .contains("unsealed rows, known up to 2024-01-05T16:00:00Z");

    importRows("stale", createDailyRows(1, 1, 16), "--backfill");
    assertThat(runFlow(text).stderr()).contains("Note: Dataset 'stale' has a backfill");
    assertThat(runFlow(text, "--snapshot", snapshotId).stderr()).doesNotContain("Note");

    sealSnapshot("stale");
    CliResult run = runFlow(text);
    assertThat(readLastColumn(run)).containsExactly(1.0, 2.0, 3.0, 4.0);
    assertThat(run.stderr()).doesNotContain("Note");
  }

  @Test
  void notesALateBarAmongManyEventTimes() {
    var rows = new ArrayList<String>();
    for (int index = 0; index < 70_000; index++) {
      Instant time = Instant.parse("2024-01-01T00:00:00Z").plusSeconds(30L * index);
      // Both records of the bar that ends at 00:50 are late, and one of the bar that ends at 01:40.
      int latenessSeconds = index == 99 || index == 100 || index == 200 ? 70 : 5;
      rows.add(time + "," + time.plusSeconds(latenessSeconds) + ",1");
    }
    importRows("many_times", rows);
    sealSnapshot("many_times");
    String text = "input many_times\nbar 1m\ndelay 5s\noutput x = last(many_times.price)";

    assertThat(cluster.getClient().submitRun(RunRequest.builder(text).build()).notes())
        .containsExactly(
            "All records of 'many_times' were known too late for the bar that ends at 2024-01-01T00:50:00Z; 'delay 40s' covers them");
  }

  @Test
  void judgesTheDelayByTheRecordsOfTheRunsRange() {
    // All 20 keys are on time until day 400. The last 12 days are late for one, 8 and 19 keys.
    for (int lateKeyCount : List.of(1, 8, 19)) {
      var rows = new StringBuilder("symbol,event_time,known_time,price\n");
      for (int day = 1; day <= 412; day++) {
        Instant time = Instant.EPOCH.plusSeconds(day * 86_400L);
        for (int key = 0; key < 20; key++) {
          Instant knownTime = time.plusSeconds(day > 400 && key < lateKeyCount ? 3_600 : 0);
          rows.append("K%d,%s,%s,1\n".formatted(key, time, knownTime));
        }
      }
      String dataset = "slowed_" + lateKeyCount;
      cluster
          .runCli("import", dataset, cluster.writeFile("rows.csv", rows.toString()))
          .requireOutput();
      sealSnapshot(dataset);
    }
    String text = "input slowed_%d as p\nbar 1d\noutput x = cs_count(last(p.price))\n";
    Object[] lateRange = {"--from", "1971-02-05"};

    assertRefused(runFlow(text.formatted(19), lateRange), "'slowed_19'", "'delay 1h'");
    assertThat(runFlow(text.formatted(8), lateRange).stderr())
        .contains("About 40% of the records of 'slowed_8'", "'delay 1h'");
    assertThat(runFlow(text.formatted(1), lateRange).stderr()).contains("key 'K0'", "'delay 1h'");
    assertThat(runFlow(text.formatted(19), "--to", "1970-01-20").stderr()).doesNotContain("Note");
    CliResult delayed = runFlow(text.formatted(19) + "delay 1h", lateRange);
    assertThat(readLastColumn(delayed)).isNotEmpty().containsOnly(20.0);
    assertThat(delayed.stderr()).doesNotContain("Note");
  }

  @Test
  void notesALateBarOfTheSelectedKeys() {
    var rows = new ArrayList<>(createDailyRows(2, 5, 16));
    rows.set(1, "2024-01-03T16:00Z,2024-01-04T02:00Z,3");
    importRows("selected", rows);
    String otherKey =
        "symbol,event_time,known_time,price\nB,2024-01-03T16:00Z,2024-01-03T16:00Z,9\n";
    cluster.runCli("import", "selected", cluster.writeFile("other.csv", otherKey)).requireOutput();
    sealSnapshot("selected");
    String text = "bar 1d\noutput x = last(selected.price)\ninput selected";

    assertThat(runFlow(text + " keys [\"A\"]").stderr())
        .contains("bar that ends at 2024-01-04T00:00:00Z; 'delay 2h'");
    assertThat(runFlow(text + " keys [\"B\"]").stderr()).doesNotContain("Note");
    assertThat(runFlow(text).stderr()).doesNotContain("Note");
  }

  @Test
  void notesALateBarThatAStateMissesInsideAWindow() {
    var rows = new ArrayList<>(createDailyRows(2, 8, 16));
    rows.set(1, "2024-01-03T16:00Z,2024-01-03T23:00Z,3");
    importRows("midweek", rows);
    sealSnapshot("midweek");
    String header = "input midweek\ncalendar XNYS\nbar 1d\nwindow week\n";

    CliResult state =
        runFlow(
            header
                + "start 2024-01-01\nstate s = coalesce(prior(s), 0) + coalesce(last(midweek.price), 0)\noutput x = s");
    CliResult restated = runFlow(header + "output x = ts_sum(last(midweek.price), 4)");

    assertThat(readLastColumn(state)).containsExactly(11.0);
    assertThat(state.stderr()).contains("bar that ends at 2024-01-03T21:00:00Z; 'delay 2h'");
    assertThat(readLastColumn(restated)).containsExactly(14.0);
    assertThat(restated.stderr()).doesNotContain("Note");
  }

  @Test
  void readerBeginsAtTheStartOfAFlowWithStates() {
    importRows("history", createDailyRows(1, 9, 16));
    sealSnapshot("history");
    runFlow(
            "flow total\ninput history\nbar 1d\nstart 2024-01-06\nstate s = coalesce(prior(s), 0) + last(history.price)\noutput x = s")
        .requireOutput();

    CliResult run = runFlow("input \"total@1\" as total\nbar 1d\noutput x = last(total.x)");

    assertThat(readLastColumn(run)).containsExactly(6.0, 13.0, 21.0);
    assertThat(cluster.getClient().getRun(run.requireOutput()).windowCount()).isEqualTo(3);
  }

  @Test
  void notesADefaultRangeThatEndsWithItsCalendar() {
    importRows("longer", createDailyRows(2, 6, 16));
    sealSnapshot("longer");
    String sessions =
        "open,close\n2024-01-02T09:00Z,2024-01-02T17:00Z\n2024-01-03T09:00Z,2024-01-03T17:00Z\n";
    cluster.getClient().addCalendar("BRIEF", sessions.getBytes(StandardCharsets.UTF_8));

    CliResult run = runFlow("input longer\ncalendar BRIEF\nbar 1d\noutput x = last(longer.price)");

    assertThat(readLastColumn(run)).containsExactly(2.0, 3.0);
    assertThat(run.stderr()).contains("calendar ends at 2024-01-03T17:00:00Z");
  }
}
