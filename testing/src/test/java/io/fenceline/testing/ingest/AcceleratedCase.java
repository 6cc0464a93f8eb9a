package io.fenceline.testing.ingest;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generated data, calendar and flows, moved to the present and sped up to run in real time. */
final class AcceleratedCase {
  private static final int SPEED_FACTOR = 120;
  private static final Pattern DURATION = Pattern.compile("\\b(\\d+)(ms|s|m|h|d)\\b");
  private static final Map<String, Long> UNITS =
      Map.of(
          "ms",
          Times.MILLISECOND,
          "s",
          Times.SECOND,
          "m",
          Times.MINUTE,
          "h",
          Times.HOUR,
          "d",
          Times.DAY);

  /** The generated time that becomes the present. What is known before it is history. */
  private static final long PIVOT_TIME = DataGenerator.START_TIME + 10 * Times.MINUTE;

  private final long presentTime = TimeSource.SYSTEM.getWallNanos() / Times.SECOND * Times.SECOND;
  private final TestCatalog catalog;
  private final List<String> flows;

  AcceleratedCase(long seed, int flowCount) {
    var random = new SplittableRandom(seed);
    catalog =
        new DataGenerator(random, Precision.FULL)
            .generateCatalog(DataGenerator.KEYS)
            .mapVersions(dataset -> dataset.versions().stream().map(this::moveVersion).toList());
    flows =
        Stream.generate(() -> FlowGenerator.generateFlow(random, Precision.FULL))
            .limit(flowCount)
            .map(AcceleratedCase::shortenDurations)
            .toList();
  }

  List<String> getFlows() {
    return flows;
  }

  List<String> getDatasetNames() {
    return catalog.datasets().stream().map(TestDataset::name).toList();
  }

  Instant getStartTime() {
    return Times.toInstant(moveTime(DataGenerator.START_TIME));
  }

  Instant getEndTime() {
    return Times.toInstant(moveTime(DataGenerator.END_TIME));
  }

  /** Adds short sessions with uneven last bars and gaps, far beyond the end of the data. */
  void addCalendar(TestCluster cluster) {
    var text = new StringBuilder("open,close\n");
    for (int index = 0; index < 200; index++) {
      Instant open = getStartTime().plusSeconds(7L * index);
      text.append(open)
          .append(',')
          .append(open.plusMillis(5_250 + 500L * (index % 4)))
          .append('\n');
    }
    cluster
        .runCli("calendar", "add", "TEST", cluster.writeFile("calendar.csv", text.toString()))
        .requireOutput();
  }

  /** Imports the versions known so far, and one row of nulls that declares the columns. */
  void importHistory(TestCluster cluster) {
    for (TestDataset dataset : catalog.datasets()) {
      String lines =
          Stream.concat(
                  Stream.of(RecordVersion.of("SPY", presentTime, presentTime, Map.of())),
                  dataset.versions().stream().filter(version -> version.knownTime() <= presentTime))
              .map(version -> formatJson(version, dataset.schema()))
              .collect(Collectors.joining("\n"));
      importText(cluster, dataset.name(), lines);
    }
  }

  void importText(TestCluster cluster, String name, String text) {
    List<Object> arguments =
        new ArrayList<>(List.of("import", name, cluster.writeFile(name, text)));
    catalog
        .getDataset(name)
        .schema()
        .columns()
        .forEach(column -> arguments.add("--type=" + column.name() + "=" + column.type()));
    cluster.runCli(arguments.toArray()).requireOutput();
  }

  /**
   * Sends each remaining version of a dataset at its known time. Returns the dataset's row count.
   */
  long sendVersions(FencelineClient client, String name) {
    TestDataset dataset = catalog.getDataset(name);
    try (FeedProducer producer = client.openProducer(name, "test")) {
      dataset.versions().stream()
          .filter(version -> version.knownTime() > presentTime)
          .sorted(Comparator.comparingLong(RecordVersion::knownTime))
          .forEachOrdered(version -> {
            Futures.sleep(Duration.ofNanos(version.knownTime() - TimeSource.SYSTEM.getWallNanos()));
            producer.appendBatch(dataset.withVersions(List.of(version)).toBatch());
          });
    }
    return dataset.versions().size() + 1L;
  }

  private long moveTime(long time) {
    return presentTime + Math.ceilDiv(time - PIVOT_TIME, SPEED_FACTOR);
  }

  private RecordVersion moveVersion(RecordVersion version) {
    return new RecordVersion(
        version.key(),
        moveTime(version.eventTime()),
        version.recordId(),
        moveTime(version.knownTime()),
        version.deleted(),
        version.values());
  }

  private static String shortenDurations(String flow) {
    return DURATION
        .matcher(flow)
        .replaceAll(match -> {
          long nanos = Long.parseLong(match.group(1)) * UNITS.get(match.group(2));
          return Math.ceilDiv(nanos, SPEED_FACTOR * Times.MILLISECOND) + "ms";
        });
  }

  private static String formatJson(RecordVersion version, Schema schema) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("symbol", version.key());
    fields.put("event_time", Times.format(version.eventTime()));
    fields.put("known_time", Times.format(version.knownTime()));
    fields.put("record_id", version.recordId());
    fields.put("deleted", version.deleted());
    schema
        .columns()
        .forEach(column -> fields.put(column.name(), version.values().get(column.name())));
    return Codec.toJson(fields);
  }
}
