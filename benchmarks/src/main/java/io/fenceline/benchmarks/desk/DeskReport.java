package io.fenceline.benchmarks.desk;

import static java.util.stream.Collectors.joining;

import io.fenceline.benchmarks.desk.DeskRun.Kind;
import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.client.FencelineClient;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Prints the latencies of the measured runs, and verifies a sample of them. */
record DeskReport(List<RunOutcome> outcomes) {
  void printTable() {
    System.out.println("| measure | result |\n|---|---|");
    printRow("interactive runs", formatLatencies(Kind.INTERACTIVE, _ -> true));
    printRow(
        "those with a value per instrument",
        formatLatencies(Kind.INTERACTIVE, outcome -> outcome.run().isPerKey()));
    printPhase("interactive runs: until the first lease", RunOutcome::getQueueSeconds);
    printPhase("interactive runs: until the last commit", RunOutcome::getPublicationSeconds);
    printPhase("interactive runs: sum of lease durations", RunOutcome::getSlotSeconds);
    SortedMap<Double, Double> sweepSeconds = new TreeMap<>();
    selectOutcomes(Kind.SWEEP)
        .forEach(outcome -> sweepSeconds.merge(outcome.dueSecond(), outcome.seconds(), Math::max));
    Predicate<RunOutcome> isDuringSweep =
        outcome ->
            sweepSeconds.headMap(outcome.dueSecond()).entrySet().stream()
                .anyMatch(sweep -> outcome.dueSecond() < sweep.getKey() + sweep.getValue());
    printRow("interactive runs during a sweep", formatLatencies(Kind.INTERACTIVE, isDuringSweep));
    printRow(
        "interactive runs between sweeps",
        formatLatencies(Kind.INTERACTIVE, isDuringSweep.negate()));
    printRow(
        "extra time of interactive and month runs that lost a lease",
        formatSeconds(
            Stream.of(Kind.INTERACTIVE, Kind.MONTH)
                .flatMap(this::selectOutcomes)
                .filter(outcome -> outcome.countLostLeases() > 0)
                .mapToDouble(this::estimateExtraSeconds)));
    printRow(
        "sweeps",
        sweepSeconds.values().stream()
            .map(seconds -> "%.1f s".formatted(seconds))
            .collect(joining(", ")));
    printRow("month runs", formatLatencies(Kind.MONTH, _ -> true));
    printRow("year runs", formatLatencies(Kind.YEAR, _ -> true));
    printRow("failed runs", countFailures() + " of " + outcomes.size());
  }

  void printSlowestRuns(Kind kind, int runCount) {
    selectOutcomes(kind)
        .sorted(Comparator.comparingDouble(RunOutcome::seconds).reversed())
        .limit(runCount)
        .forEach(
            outcome -> System.out.println("Slow " + kind + " run: " + outcome.formatTimeline()));
  }

  private void printPhase(String measure, ToDoubleFunction<RunOutcome> seconds) {
    printRow(measure, formatSeconds(selectOutcomes(Kind.INTERACTIVE).mapToDouble(seconds)));
  }

  long countFailures() {
    return outcomes.stream().filter(outcome -> outcome.published() == null).count();
  }

  static void printRow(String measure, String result) {
    System.out.println("| " + measure + " | " + result + " |");
  }

  String formatLatencies(Kind kind, Predicate<RunOutcome> filter) {
    return formatSeconds(selectOutcomes(kind).filter(filter).mapToDouble(RunOutcome::seconds));
  }

  /** Compares sampled runs' last windows with the reference evaluator, and returns their count. */
  int verifySamples(FencelineClient client, DeskHistory history) {
    List<RunOutcome> samples = List.copyOf(selectSamples());
    samples.parallelStream().forEach(sample -> sample.verifyLastWindow(client, history));
    return samples.size();
  }

  /** Selects, of each kind and output shape, the successful run that lost the most leases. */
  private Collection<RunOutcome> selectSamples() {
    return outcomes.stream()
        .filter(outcome -> outcome.published() != null)
        .collect(
            Collectors.toMap(
                outcome -> Map.entry(outcome.run().kind(), outcome.run().isPerKey()),
                Function.identity(),
                BinaryOperator.maxBy(Comparator.comparingLong(RunOutcome::countLostLeases))))
        .values();
  }

  /** Subtracts the median of the 9 uninterrupted runs of the same shape and the nearest length. */
  private double estimateExtraSeconds(RunOutcome interrupted) {
    DeskRun run = interrupted.run();
    double[] similar =
        selectOutcomes(run.kind())
            .filter(outcome ->
                outcome.countLostLeases() == 0 && outcome.run().isPerKey() == run.isPerKey())
            .sorted(
                Comparator.comparingInt(
                    outcome -> Math.abs(outcome.run().sessionCount() - run.sessionCount())))
            .limit(9)
            .mapToDouble(RunOutcome::seconds)
            .sorted()
            .toArray();
    return interrupted.seconds()
        - (similar.length == 0 ? 0 : LatencyLog.getPercentile(similar, 50));
  }

  private Stream<RunOutcome> selectOutcomes(Kind kind) {
    return outcomes.stream().filter(outcome -> outcome.run().kind() == kind);
  }

  private static String formatSeconds(DoubleStream seconds) {
    double[] sorted = seconds.sorted().toArray();
    return sorted.length == 0
        ? "no runs"
        : "p50 %.2f s, p99 %.2f s, max %.2f s (%d runs)"
            .formatted(
                LatencyLog.getPercentile(sorted, 50),
                LatencyLog.getPercentile(sorted, 99),
                LatencyLog.getPercentile(sorted, 100),
                sorted.length);
  }
}
