package io.fenceline.engine.bars.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongStringsTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("sector", ColumnType.STRING),
          new Schema.Column("text", ColumnType.STRING));

  @ParameterizedTest
  @CsvSource({"sector, 0", "text, 4"})
  void scanReservesOnlyTheStringsThatItReads(String column, long expectedMibCount) {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int key = 0; key < 16; key++) {
      rows.addRow("K" + key, Times.SECOND, 0, Times.SECOND, false)
          .setString(0, "S")
          .setString(1, key + "x".repeat(64 << 10));
    }
    var segments = new TestSegments();
    segments.addSegment("news", SegmentWriter.write(rows.build()));
    String text = "input news\nbar 1d\noutput x = last(news.%s) == \"S\"".formatted(column);
    var binding = new DatasetBinding(ContentHash.ZERO, SCHEMA);
    Plan plan =
        FlowCompiler.compile(FlowSource.of(text), Map.of(), _ -> Optional.of(binding)).plan();
    var byteCount = new AtomicLong();

    BarBlockComputer.computeBlocks(
        BarBlockPlanner.planGroups(plan, segments.getManifests(), 1, 1).getFirst(),
        segments,
        byteCount::set);

    assertThat(byteCount).hasPositiveValue();
    assertThat(byteCount.get() >> 20).isEqualTo(expectedMibCount);
  }
}
