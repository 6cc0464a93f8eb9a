package io.fenceline.engine.bars;

import io.fenceline.core.Times;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Seeded data, and flows whose output number i is one random aggregate at age i. */
final class AggregateScenario {
  final SplittableRandom random;
  final TestCatalog catalog;

  AggregateScenario(long seed, Precision precision) {
    this(seed, precision, List.of("SPY", "AAA", "NA", "7 bytes", "_8 bytes", "=8 bytes"));
  }

  private AggregateScenario(long seed, Precision precision, List<String> keys) {
    random = new SplittableRandom(seed);
    catalog = new DataGenerator(random, precision).generateCatalog(keys);
  }

  /** Has hundreds of records in one key's bars, which span pages and get summaries. */
  static AggregateScenario createDense(long seed) {
    return new AggregateScenario(seed, Precision.FULL, Collections.nCopies(200, "NA"));
  }

  TestSegments partitionRandomly() {
    return random.nextInt(40) == 0
        ? partitionIntoFeedBatches()
        : TestSegments.partitionRandomly(catalog, random);
  }

  /** Returns one feed batch for each known time, stamped as the catalog does. */
  private TestSegments partitionIntoFeedBatches() {
    var segments = new TestSegments();
    for (TestDataset dataset : catalog.datasets()) {
      long rowCount = 0;
      for (List<RecordVersion> versions :
          dataset.versions().stream()
              .collect(
                  Collectors.groupingBy(
                      RecordVersion::knownTime, TreeMap::new, Collectors.toList()))
              .values()) {
        EncodedSegment batch =
            SegmentWriter.writeFeedBatch(dataset.withVersions(versions).toBatch());
        var stamped =
            batch
                .statistics()
                .shiftOrdinals(rowCount)
                .withKnownTime(versions.getFirst().knownTime());
        segments.addSegment(dataset.name(), batch.withStatistics(stamped));
        rowCount += versions.size();
      }
    }
    return segments;
  }

  /** Computes blocks from a new partitioning of the data. */
  BlockBarSource computeBlocks(Plan plan, long firstWindow, long lastWindow) {
    TestSegments segments = partitionRandomly();
    return BlockBarSource.compute(plan, segments.getManifests(), segments, firstWindow, lastWindow);
  }

  static long findWindowAfter(Plan plan, int minutes) {
    return plan.getSchedule()
            .findWindowAtOrBefore(DataGenerator.START_TIME + minutes * Times.MINUTE)
        + 1;
  }

  String generateFlow() {
    String function =
        choose(
            "first",
            "last",
            "min",
            "max",
            "sum",
            "product",
            "mean",
            "count",
            "latest",
            "latest",
            "latest_age");
    String dataset = choose("trades", "trades", "quotes", "splits");
    String maxAge = function.startsWith("latest") ? ", " + chooseMaxAge() : "";
    String where = random.nextBoolean() ? "" : ", where = " + generateCondition(dataset, 1);
    var text = new StringBuilder("flow test\ninput splits\n");
    text.append("input trades%s\n".formatted(choose("", "", " keys [\"SPY\", \"NA\", \"X\"]")));
    text.append("input quotes%s\n".formatted(choose("", "", " keys [\"AAA\", \"NA\"]")));
    text.append(choose("", "calendar TEST\n"));
    text.append(
        "bar %s\ndelay %s\n".formatted(choose("20s", "1m", "5m"), choose("0s", "0s", "90s")));
    text.append(
        "let x = %s(%s%s%s)\n".formatted(function, generateValue(dataset, 2), maxAge, where));
    int lookback = random.nextInt(12);
    for (int age = 0; age <= lookback; age++) {
      text.append("output age%d = lag(x, %d)\n".formatted(age, age));
    }
    return text.toString();
  }

  /** Returns a flow without outputs. */
  String generateHeader() {
    return "flow test\ninput splits\ninput trades%s\ninput quotes\nbar %s\ndelay %s\n"
        .formatted(
            choose("", "", " keys [\"SPY\", \"NA\"]"),
            choose("20s", "1m", "5m"),
            choose("0s", "90s"));
  }

  /** Returns output statements whose aggregates often read the same rows or have equal joins. */
  List<String> generateOutputs(int count) {
    String maxAge = chooseMaxAge();
    List<String> outputs = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String value =
          choose(
              "trades.size * asof(quotes.bid, AGE)",
              "trades.price - asof(quotes.bid, AGE) + previous(trades.size, AGE)",
              "quotes.ask - previous(quotes.bid, AGE)",
              "previous(quotes.bid, AGE)",
              generateValue("trades", 0),
              generateValue("quotes", 0),
              generateValue(choose("trades", "quotes"), 2));
      String call =
          choose("sum(%s)", "count(%s)", "last(%s)", "product(%s)", "latest(%s, AGE)")
              .formatted(value)
              .replace("AGE", maxAge);
      outputs.add("output x%d = lag(%s, %s)\n".formatted(index, call, choose("1", "6", "6")));
    }
    return outputs;
  }

  private String generateValue(String dataset, int depth) {
    String column =
        switch (dataset) {
          case "trades" -> choose("trades.price", "trades.size");
          case "quotes" -> choose("quotes.bid", "quotes.ask");
          default -> "splits.ratio";
        };
    return switch (depth == 0 ? 0 : random.nextInt(6)) {
      case 1 ->
          "(%s - previous(%s, %s))"
              .formatted(column, generateValue(dataset, depth - 1), chooseMaxAge());
      case 2 ->
          "(%s + coalesce(asof(%s, %s), 7))"
              .formatted(
                  column,
                  generateValue(choose("trades", "quotes", "splits"), depth - 1),
                  chooseMaxAge());
      case 3 ->
          "if(%s, %s, null)"
              .formatted(generateCondition(dataset, depth - 1), generateValue(dataset, depth - 1));
      default -> column;
    };
  }

  private String generateCondition(String dataset, int depth) {
    String text = dataset.equals("trades") ? "trades.venue == \"b\"" : dataset + ".in_session";
    return choose(text, dataset + ".in_session", generateValue(dataset, depth) + " > 2.6");
  }

  private String chooseMaxAge() {
    return choose("10s", "1m", "7m", "400d");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
