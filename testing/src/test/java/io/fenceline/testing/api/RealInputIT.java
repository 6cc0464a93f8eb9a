package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Times;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs real revised and tick data through the command line, against values read from the files. */
@Timeout(180)
@EnabledIfEnvironmentVariable(named = "FENCELINE_PUBLIC_DATA", matches = ".+")
class RealInputIT {
  private static final Path DATA_DIRECTORY = Path.of(System.getenv("FENCELINE_PUBLIC_DATA"));
  private static final long MINUTE_MICROS = 60_000_000;

  @AutoClose private static TestCluster cluster;

  private record Trade(long eventMicros, long knownMicros, long id, double price, double amount) {
    long getBarEndMicros() {
      return Math.ceilDiv(eventMicros, MINUTE_MICROS) * MINUTE_MICROS;
    }
  }

  @BeforeAll
  static void startCluster() {

    cluster = TestCluster.builder().withoutFaults().start();
  }

  private static List<String[]> parseRows(String csv) {
    return csv.lines().skip(1).map(line -> line.split(",", -1)).toList();
  }

  private static List<String[]> runFlow(String text, String from, String to) {
    String runId =
        cluster
            .runCli("run", cluster.writeFile("real.flow", text), "--from", from, "--to", to)
            .requireOutput();
    return parseRows(cluster.runCli("results", "get", runId).requireOutput());
  }

  @Test
  void payrollsTakeEachVintagesValueOnItsDate() throws IOException {
    Path file = DATA_DIRECTORY.resolve("revisions/alfred/alfred_vintages.csv");
    NavigableMap<String, Double> vintages = new TreeMap<>();
    parseRows(Files.readString(file)).stream()
        .filter(row -> row[0].equals("PAYEMS") && row[1].equals("2008-09-01"))
        .forEach(row -> vintages.put(row[2], Double.parseDouble(row[4])));
    cluster
        .runCli(
            "import",
            "alfred",
            file,
            "--key",
            "series_id",
            "--event-time",
            "date",
            "--known-time",
            "realtime_start",
            "--columns",
            "value",
            "--repeats",
            "revisions",
            "--timezone",
            "UTC")
        .requireOutput();
    cluster.runCli("snapshot", "seal", "alfred").requireOutput();

    // Day 14123 of the epoch is 2008-09-01.
    List<String[]> rows =
        runFlow(
            """
            flow payrolls
            input alfred keys ["PAYEMS"]
            bar 1d
            output september = ts_max(if(bar_index() == 14123, last(alfred.value), null), 2500, min_count = 1)
            """,
            "2008-08-31",
            "2014-12-31");

    assertThat(rows.getFirst())
        .containsExactly("2008-10-04T00:00:00Z", "2008-10-04T00:00:00Z", "PAYEMS", "137318.0");
    assertThat(rows)
        .hasSize(2_280)
        .allSatisfy(row ->
            assertThat(Double.parseDouble(row[3]))
                .isEqualTo(vintages.lowerEntry(row[0].substring(0, 10)).getValue()));
    assertThat(readSeptemberPayrolls("2008-10-03T23:59:59Z")).isEmpty();
    assertThat(vintages)
        .containsEntry("2008-11-07", 137_139.0)
        .containsEntry("2008-12-05", 137_020.0)
        .allSatisfy((date, expected) ->
            assertThat(readSeptemberPayrolls(date + "T23:59:59.999999999Z"))
                .containsExactly(expected));
  }

  private static List<Double> readSeptemberPayrolls(String asOf) {
    String csv =
        cluster
            .runCli(
                "dataset",
                "read",
                "alfred",
                "--as-of",
                asOf,
                "--key",
                "PAYEMS",
                "--from",
                "2008-08-31",
                "--to",
                "2008-09-01")
            .requireOutput();
    return parseRows(csv).stream().map(row -> Double.parseDouble(row[5])).toList();
  }

  @Test
  void minuteBarsHoldTheTradesReceivedByTheirEnd() throws IOException {
    Path file = DATA_DIRECTORY.resolve("ticks/tardis/trades.csv");
    List<Trade> trades =
        parseRows(Files.readString(file)).stream()
            .map(row ->
                new Trade(
                    Long.parseLong(row[2]),
                    Long.parseLong(row[3]),
                    Long.parseLong(row[4]),
                    Double.parseDouble(row[6]),
                    Double.parseDouble(row[7])))
            .sorted(Comparator.comparingLong(Trade::eventMicros).thenComparingLong(Trade::id))
            .toList();
    cluster
        .runCli(
            "import",
            "trades",
            file,
            "--event-time",
            "timestamp",
            "--known-time",
            "local_timestamp",
            "--record-id",
            "id",
            "--time-unit",
            "us")
        .requireOutput();
    cluster.runCli("snapshot", "seal", "trades").requireOutput();

    List<String[]> rows =
        runFlow(
            """
            flow bars
            input trades
            bar 1m
            output open = first(trades.price)
            output close = last(trades.price)
            output trade_count = count(trades.price)
            output volume = sum(trades.amount)
            """,
            "2020-02-22",
            "2020-02-22T02:00:00Z");

    assertThat(trades).anyMatch(trade -> trade.knownMicros() > trade.getBarEndMicros());
    assertThat(rows).hasSize(120);
    for (String[] row : rows) {
      long endMicros = Times.parse(row[0]) / 1_000;
      List<Trade> expected =
          trades.stream()
              .filter(
                  trade -> trade.getBarEndMicros() == endMicros && trade.knownMicros() <= endMicros)
              .toList();
      assertThat(Arrays.stream(row, 3, 7).mapToDouble(Double::parseDouble).toArray())
          .containsExactly(
              new double[] {
                expected.getFirst().price(),
                expected.getLast().price(),
                expected.size(),
                expected.stream().mapToDouble(Trade::amount).sum()
              },
              within(1e-8));
    }
  }
}
