package io.fenceline.engine.bars.live;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveReaderTest {
  private static final Schema SCHEMA = Schema.of(new Schema.Column("size", ColumnType.INT64));
  private static final int ROW_COUNT = 600_000;
  private static final int SEGMENT_COUNT = 3;

  /** Every scan keeps its reader, whose memory has no reservation. */
  @ParameterizedTest
  @ValueSource(ints = {2_048, 2_049, 500_000, ROW_COUNT, ROW_COUNT + 1})
  void findsACutoffTimeWithoutStoringEachRow(int rowCount) {
    DatasetView view = createView();
    // The first search loads classes and opens the segments.
    new ArchiveReader(view).findCutoffTime(0, Long.MIN_VALUE, SECOND, rowCount);
    var reader = new ArchiveReader(view);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();

    long cutoffTime = reader.findCutoffTime(0, Long.MIN_VALUE, SECOND, rowCount);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(2 << 20);
    assertThat(cutoffTime).isEqualTo(rowCount > ROW_COUNT ? Long.MIN_VALUE : ROW_COUNT - rowCount);
  }

  /** The segments interleave one key's event times from 1 to {@link #ROW_COUNT}. */
  private static DatasetView createView() {
    var segments = new TestSegments();
    for (int firstTime = 1; firstTime <= SEGMENT_COUNT; firstTime++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int time = firstTime; time <= ROW_COUNT; time += SEGMENT_COUNT) {
        rows.addRow("A", time, 0, SECOND, false).setLong(0, 1);
      }
      segments.addSegment("trades", SegmentWriter.write(rows.build()));
    }
    Plan plan =
        TestCatalog.of(new TestDataset("trades", SCHEMA, List.of()))
            .compileFlow("input trades\nbar 1s\noutput x = latest(trades.size, 1h)");
    var aggregator =
        new PrivateAggregator(
            plan,
            100,
            AggregatorContext.forCallingThread(segments, Arena.ofAuto()),
            Map.of(
                "trades",
                new Recording(segments.getManifests().get("trades"), SECOND, KeyTails.NONE)));
    return aggregator.getAggregator().getViews().getDataset(plan.getInputs().getFirst()).getView();
  }
}
