package io.fenceline.core.segment;

import static io.fenceline.core.segment.TestRows.generateBatch;
import static io.fenceline.core.segment.TestRows.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.TestRows.Row;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SliceDecoderTest {
  @Test
  void decodesTheSameRowsAsAFilterOfWholeSegments() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<Segment> segments =
          random
              .ints(4, 0, 13)
              .mapToObj(bits -> encodeBatch(generateBatch(random, 1 + random.nextInt(1 << bits))))
              .toList();
      List<Row> rows =
          segments.stream().flatMap(segment -> listRows(segment.readBatch()).stream()).toList();
      long[] times =
          random
              .ints(2, 0, rows.size())
              .mapToLong(index -> rows.get(index).eventTime())
              .sorted()
              .toArray();

      List<SegmentSlice> slices = SegmentSlice.selectRows(segments, times[0], times[1]);

      assertThat(listRows(SliceDecoder.decodeSlices(TestRows.SCHEMA, slices)))
          .as("seed %d", seed)
          .isEqualTo(
              rows.stream()
                  .filter(row -> row.eventTime() > times[0] && row.eventTime() <= times[1])
                  .toList());
    }
  }

  @Test
  void widensIntegersAndFillsMissingColumnsWithNulls() {
    var builder = new RecordBatchBuilder(Schema.of(new Schema.Column("price", ColumnType.INT64)));
    Segment segment = encodeBatch(builder.addRow("A", 1, 0, 1, false).setLong(0, 7).build());

    RecordBatch batch =
        SliceDecoder.decodeSlices(TestRows.SCHEMA, SegmentSlice.selectRows(List.of(segment), 0, 1));

    assertThat(listRows(batch).getFirst().values()).containsExactly(7.0, null, null, null);
  }

  private static Segment encodeBatch(RecordBatch batch) {
    EncodedSegment encoded = SegmentWriter.write(batch);
    return Segment.open(encoded.bytes(), encoded.statistics());
  }
}
