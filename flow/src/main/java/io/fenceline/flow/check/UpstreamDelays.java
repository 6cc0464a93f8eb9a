package io.fenceline.flow.check;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.Optional;

/** Finds a read of an upstream flow that is always null, because its windows come too late. */
final class UpstreamDelays {
  /** Covers a year of sessions, in which a calendar repeats itself closely enough. */
  private static final int SAMPLE_COUNT = 256;

  private UpstreamDelays() {}

  static Optional<Input> findLateInput(Plan plan) {
    // For each node, the least over its readers of the greatest age at which one reads it.
    long[] ages = new long[plan.getNodes().size()];
    Arrays.fill(ages, Long.MAX_VALUE);
    plan.streamRootIds().forEach(id -> ages[id] = 0);
    for (int id = ages.length - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      long age = node instanceof Node.Release ? 0 : ages[id] + plan.getReach(id);
      node.arguments().forEach(argument -> ages[argument] = Math.min(ages[argument], age));
      if (node instanceof Node.Aggregate aggregate
          && aggregate.input().upstream() != null
          && aggregate.input().upstream().getSchedule().getDelay() > plan.getSchedule().getDelay()
          && isAlwaysLate(
              plan.getSchedule(),
              aggregate.input().upstream().getSchedule(),
              aggregate.maxAge(),
              ages[id])) {
        return Optional.of(aggregate.input());
      }
    }
    return Optional.empty();
  }

  /** Tests, for many bars, the upstream window that is known earliest among those that it reads. */
  private static boolean isAlwaysLate(Schedule reader, Schedule upstream, long maxAge, long age) {
    long time = Math.max(findStartTime(reader), findStartTime(upstream));
    boolean hasRead = false;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long window = upstream.findWindowAtOrBefore(time) + 1;
      if (window > upstream.getLastWindow()) {
        break;
      }
      long windowEnd = upstream.getWindowEnd(window);
      long firstBar = reader.findBar(windowEnd);
      long lastBar = maxAge == 0 ? firstBar : reader.findBar(windowEnd + maxAge) - 1;
      if (Math.max(firstBar, lastBar + age) > reader.getLastBar()) {
        break;
      }
      if (lastBar < firstBar) {
        time = reader.getBarEnd(firstBar) - maxAge;
      } else if (upstream.getAsOfTime(window)
          <= reader.getBarEnd(lastBar + age) + reader.getDelay()) {
        return false;
      } else {
        hasRead = true;
        time = reader.getBarEnd(firstBar);
      }
    }
    return hasRead;
  }

  private static long findStartTime(Schedule schedule) {
    return schedule.getCalendar() == null ? 0 : schedule.getBarEnd(schedule.getFirstBar());
  }
}
