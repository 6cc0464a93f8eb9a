package io.fenceline.benchmarks.operators;

import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.fixture.SyntheticBars;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.OperatorCases;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/**
 * Times stage 2 on one thread. Each figure is the median of 3 intervals, in CPU nanoseconds for
 * each key, window and output, and includes assembling the result. The last window must equal an
 * evaluation from scratch.
 *
 * <p>The optional argument is a regular expression that selects cases. After {@code --expressions},
 * each argument is an expression over {@code x}, {@code y} and {@code sector}.
 */
public final class OperatorBenchmark {
  private static final int KEY_COUNT = 8_000;
  private static final double NULL_FRACTION = 0.0002;
  private static final long FIRST_WINDOW = 600;
  private static final int MIN_WINDOW_COUNT = 16;
  private static final int MAX_WINDOW_COUNT = 512;
  private static final int WARM_UP_INTERVAL_COUNT = 3;
  static final int MAX_BLOB_BYTE_COUNT = 2 << 20;
  private static final long INTERVAL_NANOS = 50 * Times.MILLISECOND;

  private final Evaluator evaluator;
  private final boolean isEncoding;
  private ResultBlobWriter writer = new ResultBlobWriter();
  private WindowResult lastResult;

  private OperatorBenchmark(Plan plan, BarSource source, boolean isEncoding) {
    this.isEncoding = isEncoding;
    evaluator = new Evaluator(plan, source);
    lastResult = evaluator.evaluateWindow(FIRST_WINDOW);
  }

  public static void main(String[] arguments) {
    boolean hasExpressions = arguments.length > 1 && arguments[0].equals("--expressions");
    if ((arguments.length > 1 && !hasExpressions) || List.of(arguments).contains("--help")) {
      System.err.println(
          "Usage: bin/benchmark OperatorBenchmark [REGEX | --expressions EXPRESSION...]");
      System.exit(2);
    }
    System.out.println(
        "| expression | 0% revised | 2% | 20% | 2%, encoded and hashed | planned | MB | planned MB |");
    System.out.println("|---|---|---|---|---|---|---|---|");
    // Without this, the first cases would pay for compiling the code that all cases share.
    for (int repeat = 0; repeat < 4; repeat++) {
      measureMedian(OperatorCases.compileCase("ts_sum(x + y, 8)", 1), 0.02, true);
    }
    if (hasExpressions) {
      Arrays.stream(arguments).skip(1).forEach(OperatorBenchmark::printCase);
      return;
    }
    OperatorCases.listCases()
        .filter(Pattern.compile(arguments.length == 0 ? "" : arguments[0]).asPredicate())
        .forEach(OperatorBenchmark::printCase);
  }

  private static void printCase(String name) {
    Plan plan = OperatorCases.compileCase(name, 1);
    // The JIT compiles the kernels during the first measurement, so it is discarded.
    measureMedian(plan, 0.02, true);
    System.out.printf(
        Locale.ROOT,
        "| `%s` | %.1f | %.1f | %.1f | %.1f | %d | %.1f | %.1f |%n",
        name,
        measureMedian(plan, 0, false),
        measureMedian(plan, 0.02, false),
        measureMedian(plan, 0.2, false),
        measureMedian(plan, 0.02, true),
        plan.estimateWindowCost(KEY_COUNT) / KEY_COUNT / plan.getOutputs().size(),
        measureMemoryBytes(plan) / 1e6,
        plan.estimateMemoryBytes(KEY_COUNT) / 1e6);
  }

  private static long measureMemoryBytes(Plan plan) {
    var source = new SyntheticBars(plan, KEY_COUNT, 0.02, NULL_FRACTION);
    long initialBytes = measureLiveHeapBytes();
    var benchmark = new OperatorBenchmark(plan, source, false);
    for (int index = 0; index < plan.getLookbackBars(); index++) {
      benchmark.evaluateNextWindow();
    }
    try {
      return measureLiveHeapBytes() - initialBytes;
    } finally {
      Reference.reachabilityFence(benchmark);
    }
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static double measureMedian(Plan plan, double revisedFraction, boolean isEncoding) {
    var source = new SyntheticBars(plan, KEY_COUNT, revisedFraction, NULL_FRACTION);
    var benchmark = new OperatorBenchmark(plan, source, isEncoding);
    for (int interval = 0; interval < WARM_UP_INTERVAL_COUNT; interval++) {
      benchmark.measureInterval();
    }
    double median =
        DoubleStream.generate(benchmark::measureInterval).limit(3).sorted().toArray()[1];
    WindowResult actual = benchmark.lastResult;
    Optional<String> difference =
        new Evaluator(plan, source).evaluateWindow(actual.window()).findDifference(actual);
    if (difference.isPresent()) {
      throw new IllegalStateException(difference.get());
    }
    return median;
  }

  private double measureInterval() {
    long startNanos = getCpuNanos();
    long elapsedNanos = 0;
    int windowCount = 0;
    while (elapsedNanos < INTERVAL_NANOS && windowCount < MAX_WINDOW_COUNT) {
      for (int index = 0; index < MIN_WINDOW_COUNT; index++) {
        evaluateNextWindow();
      }
      windowCount += MIN_WINDOW_COUNT;
      elapsedNanos = getCpuNanos() - startNanos;
    }
    return (double) elapsedNanos / windowCount / KEY_COUNT / lastResult.columnNames().size();
  }

  private void evaluateNextWindow() {
    lastResult = evaluator.evaluateWindow(lastResult.window() + 1);
    if (isEncoding) {
      writer.append(lastResult);
      if (writer.estimateByteCount() >= MAX_BLOB_BYTE_COUNT) {
        writer.finish();
        writer = new ResultBlobWriter();
      }
    }
  }

  static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
