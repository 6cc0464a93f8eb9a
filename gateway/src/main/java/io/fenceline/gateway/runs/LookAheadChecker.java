package io.fenceline.gateway.runs;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.flows.BoundFlow;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Refuses a submitted flow whose {@link RestatedLags} are likely to look ahead. Runs of stored
 * flows are not checked.
 */
final class LookAheadChecker {
  private static final int SAMPLED_WINDOW_COUNT = 101;

  private LookAheadChecker() {}

  /** Throws a {@code CompileException} at the first lag that reads a usually late input. */
  static void checkLateInputs(BoundFlow flow, InputTimes inputTimes) {
    Schedule schedule = flow.plan().getSchedule();
    for (Input input : flow.plan().getInputs()) {
      RestatedLags.Call call = flow.restatedLags().callsByInput().get(input.name());
      if (call != null) {
        Upstream upstream = input.upstream();
        OptionalLong lateness =
            upstream == null
                ? inputTimes.findUsualLateness(flow.getDataset(input), schedule)
                : findUsualLateness(upstream.getSchedule(), schedule);
        if (lateness.isPresent()) {
          long nanos = lateness.getAsLong();
          throw call.createLateInputError(
              input.getLabel(), Times.formatDuration(nanos, nanos / 20));
        }
      }
    }
  }

  /** As {@link DatasetDelays#findUsualLateness}, for the first windows that both schedules have. */
  static OptionalLong findUsualLateness(Schedule upstream, Schedule reader) {
    long firstWindow =
        upstream.findWindowAtOrBefore(Math.max(findStart(upstream), findStart(reader))) + 1;
    long[] latenesses =
        LongStream.rangeClosed(firstWindow, upstream.getLastWindow())
            .limit(SAMPLED_WINDOW_COUNT)
            .filter(window -> reader.findBar(upstream.getWindowEnd(window)) <= reader.getLastBar())
            .map(window ->
                upstream.getAsOfTime(window)
                    - reader.getBarEnd(reader.findBar(upstream.getWindowEnd(window))))
            .sorted()
            .toArray();
    return LongStream.of(latenesses)
        .skip(Math.max(0, latenesses.length - 1) / 2)
        .limit(1)
        .filter(median -> DatasetDelays.isOverOneBarLate(reader, median))
        .findFirst();
  }

  private static long findStart(Schedule schedule) {
    return schedule.getCalendar() == null ? 0 : schedule.getBarStart(schedule.getFirstBar());
  }
}
