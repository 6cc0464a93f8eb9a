package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the times of a request into window indexes, and refuses those that cannot be computed. */
public final class WindowResolver {
  static final long MAX_WINDOW_COUNT = 50_000_000;

  private WindowResolver() {}

  /**
   * Returns the windows of a batch or replay run. By default they reach from the first event of
   * {@code rangeInputs} to the least frontier of {@code inputs}.
   */
  static WindowRange resolveSealedWindows(
      Schedule schedule,
      List<DatasetInfo> inputs,
      List<DatasetInfo> rangeInputs,
      @Nullable Instant from,
      @Nullable Instant to) {
    requireCovered(schedule, "from", from);
    requireCovered(schedule, "to", to);
    WindowRange requested = selectWindows(schedule, from, to);
    DatasetInfo limitingInput = findLimitingInput(inputs);
    long sealedEnd = schedule.findLastSealedWindow(limitingInput.frontier()) + 1;
    if (to != null && requested.end() > sealedEnd) {
      throw createFrontierError(
          "to=%s includes a window with as-of time %s, which"
              .formatted(
                  to,
                  Times.format(
                      schedule.getAsOfTime(
                          Math.min(requested.end() - 1, schedule.getLastWindow())))),
          limitingInput);
    }
    if (from != null && to == null && Times.toNanos(from) > limitingInput.frontier()) {
      throw createFrontierError("from=" + from, limitingInput);
    }
    long end = Math.min(requested.end(), sealedEnd);
    long start =
        Math.min(end, from == null ? findFirstWindow(schedule, rangeInputs) : requested.start());
    return new WindowRange(start, end);
  }

  /** Refuses a batch or replay run of no windows, or of too many. */
  static void checkSealedWindows(
      WindowRange windows, List<DatasetInfo> inputs, @Nullable Instant from, @Nullable Instant to) {
    checkWindowCount(windows.getWindowCount());
    if (windows.isEmpty()) {
      DatasetInfo limitingInput = findLimitingInput(inputs);
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The run has no windows: none ends after %s and %s"
              .formatted(
                  from == null ? "the first record" : "from=" + from,
                  to != null
                      ? "at or before to=%s. Widen the range".formatted(to)
                      : "has its as-of time sealed. Input '%s' %s; seal it with a later --frontier"
                          .formatted(limitingInput.name(), describeFrontier(limitingInput))));
    }
  }

  static DatasetInfo findLimitingInput(List<DatasetInfo> inputs) {
    return inputs.stream().min(Comparator.comparingLong(DatasetInfo::frontier)).orElseThrow();
  }

  static String describeFrontier(DatasetInfo input) {
    return input.frontier() == DatasetInfo.NO_FRONTIER
        ? "has no frontier"
        : "is sealed only up to " + Times.format(input.frontier());
  }

  /** Returns the first window that ends at or after {@code eventTime}. */
  static long findWindowOf(Schedule schedule, long eventTime) {
    return schedule.findWindowAtOrBefore(Schedule.subtractSaturating(eventTime, 1)) + 1;
  }

  /** Returns a live run's default start, which gives it the next window of a running stream. */
  static Instant findLiveStart(Schedule schedule, long now) {
    long time = Schedule.subtractSaturating(now, schedule.getDelay());
    long firstBarStart = schedule.getBarStart(schedule.getFirstBar());
    return Times.toInstant(Math.min(now, Math.max(time, firstBarStart)));
  }

  /** Returns the windows of a live run. Only those that are already due count toward the limit. */
  static WindowRange resolveLiveWindows(Schedule schedule, @Nullable Instant from, long now) {
    requireCovered(schedule, "from", from);
    schedule.requireCovered("now", now);
    long start = schedule.findWindowAtOrBefore(Arguments.toNanos(from, now)) + 1;
    checkWindowCount(schedule.findLastSealedWindow(now) - start);
    return WindowRange.startingAt(start);
  }

  /** Returns the windows that end in (from, to]. Null is unbounded. */
  public static WindowRange selectWindows(
      Schedule schedule, @Nullable Instant from, @Nullable Instant to) {
    Arguments.checkTimeOrder(from, to);
    return new WindowRange(
        from == null
            ? WindowRange.ALL.start()
            : schedule.findWindowAtOrBefore(Times.toNanos(from)) + 1,
        to == null ? WindowRange.ALL.end() : schedule.findWindowAtOrBefore(Times.toNanos(to)) + 1);
  }

  /** Returns the end of a window, or null if the schedule has no such window. */
  public static @Nullable Instant findWindowEnd(Schedule schedule, long window) {
    return window < schedule.getFirstWindow() || window > schedule.getLastWindow()
        ? null
        : Times.toInstant(schedule.getWindowEnd(window));
  }

  /** Returns the window of the earliest record of {@code inputs}. */
  public static long findFirstWindow(Schedule schedule, List<DatasetInfo> inputs) {
    return schedule.findWindowAtOrBefore(findStartTime(inputs)) + 1;
  }

  /** Returns the time just before the first record of {@code inputs}. */
  static long findStartTime(List<DatasetInfo> inputs) {
    return Schedule.subtractSaturating(
        inputs.stream()
            .mapToLong(input -> input.statistics().minEventTime())
            .reduce(Long.MAX_VALUE, Math::min),
        1);
  }

  private static void requireCovered(Schedule schedule, String name, @Nullable Instant time) {
    if (time != null) {
      schedule.requireCovered(name, Times.toNanos(time));
    }
  }

  static void checkWindowCount(long windowCount) {
    if (windowCount > MAX_WINDOW_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The run has %d windows; the limit is %d. Narrow it with from and to"
              .formatted(windowCount, MAX_WINDOW_COUNT));
    }
  }

  private static FencelineException createFrontierError(String subject, DatasetInfo input) {
    return new FencelineException(
        ErrorCode.BEYOND_FRONTIER,
        "%s is beyond the frontier %s of dataset '%s'. Choose an earlier time, or move the frontier with 'fenceline snapshot seal --frontier'"
            .formatted(subject, Times.format(input.frontier()), input.name()));
  }
}
