package io.fenceline.engine.evaluation;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.TrimmedScan;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrimmedScanTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 100);
  private static final int SEGMENT_COUNT = 40;
  private static final long FIRST_WINDOW = (1 << 16) + 1; // The first bar of a block.
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("x", ColumnType.FLOAT64),
          new Schema.Column("venue", ColumnType.STRING));
  private static final String OUTPUTS =
      """
      output a = latest(trades.x, MAX_AGE)
      output b = lag(latest(trades.x, MAX_AGE, where = trades.x > 0.97), 20)
      output c = lag(latest_age(trades.x, MAX_AGE, where = trades.venue == "V1"), 3)
      output d = ts_sum(sum(previous(previous(trades.x, MAX_AGE), 100s)), 20, min_count = 1)
      output e = sum(trades.x * asof(if(quotes.x > 0.9, quotes.x, null), MAX_AGE))
      output f = lag(latest(trades.x * asof(previous(quotes.x, 50s), MAX_AGE), 300s), 10)
      output g = cs_sum(latest(trades.x, MAX_AGE), by = latest(trades.venue, MAX_AGE))
      output h = count(trades.x)
      """;

  @Test
  void changesNoHash() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      TestSegments segments =
          createSegments(random, random.nextInt(1, 2 << random.nextInt(8)), random.nextInt(20));
      Plan plan = compileOutputs(OUTPUTS.replace("MAX_AGE", random.nextInt(1, 600) + "s"));

      assertThat(
              computeHashes(
                  plan,
                  segments,
                  group -> TrimmedScan.computeBlocks(group, segments, Long.MAX_VALUE, _ -> {})))
          .as("seed=%d", seed)
          .isEqualTo(
              computeHashes(
                  plan, segments, group -> BarBlockComputer.computeBlocks(group, segments)));
    }
  }

  @Test
  void keepsOnlyTheEarlierRowsThatTheFoldReads() {
    TestSegments segments = createSegments(new SplittableRandom(1), 2000, 0);

    assertThat(scanLastGroup("latest(trades.x, 1h)", segments)).hasSize(1);
    assertThatThrownBy(() -> scanLastGroup("latest(trades.x, 1h, where = trades.x > 1)", segments))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);
  }

  /** Allows half of the size of the dataset. */
  private static List<BarBlock> scanLastGroup(String output, TestSegments segments) {
    Plan plan = compileOutputs("output a = " + output);
    BarBlockGroup group =
        BarBlockPlanner.planGroups(plan, segments.getManifests(), FIRST_WINDOW, FIRST_WINDOW)
            .getLast();
    long byteCount =
        segments.getManifests().get("trades").stream()
            .mapToLong(each -> each.blob().byteCount())
            .sum();
    return TrimmedScan.computeBlocks(group, segments, byteCount / 2, _ -> {});
  }

  private static List<ContentHash> computeHashes(
      Plan plan, TestSegments segments, Function<BarBlockGroup, List<BarBlock>> scanner) {
    long lastWindow = FIRST_WINDOW + 60;
    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(plan, segments.getManifests(), FIRST_WINDOW, lastWindow);
    var evaluator =
        new Evaluator(
            plan, new BlockBarSource(plan, groups, groups.stream().map(scanner).toList()));
    return LongStream.rangeClosed(FIRST_WINDOW, lastWindow)
        .mapToObj(window -> evaluator.evaluateWindow(window).computeHash())
        .toList();
  }

  /** Each segment covers 10 s, and most precede the first window. Equal times are revisions. */
  private static TestSegments createSegments(
      SplittableRandom random, int rowCount, int latePercent) {
    var segments = new TestSegments();
    for (String name : List.of("trades", "quotes")) {
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        var rows = new RecordBatchBuilder(SCHEMA);
        long firstSecond = FIRST_WINDOW + 10L * (index - SEGMENT_COUNT) + 45;
        for (int row = 0; row < rowCount; row++) {
          long second = firstSecond + random.nextInt(10);
          boolean isLate = random.nextInt(100) < latePercent;
          long eventTime = (isLate ? second - random.nextInt(200) : second) * SECOND;
          long knownTime = (isLate ? second + random.nextInt(200) : second) * SECOND;
          String key = "K" + random.nextInt(1 + random.nextInt(8));
          rows.addRow(
                  key,
                  eventTime,
                  random.nextInt(3),
                  knownTime - (long) index * rowCount - row,
                  random.nextInt(10) == 0)
              .setString(1, "V" + random.nextInt(5));
          if (random.nextInt(5) > 0) {
            rows.setDouble(0, random.nextDouble());
          }
        }
        segments.addSegment(name, SegmentWriter.write(rows.build()));
      }
    }
    return segments;
  }

  private static Plan compileOutputs(String outputs) {
    return FlowCompiler.compile(
            FlowSource.of("input trades\ninput quotes\nbar 1s\n" + outputs),
            Map.of(),
            name -> Optional.of(new DatasetBinding(ContentHash.of(name), SCHEMA)))
        .plan();
  }
}
