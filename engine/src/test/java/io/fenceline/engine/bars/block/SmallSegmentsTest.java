package io.fenceline.engine.bars.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.plan.Input;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SmallSegmentsTest {
  private static final int SEGMENT_ROW_COUNT = 10;

  @Test
  void combinesExactlyTheRowsInTheRange() {
    List<Segment> segments =
        IntStream.range(0, 200).mapToObj(SmallSegmentsTest::createSegment).toList();

    List<Segment> combined =
        SmallSegments.combine(segments, new Input("trades", ContentHash.ZERO, null), 14, 1_985);

    assertThat(combined).hasSize(2);
    assertThat(
            combined.stream()
                .flatMapToLong(segment -> Arrays.stream(segment.readBatch().eventTimes()))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.rangeClosed(15, 1_985).toArray());
  }

  private static Segment createSegment(int index) {
    var builder = new RecordBatchBuilder(Schema.of());
    for (int row = 0; row < SEGMENT_ROW_COUNT; row++) {
      long time = (long) index * SEGMENT_ROW_COUNT + row;
      builder.addRow("key" + time % 7, time, 0, time, false).setOrdinal(time);
    }
    EncodedSegment encoded = SegmentWriter.write(builder.build());
    return Segment.open(encoded.bytes(), encoded.statistics());
  }
}
