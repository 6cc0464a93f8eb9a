package io.fenceline.benchmarks.operators;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.Evaluator;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.OperatorCases;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/**
 * Times stage 2 of flows over {@link MarketBars} on one thread. It prints the CPU time of a bar in
 * the steady state, and a hash of the results, by which two builds can be compared.
 */
public final class FlowKernelBenchmark {
  private static final int INTERVAL_COUNT = 9;
  private static final int BARS_PER_INTERVAL = 100;
  private static final long FIRST_WINDOW_END = Times.toNanos(Instant.parse("2024-01-02T00:00:00Z"));
  private static final TestCatalog CATALOG =
      TestCatalog.of(
          createBars("daily_bars"),
          createBars("minute_bars"),
          OperatorCases.createDataset("listing", "sector", "is_listed"),
          OperatorCases.createDataset("splits", "ratio"));

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private FlowKernelBenchmark() {}

  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("Usage: bin/benchmark FlowKernelBenchmark KEY_COUNT FLOW...");
      System.exit(2);
    }
    for (int index = 1; index < arguments.length; index++) {
      printFlow(Path.of(arguments[index]), Integer.parseInt(arguments[0]));
    }
  }

  private static TestDataset createBars(String name) {
    return OperatorCases.createDataset(name, "open", "high", "low", "close", "vwap", "volume");
  }

  private static void printFlow(Path file, int keyCount) {
    Plan plan = FlowCompiler.compile(FlowSource.load(file), Map.of(), CATALOG).plan();
    Schedule schedule = plan.getSchedule();
    long window = schedule.findWindowAtOrBefore(FIRST_WINDOW_END);
    double[] barMicros = new double[INTERVAL_COUNT];
    try (var evaluator = new Evaluator(plan, new MarketBars(plan, keyCount))) {
      long startNanos = OperatorBenchmark.getCpuNanos();
      WindowResult result = evaluator.evaluateWindow(window);
      long firstWindowNanos = OperatorBenchmark.getCpuNanos() - startNanos;
      var hashes = new StringBuilder();
      long allocatedBytes = 0;
      for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
        long firstBar = schedule.getLastBarOfWindow(window);
        startNanos = OperatorBenchmark.getCpuNanos();
        allocatedBytes = -THREADS.getCurrentThreadAllocatedBytes();
        while (schedule.getLastBarOfWindow(window) < firstBar + BARS_PER_INTERVAL) {
          result = evaluator.evaluateWindow(++window);
        }
        barMicros[interval] =
            (OperatorBenchmark.getCpuNanos() - startNanos)
                / 1e3
                / (schedule.getLastBarOfWindow(window) - firstBar);
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        hashes.append(result.computeHash());
      }
      Arrays.sort(barMicros);
      System.out.printf(
          Locale.ROOT,
          "%-24s us a bar: least %6.0f, median %6.0f; %5d kB a bar; first window %5.0f ms; %d rows; hash %.8s%n",
          file.getFileName(),
          barMicros[0],
          barMicros[INTERVAL_COUNT / 2],
          allocatedBytes / BARS_PER_INTERVAL / 1000,
          firstWindowNanos / 1e6,
          result.getRowCount(),
          ContentHash.of(hashes.toString()));
    }
  }
}
