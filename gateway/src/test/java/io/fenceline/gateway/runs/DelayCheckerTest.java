package io.fenceline.gateway.runs;

import static io.fenceline.core.Times.HOUR;
import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.gateway.runs.SegmentTimes.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayCheckerTest {
  @Test
  void ignoresTheSlowFirstSecondsOfAFeed() {
    var first = new Sample("A", 900 * MILLISECOND, 1_300 * MILLISECOND);
    var later = new Sample("A", 20 * SECOND, 20_400 * MILLISECOND);

    assertThat(DelayChecker.omitFeedStart(List.of(first, later))).containsExactly(later);
  }

  @Test
  void keepsAFirstDeliveryThatIsLaterThanAStartExplains() {
    List<Sample> closes = List.of(new Sample("A", 16 * HOUR, 17 * HOUR));

    assertThat(DelayChecker.omitFeedStart(closes)).isEqualTo(closes);
  }
}
