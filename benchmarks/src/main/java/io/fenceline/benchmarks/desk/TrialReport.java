package io.fenceline.benchmarks.desk;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.live.LatencyLog;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Formats a trial's measurements. A failed run and a missing window count as infinitely slow.
 *
 * @param outcomes those that were due after the warm-up
 * @param burstSecond when the feed's burst began; infinite if it had none
 */
record TrialReport(
    List<Outcome> outcomes, List<DeskStream> streams, int durationSeconds, double burstSecond) {
  private static final int BURST_EFFECT_SECONDS = 30;
  private static final int INTERVAL_SECONDS = 10;
  private static final double RECOVERED_LAG_SECONDS = 0.25;

  /** Returns the lines that help to find the cause of a miss. */
  List<String> formatDetails() {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < durationSeconds; second += INTERVAL_SECONDS) {
      int from = second;
      lines.add(
          "From %3d s: interactive %s; lag %s"
              .formatted(
                  from,
                  formatSummary(
                      selectSeconds(outcome ->
                          outcome.submission().loadClass() == LoadClass.INTERACTIVE
                              && (int) outcome.dueSecond() / INTERVAL_SECONDS
                                  == from / INTERVAL_SECONDS)),
                  formatSummary(
                      selectLags(
                          _ -> true, time -> time >= from && time < from + INTERVAL_SECONDS))));
    }
    return lines;
  }

  List<String> formatRuns() {
    List<String> lines = new ArrayList<>();
    for (LoadClass loadClass : LoadClass.values()) {
      var byRange =
          selectOutcomes(loadClass)
              .collect(
                  groupingBy(
                      outcome -> outcome.submission().sessionCount(), TreeMap::new, toList()));
      if (!byRange.isEmpty()) {
        lines.add(
            formatRow(
                loadClass.toString(), selectOutcomes(loadClass).mapToDouble(Outcome::seconds)));
      }
      if (!byRange.isEmpty()) {
        lines.add(
            formatRow(
                "  until published",
                selectOutcomes(loadClass)
                    .mapToDouble(outcome -> outcome.seconds() - outcome.readSeconds())));
      }
      if (byRange.size() > 1) {
        byRange.forEach((sessionCount, group) ->
            lines.add(
                formatRow(
                    "  %d sessions".formatted(sessionCount),
                    group.stream().mapToDouble(Outcome::seconds))));
      }
      if (loadClass == LoadClass.INTERACTIVE && !byRange.isEmpty()) {
        Stream.of(true, false)
            .forEach(isDuring ->
                lines.add(
                    formatRow(
                        isDuring ? "  during sweeps" : "  between sweeps",
                        selectOutcomes(loadClass)
                            .filter(outcome -> isDuringSweep(outcome) == isDuring)
                            .mapToDouble(Outcome::seconds))));
        lines.add(
            formatRow(
                "  outside burst",
                selectOutcomes(loadClass)
                    .filter(outcome -> !isNearBurst(outcome.dueSecond()))
                    .mapToDouble(Outcome::seconds)));
      }
    }
    return lines;
  }

  List<String> formatStreams() {
    List<String> lines = new ArrayList<>();
    lines.add(formatRow("lag", selectLags(_ -> true, second -> !isNearBurst(second))));
    lines.add(formatRow("  wide", selectLags(DeskStream::isWide, second -> !isNearBurst(second))));
    if (Double.isFinite(burstSecond)) {
      lines.add(
          formatRow("lag, burst", selectLags(_ -> true, this::isNearBurst))
              + "; p99 under 0.25 s again %.1f s after it".formatted(measureRecoverySeconds()));
    }
    lines.add("  late seconds   " + formatLateSeconds());
    lines.add(
        formatRow("first window", streams.stream().mapToDouble(DeskStream::getFirstWindowSeconds)));
    return lines;
  }

  /**
   * Describes a run that began with the measurement, and the interactive runs during and after it.
   */
  String describeInterference(Outcome run) {
    Function<Boolean, String> summarize =
        isDuring ->
            formatSummary(
                selectOutcomes(LoadClass.INTERACTIVE)
                    .filter(outcome -> outcome.dueSecond() < run.getEndSecond() == isDuring)
                    .mapToDouble(Outcome::seconds));
    return "%d sessions in %.1f s (%.1f s to read); interactive during it %s; after it %s"
        .formatted(
            run.submission().sessionCount(),
            run.seconds(),
            run.readSeconds(),
            summarize.apply(true),
            summarize.apply(false));
  }

  /** Groups equal errors, whose ids and numbers can differ. */
  static List<String> formatErrors(Stream<String> errors) {
    return errors
        .collect(groupingBy(error -> error.replaceAll("\\S*\\d\\S*", "")))
        .values()
        .stream()
        .map(group -> "%d times: %s".formatted(group.size(), group.getFirst()))
        .sorted()
        .toList();
  }

  /** Counts the runs, also those of sweeps, that were due and read within the measurement. */
  long countFinishedRuns() {
    return outcomes.stream()
        .filter(outcome -> outcome.getEndSecond() <= durationSeconds)
        .mapToLong(outcome -> outcome.runs().size())
        .sum();
  }

  /** Returns a line for each measure that has a target. */
  List<String> formatTargets() {
    List<String> lines = new ArrayList<>();
    for (LoadClass loadClass : LoadClass.values()) {
      double[] sorted = selectOutcomes(loadClass).mapToDouble(Outcome::seconds).sorted().toArray();
      if (sorted.length > 0) {
        lines.add(loadClass + " " + formatSummary(DoubleStream.of(sorted)));
      }
      if (sorted.length > 0 && loadClass == LoadClass.INTERACTIVE) {
        // They give the p99 of three trials together.
        lines.add(
            DoubleStream.of(sorted)
                .skip(Math.max(0, sorted.length - 5))
                .mapToObj("%.2f"::formatted)
                .collect(joining(" ", " slowest ", "")));
      }
    }
    if (!streams.isEmpty()) {
      lines.add("lag " + formatSummary(selectLags(_ -> true, second -> !isNearBurst(second))));
      if (Double.isFinite(burstSecond)) {
        lines.add("recovery after the burst %.1f s".formatted(measureRecoverySeconds()));
      }
      lines.add(
          "first window "
              + formatSummary(streams.stream().mapToDouble(DeskStream::getFirstWindowSeconds)));
    }
    return lines;
  }

  /** Lists each second whose windows miss the target, and their p99. */
  private String formatLateSeconds() {
    var text = new StringBuilder();
    for (int second : IntStream.range(0, durationSeconds).toArray()) {
      double lag = getPercentile(selectLags(_ -> true, time -> time == second), 99);
      text.append(lag > RECOVERED_LAG_SECONDS ? " %d:%.2f".formatted(second, lag) : "");
    }
    return text.toString();
  }

  private double measureRecoverySeconds() {
    double endSecond = burstSecond + TickFeed.BURST_SECONDS;
    return IntStream.range(0, durationSeconds)
            .filter(this::isNearBurst)
            .mapToDouble(second -> {
              double lag = getPercentile(selectLags(_ -> true, time -> time == second), 99);
              return lag > RECOVERED_LAG_SECONDS ? second + lag : endSecond;
            })
            .reduce(endSecond, Math::max)
        - endSecond;
  }

  private boolean isNearBurst(double second) {
    return second >= burstSecond && second < burstSecond + BURST_EFFECT_SECONDS;
  }

  private boolean isDuringSweep(Outcome outcome) {
    return selectOutcomes(LoadClass.SWEEP)
        .anyMatch(sweep ->
            outcome.dueSecond() >= sweep.dueSecond() && outcome.dueSecond() < sweep.getEndSecond());
  }

  private Stream<Outcome> selectOutcomes(LoadClass loadClass) {
    return outcomes.stream().filter(outcome -> outcome.submission().loadClass() == loadClass);
  }

  private DoubleStream selectSeconds(Predicate<Outcome> filter) {
    return outcomes.stream().filter(filter).mapToDouble(Outcome::seconds);
  }

  private DoubleStream selectLags(Predicate<DeskStream> streamFilter, IntPredicate secondFilter) {
    return streams.stream()
        .filter(streamFilter)
        .flatMapToDouble(stream ->
            IntStream.range(0, durationSeconds)
                .filter(secondFilter)
                .mapToDouble(stream::getLagSeconds));
  }

  private static String formatRow(String name, DoubleStream seconds) {
    return "%-17s %s".formatted(name, formatSummary(seconds));
  }

  private static String formatSummary(DoubleStream seconds) {
    double[] sorted = seconds.sorted().toArray();
    if (sorted.length == 0) {
      return "none";
    }
    long missingCount = DoubleStream.of(sorted).filter(Double::isInfinite).count();
    return "p50 %.3f p99 %.3f max %.3f s of %d%s"
        .formatted(
            LatencyLog.getPercentile(sorted, 50),
            LatencyLog.getPercentile(sorted, 99),
            LatencyLog.getPercentile(sorted, 100),
            sorted.length,
            missingCount == 0 ? "" : ", %d missing".formatted(missingCount))
        .replace("Infinity", "inf");
  }

  private static double getPercentile(DoubleStream values, int percent) {
    return LatencyLog.getPercentile(values.sorted().toArray(), percent);
  }
}
