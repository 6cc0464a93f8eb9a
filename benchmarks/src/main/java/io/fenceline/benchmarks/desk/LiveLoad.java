package io.fenceline.benchmarks.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The desk's streams. One in 50 is wide, and two in five of those look back ten sessions. */
final class LiveLoad {
  private static final int STREAMS_PER_WIDE_STREAM = 50;

  /** Ten sessions fit the 30 recorded minutes. With one-second bars, each has 180 bars. */
  private static final long SESSION_DURATION = 3 * Times.MINUTE;

  private final TrialClock clock;
  private final List<DeskStream> streams = new ArrayList<>();

  /** Schedules the streams' starts evenly over the first third of the warm-up. */
  LiveLoad(
      FencelineClient admin,
      Supplier<FencelineClient> analysts,
      FlowGenerator generator,
      TrialClock clock,
      int streamCount,
      int warmUpSeconds) {
    this.clock = clock;
    String calendarName = addCalendar(admin, clock.originTime(), SESSION_DURATION);
    for (int index = 0; index < streamCount; index++) {
      boolean isWide = index % STREAMS_PER_WIDE_STREAM == 1;
      String flow =
          !isWide
              ? generator.generateWatchlist()
              : index / STREAMS_PER_WIDE_STREAM % 5 % 2 == 1
                  ? generator.generateSessionStream(calendarName)
                  : generator.generateWideStream();
      var stream = new DeskStream(analysts.get(), flow, isWide, clock);
      streams.add(stream);
      var _ =
          clock.scheduleTask(warmUpSeconds * (index / 3.0 / streamCount - 1), stream::followRun);
    }
  }

  List<DeskStream> getStreams() {
    return streams;
  }

  /** Stops each stream once it has delivered {@code lastSecond}, has failed, or is out of time. */
  void stopStreams(int lastSecond, double deadlineSecond) {
    clock.waitUntil(lastSecond);
    while (clock.getSecond() < deadlineSecond
        && streams.stream()
            .anyMatch(stream ->
                stream.findError().isEmpty()
                    && Double.isInfinite(stream.getLagSeconds(lastSecond)))) {
      clock.waitUntil(clock.getSecond() + 0.1);
    }
    streams.stream()
        .map(stream -> clock.scheduleTask(0, stream::stopRun))
        .toList()
        .forEach(Futures::await);
  }

  /**
   * Adds a calendar of consecutive sessions for the days around {@code time}, and returns its name.
   */
  static String addCalendar(FencelineClient admin, long time, long sessionDuration) {
    long midnight = time / Times.DAY * Times.DAY;
    var file = new StringBuilder("open,close\n");
    for (long open = midnight - Math.max(Times.DAY, 12 * sessionDuration);
        open < midnight + 2 * Times.DAY;
        open += sessionDuration) {
      file.append(Times.format(open) + "," + Times.format(open + sessionDuration) + "\n");
    }
    var name = CalendarApi.CalendarName.of("desk_" + time / Times.SECOND);
    admin.getConnection().upload(CalendarApi.ADD_CALENDAR, name, file.toString().getBytes(UTF_8));
    return name.name();
  }
}
