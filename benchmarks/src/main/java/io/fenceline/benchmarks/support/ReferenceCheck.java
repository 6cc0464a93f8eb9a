package io.fenceline.benchmarks.support;

import io.fenceline.client.results.ResultWindow;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares published windows with the brute-force evaluator. */
public final class ReferenceCheck {
  private ReferenceCheck() {}

  /** Returns the versions of the keys that match {@code keyFilter}, in append order. */
  public static List<RecordVersion> listVersions(RecordBatch batch, Predicate<String> keyFilter) {
    return listRows(batch, row -> keyFilter.test(batch.getKey(row)));
  }

  /** Returns the versions whose indexes match {@code rowFilter}, in append order. */
  public static List<RecordVersion> listRows(RecordBatch batch, IntPredicate rowFilter) {
    return IntStream.range(0, batch.rowCount())
        .filter(rowFilter)
        .mapToObj(row ->
            new RecordVersion(
                batch.getKey(row),
                batch.eventTimes()[row],
                batch.recordIds()[row],
                batch.knownTimes()[row],
                batch.deleted()[row],
                readValues(batch, row)))
        .toList();
  }

  /**
   * Throws unless the rows of {@code actual} that match {@code keyFilter} have the reference values
   * in the columns of {@code plan}. {@code datasets} hold those keys, or all keys if the plan has a
   * cross-section.
   */
  public static void verifyWindow(
      Plan plan, List<TestDataset> datasets, ResultWindow actual, Predicate<String> keyFilter) {
    long windowEnd = Times.toNanos(actual.windowEnd());
    WindowRows expected =
        new ReferenceEvaluator(plan, datasets)
            .evaluateWindow(plan.getSchedule().findWindowAtOrBefore(windowEnd));
    SequencedMap<String, double[]> rows = new LinkedHashMap<>();
    IntStream.range(0, actual.keys().size())
        .filter(row -> keyFilter.test(actual.keys().get(row)))
        .forEach(row ->
            rows.put(
                actual.keys().get(row),
                expected.columns().stream()
                    .mapToDouble(column -> Objects.requireNonNull(actual.values().get(column))[row])
                    .toArray()));
    Optional<String> difference =
        expected.findDifference(
            new WindowRows(windowEnd, Times.toNanos(actual.asOf()), expected.columns(), rows));
    if (difference.isPresent()) {
      throw new IllegalStateException(
          "A published window differs from the reference: " + difference.get());
    }
  }

  private static Map<String, Object> readValues(RecordBatch batch, int row) {
    Map<String, Object> values = new HashMap<>();
    for (int index = 0; index < batch.columns().size(); index++) {
      String name = batch.schema().columns().get(index).name();
      switch (batch.columns().get(index).getValue(row)) {
        case null -> {}
        case Number number -> values.put(name, number.doubleValue());
        case Boolean flag -> values.put(name, flag ? 1.0 : 0.0);
        case Object text -> values.put(name, text);
      }
    }
    return Map.copyOf(values);
  }
}
