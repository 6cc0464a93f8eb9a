package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockPartitionTest {
  private static final int KEY_COUNT = 1_500;
  private static final int BAR_COUNT = 40;
  private static final int PARTITION_COUNT = 16;

  /** The bars range from empty to full, so that some have both dense and sparse partitions. */
  @ParameterizedTest
  @ValueSource(strings = {"sum(trades.size)", "latest(trades.size, 3s)"})
  void partitionHasTheBytesOfItsBucketsOwnScan(String aggregate) {
    var random = new SplittableRandom(1);
    var rows = new RecordBatchBuilder(AggregatorFixture.SCHEMA);
    for (long bar = 1; bar <= BAR_COUNT; bar++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        long delay = random.nextInt(50) == 0 ? 2 * SECOND : 0;
        if (random.nextInt(1, BAR_COUNT) < bar) {
          rows.addRow("K" + key, bar * SECOND, 0, bar * SECOND + delay, false)
              .setLong(0, random.nextInt(100));
        }
      }
    }
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(rows.build()));
    Plan plan = AggregatorFixture.compileOutput("lag(%s, 5)".formatted(aggregate));
    List<BarBlock> blocks =
        IntStream.rangeClosed(-1, PARTITION_COUNT - 1)
            .mapToObj(index -> index < 0 ? KeyBucket.ALL : new KeyBucket(index, PARTITION_COUNT))
            .map(bucket -> BarBlockPlanner.planGroups(plan, segments.getManifests(), bucket, 9, 40))
            .map(groups -> BarBlockComputer.computeBlocks(groups.getFirst(), segments).getFirst())
            .toList();

    for (int index = 0; index < PARTITION_COUNT; index++) {
      var bucket = new KeyBucket(index, PARTITION_COUNT);
      assertThat(
              blocks.getFirst().getBucketMemory(bucket).mismatch(blocks.get(index + 1).getMemory()))
          .as("bucket %d", index)
          .isEqualTo(-1);
    }
    assertPartitionsJoinToRows(plan, segments, blocks);
  }

  /** {@code blocks} has the block of all keys, and then that of each bucket. */
  private static void assertPartitionsJoinToRows(
      Plan plan, TestSegments segments, List<BarBlock> blocks) {
    var groups = BarBlockPlanner.planGroups(plan, segments.getManifests(), 9, 40);
    List<BlockBarSource> sources =
        blocks.stream()
            .map(block -> new BlockBarSource(plan, groups, List.of(List.of(block))))
            .toList();
    for (int bar = 1; bar <= BAR_COUNT; bar++) {
      Map<String, Double> expected = new HashMap<>();
      for (BlockBarSource source : sources.subList(1, sources.size())) {
        expected.putAll(readCells(source, bar));
      }
      assertThat(readCells(sources.getFirst(), bar)).isEqualTo(expected);
    }
  }

  private static Map<String, Double> readCells(BlockBarSource source, long bar) {
    double[] row = new double[source.getKeyCount()];
    source.readBar(0, bar, row);
    return IntStream.range(0, row.length)
        .boxed()
        .collect(Collectors.toMap(source::getKey, slot -> row[slot]));
  }
}
