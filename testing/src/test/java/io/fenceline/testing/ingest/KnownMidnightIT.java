package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A known midnight can be a release date, which must not be visible from the start of its day. */
class KnownMidnightIT {
  private static TestCluster cluster;
  private static int datasetCount;
  private static int rowCount;

  private String dataset;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).gateways(1).workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void selectDataset() {
    dataset = "releases" + datasetCount++;
  }

  @Test
  void refusesAnEpochMidnightUntilAFlagSaysWhatItIs() {
    assertRefused(writeEpochFile("05T00:00"));

    importFile(writeEpochFile("05T00:00"), "--timezone=UTC", "--known-time-of-day=23:59");
    importFile(writeEpochFile("06T00:00"), "--timezone=UTC", "--known-time-of-day=00:00");

    assertThat(listKnownTimes()).containsExactly("2024-01-05T23:59:00Z", "2024-01-06T00:00:00Z");
  }

  @Test
  void refusesAnEpochMidnightInUtcOrInTheTimeZone() {
    assertRefused(writeEpochFile("05T05:00"), "--timezone=America/New_York");
    assertRefused(writeEpochFile("05T00:00"), "--timezone=America/New_York");
  }

  @Test
  void acceptsTheMidnightOfHourlyDeliveriesAfterAHistoryOfManyFiles() {
    importFiles(
        IntStream.range(0, 1000).mapToObj(_ -> writeFile("2024-01-02")).toList(), "--timezone=UTC");
    importFile(writeEpochFile("04T23:00"));

    importFile(writeEpochFile("05T00:00"));
    importFile(writeEpochFile("05T00:00"));

    assertThat(listKnownTimes()).endsWith("2024-01-05T00:00:00Z", "2024-01-05T00:00:00Z");
    assertRefused(writeEpochFile("06T00:00", "07T00:00"));
  }

  @Test
  void findsTheTimeOfDayBetweenASegmentsMidnights() {
    importFile(writeEpochFile("04T00:00", "04T12:00", "05T00:00"));

    importFile(writeEpochFile("05T00:00"));

    assertThat(listKnownTimes()).hasSize(4);
  }

  @Test
  void acceptsAMidnightBesideAFileWithATimeOfDay() {
    assertThatThrownBy(() ->
            importFiles(
                List.of(writeEpochFile("05T00:00"), writeFile("2024-01-04")), "--timezone=UTC"))
        .hasMessageContaining("--known-time-of-day");

    importFiles(List.of(writeEpochFile("05T00:00"), writeEpochFile("05T01:00")));

    assertThat(listKnownTimes()).containsExactly("2024-01-05T00:00:00Z", "2024-01-05T01:00:00Z");
  }

  @Test
  void refusesAMidnightAfterStoredDates() {
    importFile(writeFile("2024-01-03"), "--timezone=UTC");
    assertRefused(writeEpochFile("05T00:00"), "--timezone=UTC");

    importFile(writeEpochFile("04T00:00"), "--timezone=UTC", "--known-time-of-day=18:00");
    assertRefused(writeEpochFile("05T00:00"), "--timezone=UTC");
  }

  @Test
  void refusesAMidnightAfterAssumedKnownTimes() {
    importFile(writeVintage("history"), "--known-delay=1h");

    assertRefused(writeEpochFile("05T00:00"));
  }

  @Test
  void checksTheMidnightOfAWholeFile() {
    String[] flags = {"--timezone=UTC", "--known-time-from-filename=_(.*)\\.csv"};
    assertRefused(writeVintage("2024-01-05T00:00:00"), flags);
    assertRefused(writeVintage("new"), "--timezone=UTC", "--known-at=2024-01-05 00:00:00");

    importFile(writeVintage("2024-01-04T00:00:00Z"), flags);
    importFile(writeVintage("2024-01-04T23:00:00"), flags);
    importFile(writeVintage("2024-01-05T00:00:00"), flags);

    assertThat(listKnownTimes()).endsWith("2024-01-05T00:00:00Z");
  }

  private void assertRefused(Path file, String... flags) {
    assertThatThrownBy(() -> importFile(file, flags))
        .hasMessageContainingAll("--known-time-of-day 23:59", "00:00 for midnight");
  }

  private void importFile(Path file, String... flags) {
    importFiles(List.of(file), flags);
  }

  private void importFiles(List<Path> files, String... flags) {
    Stream<List<?>> arguments =
        Stream.of(List.of("import", dataset, "--time-unit=ms"), files, List.of(flags));
    cluster.runCli(arguments.flatMap(List::stream).toArray()).requireOutput();
  }

  private List<String> listKnownTimes() {
    return Recordings.exportColumn(cluster, dataset, "known_time");
  }

  /** Each of {@code knownTimes} is a day of January 2024 and a time in UTC. */
  private static Path writeEpochFile(String... knownTimes) {
    return writeFile(
        Stream.of(knownTimes)
            .map(time -> String.valueOf(Instant.parse("2024-01-" + time + ":00Z").toEpochMilli()))
            .toArray(String[]::new));
  }

  private static Path writeFile(String... knownTimes) {
    String rows =
        Stream.of(knownTimes)
            .map(time -> "K%d,2024-01-01T00:00Z,%s\n".formatted(rowCount++, time))
            .collect(Collectors.joining());
    return cluster.writeFile(rowCount + ".csv", "symbol,event_time,known_time\n" + rows);
  }

  private static Path writeVintage(String suffix) {
    return cluster.writeFile(
        "sales_" + suffix + ".csv",
        "symbol,event_time\nK%d,2024-01-01T00:00Z\n".formatted(rowCount++));
  }
}
