package io.fenceline.reference;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.RecordExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Evaluates views, record expressions and aggregates from scratch. Not thread-safe. */
final class ReferenceRecords {
  private static final Comparator<RecordVersion> RECORD_ORDER =
      Comparator.comparingLong(RecordVersion::eventTime).thenComparingLong(RecordVersion::recordId);

  private record Series(String datasetName, String key) {}

  private record Observation(long eventTime, double value) {}

  private final Schedule schedule;
  private final Map<Series, List<RecordVersion>> versions = new HashMap<>();
  private final Map<String, Schedule> flowSchedules = new HashMap<>();
  private final Map<String, Integer> stringCodes = new HashMap<>();
  private final List<String> stringsByCode = new ArrayList<>();
  private long minEventTime = Long.MAX_VALUE;

  ReferenceRecords(List<TestDataset> datasets, Schedule schedule) {
    this.schedule = schedule;
    for (TestDataset dataset : datasets) {
      if (dataset.flowSchedule() != null) {
        flowSchedules.put(dataset.name(), dataset.flowSchedule());
      }
      for (RecordVersion version : dataset.versions()) {
        versions
            .computeIfAbsent(new Series(dataset.name(), version.key()), _ -> new ArrayList<>())
            .add(version);
        minEventTime = Math.min(minEventTime, version.eventTime());
      }
    }
    // The sort is stable, so of versions with one known time, the one appended last stays last.
    versions
        .values()
        .forEach(series -> series.sort(RECORD_ORDER.thenComparingLong(RecordVersion::knownTime)));
  }

  long getMinEventTime() {
    return minEventTime;
  }

  /** Returns a number that is equal exactly for equal strings. */
  synchronized double encodeString(String text) {
    if (stringCodes.putIfAbsent(text, stringsByCode.size()) == null) {
      stringsByCode.add(text);
    }
    return requireNonNull(stringCodes.get(text));
  }

  synchronized String decodeString(double code) {
    return stringsByCode.get((int) code);
  }

  /** The records of view(T). */
  final class View {
    private final long asOfTime;

    View(long asOfTime) {
      this.asOfTime = asOfTime;
    }

    double evaluateAggregate(Node.Aggregate aggregate, String key, long bar) {
      String name = aggregate.operator().getName();
      long end = schedule.getBarEnd(bar);
      long start = name.startsWith("latest") ? end - aggregate.maxAge() : schedule.getBarStart(bar);
      Schedule flow = flowSchedules.get(aggregate.input().name());
      if (flow != null && name.startsWith("latest")) {
        long newestWindow = flow.findWindowAtOrBefore(Math.min(end, asOfTime - flow.getDelay()));
        start = Math.max(start, flow.getWindowEnd(newestWindow) - 1);
      }
      List<Observation> observations = listObservations(aggregate, key, start, end);
      if (observations.isEmpty()) {
        return Double.NaN;
      }
      return switch (name) {
        case "first" -> observations.getFirst().value();
        case "last", "latest" -> observations.getLast().value();
        case "latest_age" -> (end - observations.getLast().eventTime()) / 1e9;
        default ->
            ReferenceStatistics.reduceValues(
                name, observations.stream().mapToDouble(Observation::value).toArray());
      };
    }

    double multiplyValues(Node.Aggregate aggregate, String key, long start, long end) {
      return listObservations(aggregate, key, start, end).stream()
          .mapToDouble(Observation::value)
          .reduce(1, (left, right) -> left * right);
    }

    private List<Observation> listObservations(
        Node.Aggregate aggregate, String key, long start, long end) {
      Input input = aggregate.input();
      RecordExpression where = aggregate.where();
      return streamRecords(input, key, start, end)
          .filter(record ->
              where == null
                  || ReferenceElementwise.isTrue(evaluateExpression(where, input, record)))
          .map(record ->
              new Observation(
                  record.eventTime(), evaluateExpression(aggregate.value(), input, record)))
          .filter(observation -> Double.isFinite(observation.value()))
          .toList();
    }

    private double evaluateExpression(
        RecordExpression expression, Input input, RecordVersion record) {
      return switch (expression) {
        case RecordExpression.Constant constant -> constant.value();
        case RecordExpression.Text text -> encodeString(text.value());
        case RecordExpression.Column column ->
            switch (record.values().getOrDefault(column.name(), Double.NaN)) {
              case String text -> encodeString(text);
              case Object number -> ReferenceElementwise.toFiniteOrNull((Double) number);
            };
        case RecordExpression.InSession _ -> schedule.isInSession(record.eventTime()) ? 1 : 0;
        case RecordExpression.Time.EVENT_SECONDS ->
            ReferenceStrings.toSeconds(Times.toInstant(record.eventTime()));
        case RecordExpression.Time.KNOWN_SECONDS ->
            ReferenceStrings.toSeconds(Times.toInstant(record.getTime(input)));
        case RecordExpression.Time.EVENT_MICROS -> Math.floorDiv(record.eventTime(), 1_000);
        case RecordExpression.Elementwise(var operator, var arguments)
            when operator.getName().equals("parse_time") -> {
          double code = evaluateExpression(arguments.getFirst(), input, record);
          yield Double.isNaN(code)
              ? code
              : ReferenceStrings.parseTime(operator, decodeString(code));
        }
        case RecordExpression.Elementwise call ->
            ReferenceElementwise.evaluateCall(
                call.operator().getName(),
                call.arguments().stream()
                    .mapToDouble(argument -> evaluateExpression(argument, input, record))
                    .toArray());
        case RecordExpression.Previous(var value, long maxAge) ->
            findLastValue(
                value, input, record, maxAge, other -> RECORD_ORDER.compare(other, record) < 0);
        case RecordExpression.AsOf(var joined, var value, long maxAge) ->
            findLastValue(value, joined, record, maxAge, _ -> true);
      };
    }

    private double findLastValue(
        RecordExpression value,
        Input input,
        RecordVersion record,
        long maxAge,
        Predicate<RecordVersion> isCandidate) {
      return streamRecords(input, record.key(), record.eventTime() - maxAge, record.eventTime())
          .filter(isCandidate)
          .toList()
          .reversed()
          .stream()
          .mapToDouble(other -> evaluateExpression(value, input, other))
          .filter(Double::isFinite)
          .findFirst()
          .orElse(Double.NaN);
    }

    /** Streams the records with event times in (start, end], in record order. */
    private Stream<RecordVersion> streamRecords(Input input, String key, long start, long end) {
      if (input.keys() != null && !input.keys().contains(key)) {
        return Stream.empty();
      }
      List<RecordVersion> series = versions.getOrDefault(new Series(input.name(), key), List.of());
      List<RecordVersion> visible = new ArrayList<>();
      for (RecordVersion version :
          series.subList(
              countVersions(series, start), countVersions(series, Math.max(start, end)))) {
        if (version.getTime(input) <= asOfTime) {
          if (!visible.isEmpty() && RECORD_ORDER.compare(visible.getLast(), version) == 0) {
            visible.removeLast();
          }
          visible.add(version);
        }
      }
      return visible.stream().filter(version -> !version.deleted());
    }
  }

  /** Counts the versions whose event times are at most {@code time}. */
  private static int countVersions(List<RecordVersion> series, long time) {
    var probe = RecordVersion.of("", time, 0, Map.of());
    return ~Collections.binarySearch(
        series, probe, (version, _) -> version.eventTime() <= time ? -1 : 1);
  }
}
