package io.fenceline.core.segment;

import static io.fenceline.core.segment.TestRows.generateBatch;
import static io.fenceline.core.segment.TestRows.listRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.TestRows.Row;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Test
  void restoresEveryValueInSortedOrder() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new SplittableRandom(seed);
      RecordBatch batch = generateBatch(random, 1 + random.nextInt(1 << random.nextInt(14)));

      EncodedSegment encoded = SegmentWriter.write(batch);

      assertThat(listRows(Segment.open(encoded.bytes(), encoded.statistics()).readBatch()))
          .as("seed %d", seed)
          .isEqualTo(listRows(batch).stream().sorted(TestRows.SEGMENT_ORDER).toList());
    }
  }

  @Test
  void readsRowRangesAndSingleRows() {
    for (int seed = 0; seed < 50; seed++) {
      EncodedSegment encoded = SegmentWriter.write(generateBatch(new SplittableRandom(seed), 3000));
      Segment segment = Segment.open(encoded.bytes(), encoded.statistics());
      RecordBatch expected = segment.readBatch();

      long[] recordIds = new long[3000];
      Arrays.setAll(recordIds, segment.getRecordIds()::get);

      assertThat(recordIds).as("seed %d", seed).isEqualTo(expected.recordIds());
      assertThat(listRows(segment.readBatch(701, 2222)))
          .as("seed %d", seed)
          .isEqualTo(listRows(expected).subList(701, 2222));
    }
  }

  @Test
  void scansIntegersExactlyForAnyOffsetAndCommonDivisor() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new SplittableRandom(seed);
      long offset = random.nextLong() >> random.nextInt(64);
      long divisor = random.nextLong() >>> random.nextInt(64);
      long[] values =
          random
              .longs(100, 0, 2L << random.nextInt(40))
              .map(code -> offset + divisor * code)
              .toArray();
      var builder = new RecordBatchBuilder(TestRows.SCHEMA);
      for (int row = 0; row < values.length; row++) {
        builder.addRow("A", row, 0, row, false).setLong(1, values[row]);
      }
      EncodedSegment encoded = SegmentWriter.write(builder.build());

      double[] actual = new double[values.length];
      requireNonNull(Segment.open(encoded.bytes(), encoded.statistics()).findColumn("size"))
          .createNumberReader()
          .readNumbers(0, values.length, actual, 0);

      assertThat(actual)
          .as("seed %d", seed)
          .isEqualTo(Arrays.stream(values).asDoubleStream().toArray());
    }
  }

  @Test
  void appliesTheCommitStampsToAFeedBatch() {
    var builder = new RecordBatchBuilder(TestRows.SCHEMA);
    builder.addRow("B", 10, 0, 99, false).addRow("A", 20, 0, 98, false).addRow("B", 10, 0, 1, true);
    EncodedSegment encoded = SegmentWriter.writeFeedBatch(builder.build());

    SegmentStatistics stamped = encoded.statistics().shiftOrdinals(1000).withKnownTime(55);

    assertThat(listRows(Segment.open(encoded.bytes(), stamped).readBatch()))
        .extracting(Row::key, Row::knownTime, Row::ordinal, Row::deleted)
        .containsExactly(
            tuple("A", 55L, 1001L, false),
            tuple("B", 55L, 1000L, false),
            tuple("B", 55L, 1002L, true));
  }

  @Test
  void refusesUnknownVersionAndTruncatedBytes() {
    EncodedSegment encoded = SegmentWriter.write(generateBatch(new SplittableRandom(1), 100));
    byte[] truncated = Arrays.copyOf(encoded.bytes(), encoded.bytes().length / 2);
    encoded.bytes()[4] = 9;

    assertThatThrownBy(() -> Segment.open(truncated, encoded.statistics()))
        .hasMessageContaining("Truncated");
    assertThatThrownBy(() -> Segment.open(encoded.bytes(), encoded.statistics()))
        .hasMessageContaining("format version 9");
  }
}
