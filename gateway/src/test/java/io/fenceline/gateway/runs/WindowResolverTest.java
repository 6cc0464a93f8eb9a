package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowResolverTest {
  private static final Schedule DELAYED_MINUTES =
      new Schedule(null, Times.MINUTE, Times.MINUTE, 2 * Times.SECOND);
  private static final List<DatasetInfo> INPUTS =
      List.of(createDataset("trades", 600, 1_800), createDataset("quotes", 601, 1_201));

  private static DatasetInfo createDataset(
      String name, long firstEventSecond, long frontierSecond) {
    long first = firstEventSecond * Times.SECOND;
    return new DatasetInfo(
        name,
        ContentHash.of(name),
        0,
        Schema.of(),
        frontierSecond * Times.SECOND,
        false,
        ContentHash.ZERO,
        new DatasetStatistics(1, first, first, first, first, 1, 0),
        null);
  }

  private static WindowRange resolveWindows(Integer fromSecond, Integer toSecond) {
    return WindowResolver.resolveSealedWindows(
        DELAYED_MINUTES,
        INPUTS,
        INPUTS,
        fromSecond == null ? null : Instant.ofEpochSecond(fromSecond),
        toSecond == null ? null : Instant.ofEpochSecond(toSecond));
  }

  @Test
  void defaultsToTheFirstEventAndTheLowestFrontierLessTheDelay() {
    assertThat(resolveWindows(null, null)).isEqualTo(new WindowRange(10, 20));
  }

  @Test
  void excludesFromAndIncludesTo() {
    assertThat(resolveWindows(660, 780)).isEqualTo(new WindowRange(12, 14));
    assertThat(resolveWindows(659, 779)).isEqualTo(new WindowRange(11, 13));
    assertThat(resolveWindows(1_201, null).isEmpty()).isTrue();
  }

  @Test
  void refusesAWindowWhoseAsOfTimeIsBeyondAFrontier() {
    assertThat(resolveWindows(null, 1_199)).isEqualTo(new WindowRange(10, 20));
    assertThatThrownBy(() -> resolveWindows(null, 1_200))
        .hasMessageContainingAll("00:20:02Z", "00:20:01Z", "quotes");
    assertThatThrownBy(() -> resolveWindows(1_202, null))
        .hasMessageContaining("beyond the frontier");
  }

  @Test
  void refusesReversedAndHugeRanges() {
    assertThatThrownBy(() -> resolveWindows(700, 699)).hasMessageContaining("is after to");
    assertThatThrownBy(() ->
            WindowResolver.checkSealedWindows(new WindowRange(-60_000_000, 20), INPUTS, null, null))
        .hasMessageContaining("the limit is " + WindowResolver.MAX_WINDOW_COUNT);
  }

  @Test
  void clampsDefaultsToTheCalendarAndRefusesExplicitBoundsOutsideIt() {
    var calendar =
        new Calendar(new long[] {10 * Times.DAY}, new long[] {10 * Times.DAY + 3 * Times.HOUR});
    var schedule = new Schedule(calendar, Times.HOUR, Times.HOUR, 0);
    List<DatasetInfo> inputs = List.of(createDataset("trades", 0, 30 * 86_400));

    assertThat(WindowResolver.resolveSealedWindows(schedule, inputs, inputs, null, null))
        .isEqualTo(new WindowRange(0, 3));
    assertThatThrownBy(() ->
            WindowResolver.resolveSealedWindows(schedule, inputs, inputs, Instant.EPOCH, null))
        .hasMessageContaining("outside the flow's calendar");
  }
}
