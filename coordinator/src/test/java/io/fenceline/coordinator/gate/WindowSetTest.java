package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.WindowRange;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowSetTest {
  @Test
  void agreesWithBitSet() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var windows = new WindowSet();
      var expected = new BitSet();
      for (int step = 0; step < 50; step++) {
        WindowRange changed = generateRange(random);
        boolean isAdded = random.nextBoolean();
        Consumer<WindowRange> change = isAdded ? windows::add : windows::remove;
        change.accept(changed);
        expected.set((int) changed.start(), (int) changed.end(), isAdded);

        WindowRange probe = generateRange(random);
        List<Long> absent =
            expandRange(probe).filter(index -> !expected.get(index.intValue())).toList();
        assertThat(windows.listGaps(probe).stream().flatMap(WindowSetTest::expandRange))
            .as("seed %d", seed)
            .isEqualTo(absent);
        assertThat(windows.countWindows(probe)).isEqualTo(probe.getWindowCount() - absent.size());
        assertThat(windows.contains(probe)).isEqualTo(absent.isEmpty());
        assertThat(windows.findFirstAbsent(probe.start()))
            .isEqualTo(expected.nextClearBit((int) probe.start()));
      }
    }
  }

  private static WindowRange generateRange(SplittableRandom random) {
    long start = random.nextInt(60);
    return new WindowRange(start, start + random.nextInt(15));
  }

  private static Stream<Long> expandRange(WindowRange range) {
    return LongStream.range(range.start(), range.end()).boxed();
  }
}
