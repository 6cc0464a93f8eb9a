package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.FlowShape;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.ResultRow;
import io.fenceline.testing.faults.history.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes a window of {@link FlowSpec} from scratch. All sums are exact. Thread-safe. */
final class WindowOracle {
  /** The values that are not null, by key. */
  private record Outputs(
      Map<String, Double> totals, Map<String, Double> counts, Map<String, Double> lastValues) {}

  private final Map<FlowSpec, List<Map<String, Double>>> balancesByBar = new HashMap<>();

  /** By event time and record id, each record's versions in append order. */
  private final NavigableMap<Long, SortedMap<Long, List<Version>>> records = new TreeMap<>();

  WindowOracle(List<Version> versions) {
    for (Version version : versions) {
      records
          .computeIfAbsent(version.eventTime(), _ -> new TreeMap<>())
          .computeIfAbsent(version.recordId(), _ -> new ArrayList<>())
          .add(version);
    }
  }

  List<ResultRow> computeRows(FlowSpec flow, long windowEnd) {
    Outputs outputs = computeOutputs(flow, windowEnd);
    double maxTotal = outputs.totals.values().stream().reduce(Math::max).orElse(Double.NaN);
    return Stream.of(outputs.totals, outputs.counts, outputs.lastValues)
        .flatMap(values -> values.keySet().stream())
        .distinct()
        .sorted()
        .map(key -> {
          double total = outputs.totals.getOrDefault(key, Double.NaN);
          return new ResultRow(
              windowEnd,
              key,
              List.of(
                  total,
                  outputs.counts.getOrDefault(key, Double.NaN),
                  outputs.lastValues.getOrDefault(key, Double.NaN),
                  total - maxTotal + flow.offset()));
        })
        .toList();
  }

  private Outputs computeOutputs(FlowSpec flow, long windowEnd) {
    List<Version> lastBar = listBars(flow, windowEnd, 1);
    Map<String, Double> counts = reduceByKey(lastBar, _ -> 1, Double::sum);
    return switch (flow.shape()) {
      case SUM ->
          new Outputs(
              sumValues(listBars(flow, windowEnd, flow.lookback())),
              counts,
              findLastValues(lastBar));
      case LATEST ->
          new Outputs(
              sumValues(listBars(flow, windowEnd, flow.lookback())),
              counts,
              findLastValues(
                  listBars(flow, windowEnd, FlowShape.MAX_AGE_LOOKBACK_COUNT * flow.lookback())));
      case UNIVERSE -> computeUniverseOutputs(flow, windowEnd, counts);
      case READER -> {
        Map<String, Double> totals = new HashMap<>();
        for (int age = 0; age < FlowShape.READER_BAR_COUNT; age++) {
          addValues(
              totals,
              sumValues(listBars(flow, windowEnd - age * flow.getBarNanos(), flow.lookback())));
        }
        yield new Outputs(totals, counts, findLastValues(lastBar));
      }
      case STATE -> new Outputs(computeBalances(flow, windowEnd), counts, findLastValues(lastBar));
    };
  }

  /** Selects the universe of each bar of the lookback from the records known at the window. */
  private Outputs computeUniverseOutputs(
      FlowSpec flow, long windowEnd, Map<String, Double> counts) {
    Map<String, NavigableMap<Long, Double>> volumesByAge = new TreeMap<>();
    for (Version version :
        listBars(flow, windowEnd, flow.lookback() + FlowShape.LIQUIDITY_BAR_COUNT)) {
      volumesByAge
          .computeIfAbsent(version.key(), _ -> new TreeMap<>())
          .merge(
              (windowEnd - version.eventTime()) / flow.getBarNanos(),
              (double) version.value(),
              Double::sum);
    }
    Map<String, Double> totals = new HashMap<>();
    for (long age = 0; age < flow.lookback(); age++) {
      for (String key : selectUniverse(flow, volumesByAge, age).keySet()) {
        Double volume = Objects.requireNonNull(volumesByAge.get(key)).get(age);
        if (volume != null) {
          totals.merge(key, volume, Double::sum);
        }
      }
    }
    Map<String, Double> liquidities = selectUniverse(flow, volumesByAge, 0);
    counts.keySet().retainAll(liquidities.keySet());
    return new Outputs(totals, counts, liquidities);
  }

  /** Returns the liquidity of the members at {@code age}. The sort is stable, as ties require. */
  private static Map<String, Double> selectUniverse(
      FlowSpec flow, Map<String, NavigableMap<Long, Double>> volumesByAge, long age) {
    Map<String, Double> liquidities = new TreeMap<>();
    volumesByAge.forEach((key, volumes) -> {
      double[] sorted =
          volumes.subMap(age, age + FlowShape.LIQUIDITY_BAR_COUNT).values().stream()
              .mapToDouble(Double::doubleValue)
              .sorted()
              .toArray();
      if (sorted.length > 0) {
        double median = (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
        liquidities.put(key, median + Arrays.stream(sorted).sum());
      }
    });
    return liquidities.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(flow.getUniverseKeyCount())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private synchronized Map<String, Double> computeBalances(FlowSpec flow, long windowEnd) {
    List<Map<String, Double>> balances =
        balancesByBar.computeIfAbsent(flow, _ -> new ArrayList<>(List.of(Map.of())));
    int barCount = Math.toIntExact((windowEnd - flow.startTime()) / flow.getBarNanos());
    while (balances.size() <= barCount) {
      Map<String, Double> next = new HashMap<>(balances.getLast());
      addValues(
          next,
          sumValues(listBars(flow, flow.startTime() + balances.size() * flow.getBarNanos(), 1)));
      balances.add(next);
    }
    return balances.get(barCount);
  }

  private static void addValues(Map<String, Double> sums, Map<String, Double> values) {
    values.forEach((key, value) -> sums.merge(key, value, Double::sum));
  }

  private static Map<String, Double> sumValues(List<Version> versions) {
    return reduceByKey(versions, Version::value, Double::sum);
  }

  private static Map<String, Double> findLastValues(List<Version> versions) {
    return reduceByKey(versions, Version::value, (_, later) -> later);
  }

  private static Map<String, Double> reduceByKey(
      List<Version> versions, ToLongFunction<Version> value, BinaryOperator<Double> reducer) {
    return versions.stream()
        .collect(
            Collectors.toMap(
                Version::key,
                version -> (double) value.applyAsLong(version),
                reducer,
                HashMap::new));
  }

  /** Returns the flow's records in a window's last {@code barCount} bars, at its as-of time. */
  private List<Version> listBars(FlowSpec flow, long windowEnd, long barCount) {
    return records
        .subMap(windowEnd - barCount * flow.getBarNanos(), false, windowEnd, true)
        .values()
        .stream()
        .flatMap(recordsById -> recordsById.values().stream())
        .flatMap(versions ->
            versions.reversed().stream()
                .filter(version -> version.knownTime() <= windowEnd + flow.getDelayNanos())
                .limit(1))
        .filter(version -> !version.deleted() && flow.readsKey(version.key()))
        .toList();
  }
}
