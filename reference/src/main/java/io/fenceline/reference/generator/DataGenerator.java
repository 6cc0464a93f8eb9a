package io.fenceline.reference.generator;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Generates small datasets that are dense in hard cases: late, early, revised, cancelled and
 * restored records, equal known times, times on bar boundaries, nulls, listings and delistings.
 *
 * <p>The datasets are trades (price, size, venue), quotes (bid, ask), listing (sector, active) and
 * splits (ratio). The calendar TEST has sessions of uneven lengths. Not thread-safe.
 */
public final class DataGenerator {
  public static final long START_TIME = Times.parse("2026-03-05T14:00:00Z");
  public static final long END_TIME = START_TIME + 80 * Times.MINUTE;

  /** The last two keys sort differently by UTF-8 bytes and by UTF-16 code units. */
  public static final List<String> KEYS =
      List.of("SPY", "AAA", "0700", "NA", "BRK.B", "Zeta", "aaa", "ÅLB", "ＡＢ", "𠮷");

  private static final List<String> LABELS = List.of("a", "b", "c");

  private final SplittableRandom random;
  private final Precision precision;

  public DataGenerator(SplittableRandom random, Precision precision) {
    this.random = random;
    this.precision = precision;
  }

  public TestCatalog generateCatalog(List<String> keys) {
    var price = new Schema.Column("price", ColumnType.FLOAT64);
    var size = new Schema.Column("size", ColumnType.INT64);
    var venue = new Schema.Column("venue", ColumnType.STRING);
    var bid = new Schema.Column("bid", ColumnType.FLOAT64);
    var ask = new Schema.Column("ask", ColumnType.FLOAT64);
    var sector = new Schema.Column("sector", ColumnType.STRING);
    var active = new Schema.Column("active", ColumnType.BOOLEAN);
    var ratio = new Schema.Column("ratio", ColumnType.FLOAT64);
    return new TestCatalog(
        List.of(
            generateDataset("trades", Schema.of(price, size, venue), keys, 300),
            generateDataset("quotes", Schema.of(bid, ask), keys, 150),
            generateDataset("listing", Schema.of(sector, active), keys, 8),
            generateDataset("splits", Schema.of(ratio), keys, 5)),
        Map.of("TEST", generateCalendar()));
  }

  private Calendar generateCalendar() {
    LongStream.Builder opens = LongStream.builder();
    LongStream.Builder closes = LongStream.builder();
    long time = START_TIME;
    while (time < END_TIME) {
      opens.add(time);
      time += random.nextInt(6, 36) * 30L * Times.SECOND;
      closes.add(time);
      time += random.nextInt(5) * Times.MINUTE;
    }
    return new Calendar(opens.build().toArray(), closes.build().toArray());
  }

  private TestDataset generateDataset(
      String name, Schema schema, List<String> keys, int maxRecordsPerKey) {
    double revisionRate = new double[] {0, 0.02, 0.1, 0.4}[random.nextInt(4)];
    List<RecordVersion> versions = new ArrayList<>();
    for (String key : keys) {
      long from = START_TIME + (random.nextInt(4) == 0 ? random.nextInt(40) : -10) * Times.MINUTE;
      long to = END_TIME - (random.nextInt(4) == 0 ? random.nextInt(40) : -10) * Times.MINUTE;
      for (int remaining = random.nextInt(maxRecordsPerKey); remaining >= 0; remaining--) {
        long eventTime = moveToBoundary(random.nextLong(from, to));
        long recordId = random.nextInt(-1, 3);
        long knownTime =
            eventTime
                + (random.nextDouble() < revisionRate ? generateLateness() - 2 * Times.MINUTE : 0);
        versions.add(
            new RecordVersion(key, eventTime, recordId, knownTime, false, generateValues(schema)));
        while (random.nextDouble() < revisionRate) {
          knownTime = moveToBoundary(knownTime + (random.nextInt(6) == 0 ? 0 : generateLateness()));
          versions.add(
              new RecordVersion(
                  key,
                  eventTime,
                  recordId,
                  knownTime,
                  random.nextInt(3) == 0,
                  generateValues(schema)));
        }
      }
    }
    Collections.shuffle(versions, random);
    return new TestDataset(name, schema, versions);
  }

  private long generateLateness() {
    return random.nextLong((random.nextBoolean() ? 4 : 40) * Times.MINUTE);
  }

  /** Moves a fifth of the times to a whole minute, or to 1 ns before or after it. */
  private long moveToBoundary(long time) {
    return random.nextInt(5) == 0 ? time - time % Times.MINUTE + random.nextInt(-1, 2) : time;
  }

  private Map<String, Object> generateValues(Schema schema) {
    Map<String, Object> values = new HashMap<>();
    for (Schema.Column column : schema.columns()) {
      if (random.nextInt(12) > 0) {
        values.put(column.name(), generateValue(column));
      }
    }
    return values;
  }

  private Object generateValue(Schema.Column column) {
    return switch (column.type()) {
      case STRING -> LABELS.get(random.nextInt(LABELS.size()));
      case BOOLEAN -> (double) random.nextInt(2);
      case INT64 -> (double) random.nextInt(6);
      case FLOAT64 ->
          precision == Precision.QUANTIZED || random.nextInt(8) == 0
              ? random.nextInt(-4, 28) / 8.0
              : random.nextDouble(0.5, 3) * (random.nextInt(200) == 0 ? 1e12 : 1);
    };
  }
}
