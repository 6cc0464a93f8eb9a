package io.fenceline.testing.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/**
 * The combined outcome of many seeds.
 *
 * @param failures the reports with violations, by seed
 * @param counts the sums of the reports' counts
 */
public record SeedSweep(List<Simulation.Report> failures, Map<String, Long> counts) {
  /** Runs the seeds on all cores. */
  public static SeedSweep runSeeds(long firstSeed, long seedCount) {
    Queue<Simulation.Report> failures = new ConcurrentLinkedQueue<>();
    Map<String, Long> counts = new ConcurrentHashMap<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(Simulation::runSeed)
        .forEach(report -> {
          report.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
          if (!report.violations().isEmpty()) {
            failures.add(report);
          }
        });
    return new SeedSweep(
        failures.stream().sorted(Comparator.comparingLong(Simulation.Report::seed)).toList(),
        new TreeMap<>(counts));
  }
}
