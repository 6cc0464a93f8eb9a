package io.fenceline.benchmarks.desk;

import com.sun.management.ThreadMXBean;
import io.fenceline.benchmarks.desk.DeskRun.Kind;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.generator.TestSegments;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.TestDataset;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times stage 2 of the desk's flows on one thread, over the desk's data and without a cluster. Each
 * run is one task, with its warm-up. For each signal it prints the means of a round's runs, as the
 * range of the warm rounds. A task's last window must equal an evaluation from scratch.
 */
public final class DeskFlowBenchmark {
  private static final DeskHistory HISTORY = new DeskHistory(8_000, 100_000_000);
  private static final int FIRST_SESSION = DeskHistory.FIRST_TRADE_SESSION;
  private static final int DAILY_SESSION_COUNT = 128;
  private static final int MINUTE_SESSION_COUNT = 2;
  private static final int DAILY_RUN_COUNT = 16;
  private static final int MINUTE_RUN_COUNT = 6;
  private static final int WARM_UP_ROUND_COUNT = 2;
  private static final int ROUND_COUNT = 3;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Task(Plan plan, BarSource source, long firstWindow, long lastWindow) {
    long getWindowCount() {
      return lastWindow - firstWindow + 1;
    }
  }

  private record Cost(double windowMicros, double firstWindowMillis, double allocatedMegabytes) {}

  private final TestSegments segments = new TestSegments();
  private final List<TestDataset> datasets = new ArrayList<>();
  private final Map<String, List<Task>> tasksBySignal = new LinkedHashMap<>();

  private DeskFlowBenchmark() {}

  public static void main(String[] arguments) {
    var benchmark = new DeskFlowBenchmark();
    benchmark.generateDatasets();
    var random = new SplittableRandom(1);
    for (int index = 0; index < DAILY_RUN_COUNT + MINUTE_RUN_COUNT; index++) {
      Kind kind = index < DAILY_RUN_COUNT ? Kind.INTERACTIVE : Kind.MONTH;
      benchmark.addTask(DeskRun.generate(kind, false, index, HISTORY, random));
    }
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      benchmark.tasksBySignal.values().forEach(DeskFlowBenchmark::runTasks);
    }
    System.out.println("| signal | CPU us a window | planned | first window, ms | MB allocated |");
    System.out.println("|---|---|---|---|---|");
    benchmark.tasksBySignal.forEach(DeskFlowBenchmark::printSignal);
  }

  private void generateDatasets() {
    DailyTables.SCHEMAS.forEach((table, schema) -> {
      var builder = new RecordBatchBuilder(schema);
      int firstSession =
          table.equals("daily") ? FIRST_SESSION - DeskHistory.LOOKBACK_SESSION_COUNT : 0;
      new DailyTables(HISTORY.instrumentCount())
          .generateTable(
              table,
              (batch, session) -> {
                if (session >= firstSession) {
                  builder.addBatch(batch);
                }
              });
      addDataset(table, List.of(builder.build()));
    });
    addDataset(
        "trades",
        IntStream.rangeClosed(FIRST_SESSION, FIRST_SESSION + MINUTE_SESSION_COUNT)
            .mapToObj(HISTORY::generateTrades)
            .toList());
  }

  private void addDataset(String table, List<RecordBatch> batches) {
    String name = HISTORY.getDatasetName(table);
    datasets.add(new TestDataset(name, batches.getFirst().schema(), List.of()));
    batches.forEach(batch -> segments.addSegment(name, SegmentWriter.write(batch)));
  }

  private void addTask(DeskRun run) {
    Plan plan = new TestCatalog(datasets, Map.of()).compileFlow(run.flow());
    long[] closes = DeskHistory.CALENDAR.closes();
    int lastSession =
        FIRST_SESSION + (run.kind().isDaily() ? DAILY_SESSION_COUNT : MINUTE_SESSION_COUNT);
    long first = plan.getSchedule().findWindowAtOrBefore(closes[FIRST_SESSION]) + 1;
    long last = plan.getSchedule().findWindowAtOrBefore(closes[lastSession]);
    BarSource source = BlockBarSource.compute(plan, segments.getManifests(), segments, first, last);
    String signal = run.flow().replaceFirst("(?s).*let signal = (.*?)\n.*", "$1");
    tasksBySignal
        .computeIfAbsent(signal, _ -> new ArrayList<>())
        .add(new Task(plan, source, first, last));
  }

  private static void printSignal(String signal, List<Task> tasks) {
    List<List<Cost>> rounds = Stream.generate(() -> runTasks(tasks)).limit(ROUND_COUNT).toList();
    System.out.printf(
        Locale.ROOT,
        "| `%s` | %s | %.0f | %s | %s |%n",
        signal,
        formatRange(rounds, Cost::windowMicros),
        computeMean(tasks, task -> task.plan.estimateWindowCost(HISTORY.instrumentCount()) / 1e3),
        formatRange(rounds, Cost::firstWindowMillis),
        formatRange(rounds, Cost::allocatedMegabytes));
  }

  private static String formatRange(List<List<Cost>> rounds, ToDoubleFunction<Cost> metric) {
    DoubleSummaryStatistics means =
        rounds.stream().mapToDouble(costs -> computeMean(costs, metric)).summaryStatistics();
    return String.format(Locale.ROOT, "%.0f-%.0f", means.getMin(), means.getMax());
  }

  private static <T> double computeMean(List<T> elements, ToDoubleFunction<T> metric) {
    return elements.stream().mapToDouble(metric).average().orElseThrow();
  }

  private static List<Cost> runTasks(List<Task> tasks) {
    return tasks.stream().map(DeskFlowBenchmark::runTask).toList();
  }

  private static Cost runTask(Task task) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    try (var evaluator = new Evaluator(task.plan, task.source)) {
      WindowResult result = evaluator.evaluateWindow(task.firstWindow);
      long firstWindowNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      while (result.window() < task.lastWindow) {
        result = evaluator.evaluateWindow(result.window() + 1);
      }
      var cost =
          new Cost(
              (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / task.getWindowCount(),
              firstWindowNanos / 1e6,
              (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / 1e6);
      checkResult(task, result);
      return cost;
    }
  }

  private static void checkResult(Task task, WindowResult actual) {
    try (var evaluator = new Evaluator(task.plan, task.source)) {
      Optional<String> difference =
          evaluator.evaluateWindow(actual.window()).findDifference(actual);
      if (difference.isPresent()) {
        throw new IllegalStateException(difference.get());
      }
    }
  }
}
