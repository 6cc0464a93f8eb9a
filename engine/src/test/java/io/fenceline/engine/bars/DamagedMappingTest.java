package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Another process can change a mapped file after its checksum was verified. The reader notices that
 * afterwards, so until then it may throw or compute anything, but must not exhaust the heap.
 */
class DamagedMappingTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long MAX_ALLOCATED_BYTE_COUNT = 32 << 20;
  private static final int BAR_COUNT = 6;
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("size", ColumnType.INT64),
          new Schema.Column("venue", ColumnType.STRING));

  private final Plan plan =
      TestCatalog.of(new TestDataset("trades", SCHEMA, List.of()))
          .compileFlow(
              """
              input trades
              bar 1s
              output x = cs_mean(lag(sum(trades.size), 3), by = latest(trades.venue, 3s))
              """);
  private final EncodedSegment segment = createSegment();
  private final TestSegments segments = new TestSegments();

  @Test
  void readsDamagedBlockWithoutLargeAllocation() {
    List<BarBlockGroup> groups = planGroups();
    List<List<byte[]>> contents =
        groups.stream()
            .map(group ->
                BarBlockComputer.computeBlocks(group, segments).stream()
                    .map(block -> block.getMemory().toArray(ValueLayout.JAVA_BYTE))
                    .toList())
            .toList();

    for (byte[] content : contents.stream().flatMap(List::stream).toList()) {
      flipEachBit(
          content,
          () -> {
            List<List<BarBlock>> blocks =
                contents.stream()
                    .map(each ->
                        each.stream()
                            .map(MemorySegment::ofArray)
                            .map(BarBlock::fromMemory)
                            .toList())
                    .toList();
            var evaluator = new Evaluator(plan, new BlockBarSource(plan, groups, blocks));
            for (int window = 4; window <= BAR_COUNT; window++) {
              evaluator.evaluateWindow(window);
            }
          });
    }
  }

  @Test
  void scansDamagedSegmentWithoutLargeAllocation() {
    List<BarBlockGroup> groups = planGroups();

    flipEachBit(
        segment.bytes(),
        () ->
            groups.forEach(group ->
                BarBlockComputer.computeBlocks(
                    group, _ -> Segment.open(segment.bytes(), segment.statistics()))));
  }

  private List<BarBlockGroup> planGroups() {
    segments.addSegment("trades", segment);
    return BarBlockPlanner.planGroups(plan, segments.getManifests(), 4, BAR_COUNT);
  }

  /** Flips the bits that make a count large, but not negative. */
  private static void flipEachBit(byte[] content, Runnable reader) {
    reader.run();
    for (int index = 0; index < content.length; index++) {
      for (int bit : new int[] {1, 8, 64}) {
        content[index] ^= (byte) bit;
        long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
        try {
          reader.run();
        } catch (RuntimeException _) {
          // The worker then finds the damage, and retries the attempt.
        } catch (OutOfMemoryError e) {
          throw new AssertionError("bit=%d of index=%d".formatted(bit, index), e);
        }
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startByteCount)
            .as("bit=%d of index=%d", bit, index)
            .isLessThan(MAX_ALLOCATED_BYTE_COUNT);
        content[index] ^= (byte) bit;
      }
    }
  }

  private static EncodedSegment createSegment() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (long bar = 1; bar <= BAR_COUNT; bar++) {
      for (int key = 0; key < 5; key++) {
        for (int version = 0; version <= (bar + key) % 2; version++) {
          rows.addRow("K" + key, bar * SECOND, 0, (bar + 2L * version) * SECOND, false)
              .setLong(0, bar * key + version)
              .setString(1, "V" + (bar + key) % 3);
        }
      }
    }
    return SegmentWriter.write(rows.build());
  }
}
