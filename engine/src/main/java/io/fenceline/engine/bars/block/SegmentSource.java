package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Lists the segments of a plan's inputs by event time, because a long feed has millions. */
@FunctionalInterface
public interface SegmentSource {
  /** At least the segments that can have an event time in (afterTime, throughTime]. */
  record Listing(List<SegmentRef> segments, long afterTime, long throughTime) {
    public static Listing ofAll(List<SegmentRef> segments) {
      return new Listing(segments, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public boolean covers(long otherAfterTime, long otherThroughTime) {
      return afterTime <= otherAfterTime && otherThroughTime <= throughTime;
    }
  }

  /** Returns a listing that covers (afterTime, throughTime]. */
  Listing listSegments(Input input, long afterTime, long throughTime);

  /** Returns the source of all segments, which are given by dataset name. */
  static SegmentSource of(Map<String, List<SegmentRef>> segments) {
    return (input, _, _) -> Listing.ofAll(segments.getOrDefault(input.name(), List.of()));
  }

  /**
   * Returns a time at or before which no event of {@code input} affects a window from {@code
   * window} on, or the maximum if no aggregate reads the input.
   */
  static long findExpiryTime(Plan plan, Input input, long window) {
    Schedule schedule = plan.getSchedule();
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    long expiryTime = Long.MAX_VALUE;
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      long firstBar = schedule.getLastBarOfWindow(window) - lookbacks.applyAsInt(aggregate);
      long startTime = schedule.getBarStart(Math.max(schedule.getFirstBar(), firstBar));
      for (var reach : new InputUsage(List.of(aggregate)).getReaches().entrySet()) {
        if (reach.getKey().name().equals(input.name())) {
          expiryTime =
              Math.min(expiryTime, Schedule.subtractSaturating(startTime, reach.getValue()));
        }
      }
    }
    return expiryTime;
  }

  /**
   * As {@link BarBlockPlanner#planGroups}. A block can extend beyond the bars that the windows
   * read, so the listed range is doubled until each group has all segments that affect it.
   */
  default List<BarBlockGroup> planGroups(
      Plan plan, KeyBucket bucket, long firstWindow, long lastWindow) {
    Map<String, Input> inputs = new HashMap<>();
    new InputUsage(plan.getAggregates())
        .getReaches()
        .keySet()
        .forEach(input -> inputs.put(input.name(), input));
    Schedule schedule = plan.getSchedule();
    long endTime = schedule.getBarEnd(schedule.getLastBarOfWindow(lastWindow));
    Map<String, Listing> listings = new HashMap<>();
    inputs.forEach((name, input) ->
        listings.put(name, listSegments(input, findExpiryTime(plan, input, firstWindow), endTime)));
    while (true) {
      Map<String, List<SegmentRef>> segments = new HashMap<>();
      listings.forEach((name, listing) -> segments.put(name, listing.segments()));
      List<BarBlockGroup> groups =
          BarBlockPlanner.planGroups(plan, segments, bucket, firstWindow, lastWindow);
      Set<String> incompleteNames = findIncompleteListings(groups, listings);
      if (incompleteNames.isEmpty()) {
        return groups;
      }
      for (String name : incompleteNames) {
        Listing listing = requireNonNull(listings.get(name));
        long margin =
            (long) Math.max(1, ((double) listing.throughTime() - listing.afterTime()) / 2);
        listings.put(
            name,
            listSegments(
                requireNonNull(inputs.get(name)),
                Schedule.subtractSaturating(listing.afterTime(), margin),
                BarRange.addSaturating(listing.throughTime(), margin)));
      }
    }
  }

  private static Set<String> findIncompleteListings(
      List<BarBlockGroup> groups, Map<String, Listing> listings) {
    Set<String> names = new HashSet<>();
    if (listings.values().stream().allMatch(each -> each.covers(Long.MIN_VALUE, Long.MAX_VALUE))) {
      return names;
    }
    for (BarBlockGroup group : groups) {
      long firstBar = group.extent().firstBar();
      long startTime = group.schedule().getBarStart(firstBar);
      long endTime = group.schedule().getBarEnd(firstBar + group.extent().barCount() - 1);
      new InputUsage(group.aggregates())
          .getReaches()
          .forEach((input, reach) -> {
            if (!requireNonNull(listings.get(input.name()))
                .covers(Schedule.subtractSaturating(startTime, reach), endTime)) {
              names.add(input.name());
            }
          });
    }
    return names;
  }
}
