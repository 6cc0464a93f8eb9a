package io.fenceline.core.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Random batches that reach every encoding, and their rows as comparable objects. */
final class TestRows {
  static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("price", ColumnType.FLOAT64),
          new Schema.Column("size", ColumnType.INT64),
          new Schema.Column("is odd lot", ColumnType.BOOLEAN),
          new Schema.Column("venue", ColumnType.STRING));
  static final Comparator<Row> SEGMENT_ORDER =
      Comparator.comparing((Row row) -> row.key().getBytes(UTF_8), Arrays::compareUnsigned)
          .thenComparingLong(Row::eventTime)
          .thenComparingLong(Row::recordId)
          .thenComparingLong(Row::knownTime)
          .thenComparingLong(Row::ordinal);
  private static final List<String> KEYS =
      List.of(
          "NA",
          "",
          "0700",
          "BRK.B",
          "Ａ",
          "😀",
          "é",
          "ÿb",
          "Āa",
          "US037833100",
          "US037833",
          "US0378330");

  private TestRows() {}

  record Row(
      String key,
      long eventTime,
      long recordId,
      long knownTime,
      long ordinal,
      boolean deleted,
      List<Object> values) {}

  static List<Row> listRows(RecordBatch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row ->
            new Row(
                batch.getKey(row),
                batch.eventTimes()[row],
                batch.recordIds()[row],
                batch.knownTimes()[row],
                batch.ordinals()[row],
                batch.deleted()[row],
                batch.columns().stream().map(column -> column.getValue(row)).toList()))
        .toList();
  }

  static RecordBatch generateBatch(SplittableRandom random, int rowCount) {
    LongSupplier eventTimes = chooseIntegers(random);
    LongSupplier recordIds = chooseIntegers(random);
    LongSupplier knownTimes = chooseIntegers(random);
    LongSupplier sizes = chooseIntegers(random);
    DoubleSupplier prices = chooseDoubles(random);
    double nullFraction = random.nextInt(3) / 2.0;
    int keyCount = random.nextInt(KEYS.size()) + 1;
    var builder = new RecordBatchBuilder(SCHEMA);
    for (int row = 0; row < rowCount; row++) {
      builder.addRow(
          KEYS.get(random.nextInt(keyCount)),
          eventTimes.getAsLong(),
          recordIds.getAsLong(),
          knownTimes.getAsLong(),
          random.nextInt(10) == 0);
      if (random.nextDouble() >= nullFraction) {
        builder.setDouble(0, prices.getAsDouble()).setLong(1, sizes.getAsLong());
        builder.setBoolean(2, random.nextBoolean()).setString(3, "venue" + random.nextInt(5));
      }
    }
    return builder.build();
  }

  private static LongSupplier chooseIntegers(SplittableRandom random) {
    int shift = random.nextInt(64);
    return switch (random.nextInt(8)) {
      case 0 -> () -> 7;
      case 1 -> () -> random.nextLong() >> shift;
      case 2 -> () -> random.nextInt(-20, 20) * 86_400_000_000_000L;
      case 3 ->
          () -> random.nextInt(100) == 0 ? random.nextLong(Long.MAX_VALUE) : random.nextInt(8);
      case 4 -> () -> random.nextBoolean() ? Long.MIN_VALUE + 1 : Long.MAX_VALUE;
      case 5 -> () -> random.nextLong() >> random.nextInt(64);
      default -> () -> random.nextInt(10);
    };
  }

  private static DoubleSupplier chooseDoubles(SplittableRandom random) {
    double[] specialValues = {-0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1e300, 0x1p63, 1e-5};
    double specialValue = specialValues[random.nextInt(specialValues.length)];
    return switch (random.nextInt(3)) {
      case 0 -> () -> random.nextInt(-50_000, 50_000) / 100.0;
      case 1 -> () -> random.nextInt(200) == 0 ? specialValue : random.nextInt(100) / 10.0;
      default -> random::nextGaussian;
    };
  }
}
