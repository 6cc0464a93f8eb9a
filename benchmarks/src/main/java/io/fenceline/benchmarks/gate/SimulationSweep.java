package io.fenceline.benchmarks.gate;

import io.fenceline.core.Times;
import io.fenceline.testing.simulation.SeedSweep;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs the deterministic simulation for many seeds. Arguments: the first seed, and the seed count.
 */
public final class SimulationSweep {
  private static final long CHUNK_SEED_COUNT = 20_000;

  private SimulationSweep() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("Usage: bin/benchmark SimulationSweep FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    long startNanos = System.nanoTime();
    long failureCount = 0;
    Map<String, Long> counts = new TreeMap<>();
    for (long finishedCount = 0; finishedCount < seedCount; ) {
      long chunkCount = Math.min(CHUNK_SEED_COUNT, seedCount - finishedCount);
      SeedSweep sweep = SeedSweep.runSeeds(firstSeed + finishedCount, chunkCount);
      finishedCount += chunkCount;
      failureCount += sweep.failures().size();
      sweep.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
      sweep.failures().stream()
          .limit(10)
          .forEach(
              report -> System.out.printf("seed %d: %s%n", report.seed(), report.violations()));
      System.out.printf(
          "%d seeds, %d failed, %d s: %s%n",
          finishedCount, failureCount, (System.nanoTime() - startNanos) / Times.SECOND, counts);
    }
    System.exit(failureCount == 0 ? 0 : 1);
  }
}
