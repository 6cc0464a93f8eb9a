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
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** Bars of a day have one partition. A list of keys makes the source gather its cells. */
  @ParameterizedTest
  @CsvSource({"1s, 1", "1s, 3", "1d, 1", "1d, 3", "1d, 20"})
  void packedDecimalsKeepTheirBitsInFewerBytes(String barText, int keyStep) {
    String keys =
        IntStream.range(0, KEY_COUNT / keyStep)
            .mapToObj(index -> "\"K" + index * keyStep + "\"")
            .collect(Collectors.joining(", "));
    var catalog = TestCatalog.of(new TestDataset("trades", AggregatorFixture.SCHEMA, List.of()));
    String flow = "input trades %s\nbar " + barText + "\noutput x = last(trades.price)";
    Plan plan = catalog.compileFlow(flow.formatted(""));
    long duration = plan.getSchedule().getBarDuration();
    var random = new SplittableRandom(1);
    var rows = new RecordBatchBuilder(AggregatorFixture.SCHEMA);
    List<Map<String, Double>> expected = new ArrayList<>();
    int cellCount = 0;
    for (long bar = 1; bar <= BAR_COUNT; bar++) {
      expected.add(new HashMap<>());
      for (int key = 0; key < KEY_COUNT; key++) {
        double price = random.nextInt(-1_000_000, 1_000_000) / (bar == BAR_COUNT ? 1e4 : 1e2);
        boolean hasCell = random.nextInt(1, BAR_COUNT) < bar;
        if (hasCell) {
          rows.addRow("K" + key, bar * duration, 0, bar * duration, false).setDouble(1, price);
          cellCount++;
        }
        if (key % keyStep == 0) {
          expected.getLast().put("K" + key, hasCell ? price : Double.NaN);
        }
      }
    }
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(rows.build()));
    var groups = BarBlockPlanner.planGroups(plan, segments.getManifests(), 1, BAR_COUNT);
    BarBlock block = BarBlockComputer.computeBlocks(groups.getFirst(), segments).getFirst();
    Plan narrow = catalog.compileFlow(flow.formatted("keys [" + keys + "]"));
    var group = groups.getFirst().withAggregates(narrow.getAggregates());
    var source = new BlockBarSource(narrow, List.of(group), List.of(List.of(block)));

    assertThat(block.getByteCount()).isLessThan(Double.BYTES * cellCount);
    for (int bar = 1; bar <= BAR_COUNT; bar++) {
      assertThat(readCells(source, bar)).isEqualTo(expected.get(bar - 1));
    }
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
