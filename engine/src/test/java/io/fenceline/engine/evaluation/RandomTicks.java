package io.fenceline.engine.evaluation;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Seeded ticks and a flow of aggregates over them. Every property that selects a code path of stage
 * 1 or an encoding of a segment is drawn independently: sizes, skew, time resolution, delays,
 * revision rate, null rate and the distribution of values.
 */
final class RandomTicks {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("x", ColumnType.FLOAT64),
          new Schema.Column("n", ColumnType.INT64),
          new Schema.Column("label", ColumnType.STRING));

  /** The reference evaluator's joins are quadratic. */
  private static final int MAX_JOINED_RECORD_COUNT = 2_000;

  final SplittableRandom random;
  final long startTime;
  final long duration;
  final TestCatalog catalog;

  private final int barSeconds;
  private final int barCount;
  private final int keyCount;
  private final int recordCount;

  RandomTicks(long seed) {
    random = new SplittableRandom(seed);
    barCount = choose(1, 3, 8, 40, 40, 300, 300, 1_300);
    barSeconds = barCount > 300 ? 1 : choose(1, 7, 60);
    duration = Times.SECOND * barCount * barSeconds;
    startTime = choose(Times.parse("2026-03-05"), Times.parse("1800-01-01"), -duration / 2);
    keyCount = choose(1, 3, 70, barCount > 300 ? 10 : 300);
    recordCount = choose(30, 600, MAX_JOINED_RECORD_COUNT, 12_000);
    catalog =
        new TestCatalog(
            List.of(
                generateDataset("ticks", recordCount), generateDataset("other", recordCount / 4)),
            Map.of("TEST", generateCalendar()));
  }

  String generateFlow() {
    var text = new StringBuilder("input other\ninput ticks");
    text.append(choose("\n", "\n", " keys [\"K0\", \"K2\", \"K65\", \"absent\"]\n"));
    text.append(choose("", "calendar TEST\n"));
    text.append("bar %ds\ndelay %s\n".formatted(barSeconds, choose("0s", "0s", "5ms", "90s")));
    for (int index = random.nextInt(1, 8); index > 0; index--) {
      int age = random.nextInt(choose(1, 3, barCount));
      text.append("output o%d = lag(%s, %d)\n".formatted(index, generateAggregate(), age));
    }
    return text.toString();
  }

  private String generateAggregate() {
    String where =
        choose(
            "",
            "",
            "",
            ", where = ticks.in_session",
            ", where = ticks.n > 3",
            ", where = ticks.label == \"a\"");
    String maxAge = choose(1, 3 * barSeconds, 1_000_000) + "s";
    String value = choose("ticks.x", "ticks.n", "ticks.x * ticks.n");
    if (recordCount <= MAX_JOINED_RECORD_COUNT && random.nextInt(4) == 0) {
      value += " + " + choose("previous(ticks.x, ", "asof(other.x, ") + maxAge + ")";
    }
    return switch (random.nextInt(8)) {
      case 0 -> "latest(%s, %s%s)".formatted(value, maxAge, where);
      case 1 -> "latest_age(%s, %s%s)".formatted(choose(value, "ticks.label"), maxAge, where);
      case 2 -> choose("last(ticks.label", "latest(ticks.label, " + maxAge) + where + ") == \"b\"";
      case 3 -> "count(%s%s)".formatted(choose(value, "ticks.label"), where);
      case 4, 5 -> "%s(%s%s)".formatted(choose("sum", "mean"), value, where);
      default -> "%s(%s%s)".formatted(choose("first", "last", "min", "max"), value, where);
    };
  }

  private TestDataset generateDataset(String name, int count) {
    long resolution = choose(1L, 1L, 1_000_000L, barSeconds * Times.SECOND);
    double skew = choose(1, 4);
    double revisionRate = choose(0.0, 0.02, 0.02, 0.3);
    long usualDelay = choose(0L, 3_000_000L, 400_000_000L, -20 * Times.SECOND);
    Supplier<Map<String, Object>> values = chooseValues();
    List<RecordVersion> versions = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String key = "K" + (int) (keyCount * Math.pow(random.nextDouble(), skew));
      long offset =
          random.nextInt(300) == 0 ? -random.nextLong(Times.DAY) : random.nextLong(duration + 1);
      long eventTime = Math.ceilDiv(startTime + offset, resolution) * resolution;
      long recordId = random.nextInt(20) == 0 ? 0 : index;
      long knownTime = eventTime + (long) (usualDelay * random.nextDouble());
      knownTime += random.nextDouble() < revisionRate ? generateLateness(resolution) : 0;
      boolean isDeleted = false;
      do {
        versions.add(
            new RecordVersion(key, eventTime, recordId, knownTime, isDeleted, values.get()));
        knownTime += generateLateness(resolution);
        isDeleted = random.nextInt(4) == 0;
      } while (random.nextDouble() < revisionRate);
    }
    return new TestDataset(name, SCHEMA, versions);
  }

  private long generateLateness(long resolution) {
    return random.nextLong(choose(Times.SECOND, 3L * barSeconds * Times.SECOND, duration))
        / resolution
        * resolution;
  }

  private Supplier<Map<String, Object>> chooseValues() {
    // All numbers have one sign, because the reference evaluator's sums round.
    double sign = choose(1, 1, -1);
    DoubleSupplier numbers = chooseNumbers();
    long integerBound = choose(1L, 8L, 60_000L, 1L << 32, 1L << 45);
    double nullRate = choose(0.0, 0.0, 0.001, 0.5);
    return () -> {
      Map<String, Object> values = new TreeMap<>();
      values.put("x", sign * numbers.getAsDouble());
      values.put("n", (double) random.nextLong(integerBound));
      values.put("label", choose("a", "b", "c"));
      values.values().removeIf(_ -> random.nextDouble() < nullRate);
      return values;
    };
  }

  private DoubleSupplier chooseNumbers() {
    int bound = choose(3, 65_536, 100_000_000);
    int spread = choose(1, 30, 45, 200);
    return switch (random.nextInt(3)) {
      case 0 -> () -> (1 + random.nextInt(bound)) / 100.0;
      case 1 -> () -> 1 + random.nextInt(bound) * 9_999_991.0;
      default -> () -> Math.scalb(random.nextDouble(1, 2), random.nextInt(spread));
    };
  }

  private Calendar generateCalendar() {
    LongStream.Builder opens = LongStream.builder();
    LongStream.Builder closes = LongStream.builder();
    long time = startTime;
    while (time < startTime + 2 * duration) {
      opens.add(time);
      time += random.nextLong(1, duration / 2);
      closes.add(time);
      time += random.nextLong(choose(1L, duration / 4));
    }
    return new Calendar(opens.build().toArray(), closes.build().toArray());
  }

  @SafeVarargs
  private <T> T choose(T... options) {
    return options[random.nextInt(options.length)];
  }
}
