package io.fenceline.engine.bars;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentSourceTest {
  private static final int SEGMENT_COUNT = 20_000;

  /** The row count decides whether a block is much longer than the windows, or much shorter. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "sum(trades.size); 10",
        "ts_sum(sum(trades.size), 300); 100000",
        "latest(trades.size, 20m); 1000",
        "sum(previous(trades.size, 5m)) + lag(sum(trades.size), 900); 400000"
      })
  void plansTheBlocksOfTheWholeManifestFromPartOfIt(String output, int rowCount) {
    Plan plan = AggregatorFixture.compileOutput(output);
    List<SegmentRef> segments =
        IntStream.range(0, SEGMENT_COUNT)
            .mapToObj(index -> createSegment(index, rowCount))
            .toList();
    var maxListedCount = new AtomicInteger();
    SegmentSource source =
        (_, afterTime, throughTime) -> {
          List<SegmentRef> listed =
              segments.stream()
                  .filter(each -> each.statistics().overlapsEventTimes(afterTime, throughTime))
                  .toList();
          maxListedCount.accumulateAndGet(listed.size(), Math::max);
          return new SegmentSource.Listing(listed, afterTime, throughTime);
        };

    for (long window : List.of(5L, 77_777L, 131_072L, 199_990L)) {
      assertThat(source.planGroups(plan, KeyBucket.ALL, window, window + 3))
          .isNotEmpty()
          .isEqualTo(
              BarBlockPlanner.planGroups(plan, Map.of("trades", segments), window, window + 3));
    }
    assertThat(maxListedCount).hasValueLessThan(SEGMENT_COUNT / 8);
  }

  /** Each third segment also has rows that are 10 minutes late. */
  private static SegmentRef createSegment(int index, int rowCount) {
    long endTime = (index + 1L) * 10 * Times.SECOND;
    long startTime = endTime - (index % 3 == 0 ? 600 : 10) * Times.SECOND + 1;
    return new SegmentRef(
        new BlobRef(
            new BlobId(GroupId.CATALOG, "trades", 1, index), ContentHash.ZERO, 1, List.of()),
        new SegmentStatistics(rowCount, 10, startTime, endTime, endTime, endTime, index, index));
  }
}
