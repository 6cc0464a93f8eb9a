package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event;
import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.HashesRead;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Span;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A response that showed a run's windows through {@code cursor}, when it could have shown them
 * through {@code limit}.
 */
record CursorObservation(
    Span span, String runId, boolean isStatus, boolean hasWindows, long cursor, long limit) {
  /** Returns each run's observations, in the order of their arrival. */
  private static Collection<List<CursorObservation>> groupByRun(History history) {
    return history.events().stream()
        .flatMap(event -> Stream.ofNullable(fromEvent(event)))
        .sorted(Comparator.comparingLong(observation -> observation.span().receiveTime()))
        .collect(Collectors.groupingBy(CursorObservation::runId))
        .values();
  }

  /** Reports each response that lacks a window which a response before its request had shown. */
  static void findRegressions(
      History history,
      Predicate<CursorObservation> earlierFilter,
      Predicate<CursorObservation> laterFilter,
      Consumer<String> violations) {
    for (List<CursorObservation> observations : groupByRun(history)) {
      NavigableMap<Long, CursorObservation> maxima = new TreeMap<>();
      for (CursorObservation observation : observations) {
        Map.Entry<Long, CursorObservation> earlier = maxima.lowerEntry(observation.span.sendTime());
        if (earlier != null
            && laterFilter.test(observation)
            && observation.cursor < Math.min(observation.limit, earlier.getValue().cursor)) {
          violations.accept(
              "%s lacks windows of the earlier %s".formatted(observation, earlier.getValue()));
        }
        if (observation.hasWindows
            && earlierFilter.test(observation)
            && (maxima.isEmpty() || observation.cursor > maxima.lastEntry().getValue().cursor)) {
          maxima.put(observation.span.receiveTime(), observation);
        }
      }
    }
  }

  private static @Nullable CursorObservation fromEvent(Event event) {
    return switch (event) {
      case RunStatus status ->
          new CursorObservation(
              status.span(), status.runId(), true, true, status.publishedThrough(), Long.MAX_VALUE);
      case HashesRead read ->
          new CursorObservation(
              read.span(),
              read.runId(),
              false,
              !read.windowEnds().isEmpty(),
              read.windowEnds().isEmpty() ? read.from() : read.windowEnds().getLast(),
              read.to());
      case Delivery delivery ->
          new CursorObservation(
              delivery.span(),
              delivery.runId(),
              false,
              true,
              delivery.windowEnd(),
              delivery.windowEnd());
      default -> null;
    };
  }
}
