package io.fenceline.testing.generator;

import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.Recording;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws how much of some segments a live aggregator keeps in memory. No result may depend on it.
 */
public record RandomRecordings(TestSegments segments, SplittableRandom random) {
  /** Archives nothing, everything, or the versions up to a random one; with tails or without. */
  public Map<String, Recording> drawRecordings() {
    Map<String, Recording> recordings = new HashMap<>();
    segments.getManifests().forEach((name, list) -> recordings.put(name, drawRecording(list)));
    return recordings;
  }

  public AggregatorContext drawContext(KeyPartition partition) {
    long retention = random.nextBoolean() ? 0 : random.nextLong(5 * Times.MINUTE);
    return new AggregatorContext(
        new AggregatorKeys(partition),
        segments,
        Arena.ofAuto(),
        tasks -> tasks.parallelStream().forEach(Runnable::run),
        random.nextInt(1, 4),
        retention);
  }

  private Recording drawRecording(List<SegmentRef> list) {
    SegmentStatistics statistics = list.get(random.nextInt(list.size())).statistics();
    long archivedTime =
        switch (random.nextInt(5)) {
          case 0 -> Long.MIN_VALUE;
          case 1, 2 -> random.nextLong(statistics.minKnownTime(), statistics.maxKnownTime() + 1);
          default -> Long.MAX_VALUE;
        };
    KeyTails tails = KeyTails.NONE;
    for (int count = random.nextInt(4); count > 0; count--) {
      List<SegmentRef> subset = list.stream().filter(_ -> random.nextInt(4) > 0).toList();
      tails = tails.addSegments(subset, segments);
    }
    return new Recording(list, archivedTime, tails);
  }
}
