package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.engine.fixture.LocalBlocks;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.flows.NodeUses;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the desk's runs on one thread, over the desk's data and without a cluster. */
@Command(
    name = "DeskFlowBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Prints the CPU time of each run's blocks and tasks, without encoding or storage.")
public final class DeskFlowBenchmark implements Runnable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Each holds the rows of a segment, which take about 0.5 GB. */
  private static final int GENERATOR_THREAD_COUNT = 4;

  private static final int DAILY_SESSIONS_PER_SEGMENT = 128;

  /** How a run is cut into fragments. */
  enum Cuts {
    NONE,
    UNSHARED,
    ALL
  }

  @Mixin private final DeskData data = new DeskData();

  @Option(names = "--class", description = "interactive, risk, minute or large.")
  private LoadClass loadClass = LoadClass.INTERACTIVE;

  @Option(names = "--runs", description = "The runs, of which the first half is a warm-up.")
  private int runCount = 100;

  @Option(names = "--task-windows", description = "The windows of a task.")
  private int taskWindowCount = 320;

  @Option(names = "--cuts", description = "${COMPLETION-CANDIDATES}.")
  private Cuts cuts = Cuts.ALL;

  @Option(names = "--seed", description = "The seed of the flows.")
  private long seed = 1;

  @Option(names = "--verbose", description = "Print each run.")
  private boolean isVerbose;

  @Option(
      names = "--compare",
      description = "Time each run again by rows and in stages, and compare their results.")
  private boolean comparesExecutors;

  private record Timing(double seconds, int keyCount, long checksum) {}

  private final List<Double> rowSeconds = new ArrayList<>();
  private final TestSegments segments = new TestSegments();
  private final LocalBlocks blocks = new LocalBlocks(() -> false);
  private final NodeUses nodeUses = new NodeUses();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskFlowBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public void run() {
    var catalog =
        new TestCatalog(
            loadClass.listTables().stream().map(this::generateTable).toList(), Map.of());
    var generator = new FlowGenerator(data, seed, 0);
    double[] seconds = new double[runCount];
    for (int index = 0; index < runCount; index++) {
      limitBlocks();
      seconds[index] = timeRun(generator.generateRun(loadClass), catalog);
    }
    if (comparesExecutors) {
      printSummary(loadClass + " by rows", rowSeconds.stream().mapToDouble(each -> each).toArray());
    }
    printSummary(loadClass.toString(), seconds);
  }

  private void printSummary(String label, double[] seconds) {
    double[] measured = Arrays.stream(seconds).skip(runCount / 2).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%s core-seconds a run: mean %.3f, median %.3f, max %.3f; %d MiB of blocks%n",
        label,
        Arrays.stream(measured).average().orElseThrow(),
        measured[measured.length / 2],
        measured[measured.length - 1],
        blocks.getByteCount() >> 20);
  }

  private TestDataset generateTable(Table table) {
    int step = table == Table.MINUTE_BARS ? 1 : DAILY_SESSIONS_PER_SEGMENT;
    IntStream.iterate(
            data.getFirstSession(table),
            first -> first < Market.SESSION_COUNT,
            first -> first + step)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                GENERATOR_THREAD_COUNT, first -> generateSegment(table, first, step)))
        .flatMap(Optional::stream)
        .forEach(segment -> segments.addNativeSegment(table.getDatasetName(), segment));
    return new TestDataset(table.getDatasetName(), table.getSchema(), List.of());
  }

  private Optional<EncodedSegment> generateSegment(Table table, int firstSession, int count) {
    var builder = new RecordBatchBuilder(table.getSchema());
    IntStream.range(firstSession, Math.min(firstSession + count, Market.SESSION_COUNT))
        .forEach(session -> data.getHistory().generateSession(table, session, builder::addBatch));
    return builder.getRowCount() == 0
        ? Optional.empty()
        : Optional.of(SegmentWriter.write(builder.build()));
  }

  /** Makes room for the blocks of the next run, which then scans its bars again. */
  private void limitBlocks() {
    if (blocks.getByteCount() > Runtime.getRuntime().maxMemory() / 2) {
      System.out.println("The blocks fill half of the heap, and are dropped");
      blocks.evictBlocks(_ -> true);
    }
  }

  private double timeRun(GeneratedRun run, TestCatalog catalog) {
    CompiledFlow flow =
        FlowCompiler.compile(
            new FlowSource("flow", run.flow().text(), run.flow().includes()),
            run.params(),
            catalog);
    Schedule schedule = flow.plan().getSchedule();
    long[] closes = Market.CALENDAR.closes();
    long first = schedule.findWindowAtOrBefore(closes[run.firstSession() - 1]) + 1;
    long last = schedule.findWindowAtOrBefore(closes[run.getLastSession()]);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    Fragment fragment = planFragment(flow, last - first + 1);
    Timing timing = timeTasks(fragment, first, last, startNanos);
    if (comparesExecutors) {
      timing = compareExecutors(fragment, first, last);
    }
    double seconds = timing.seconds;
    int keyCount = timing.keyCount;
    if (isVerbose) {
      System.out.printf(
          Locale.ROOT,
          "%6.2f s (planned %.2f), %4d windows, %4d keys, %s, n=%.0f: %s%n",
          seconds,
          (fragment.estimateWindowCost() * (last - first + 1)
                  + fragment.estimateWarmUpCost() * Math.ceilDiv(last - first + 1, taskWindowCount))
              / 1e9,
          last - first + 1,
          keyCount,
          describeColumns(fragment),
          run.params().get("n"),
          run.flow()
              .text()
              .lines()
              .filter(line -> line.matches("(output|let (range|trend|features)) .*"))
              .map(line -> line.split("= ", 2)[1])
              .toList());
    }
    return seconds;
  }

  /** Computes the run's new columns again with each executor, over bars that are now cached. */
  private Timing compareExecutors(Fragment fragment, long first, long last) {
    blocks.evictBlocks(blocks.takeNewColumnIds()::contains);
    Timing rows =
        timeTasks(fragment.withoutStages(), first, last, THREADS.getCurrentThreadCpuTime());
    blocks.evictBlocks(blocks.takeNewColumnIds()::contains);
    Timing staged = timeTasks(fragment, first, last, THREADS.getCurrentThreadCpuTime());
    blocks.takeNewColumnIds();
    if (rows.checksum != staged.checksum) {
      throw new IllegalStateException("The executors' results differ");
    }
    rowSeconds.add(rows.seconds);
    if (isVerbose) {
      System.out.printf(Locale.ROOT, "%6.2f s by rows,", rows.seconds);
    }
    return staged;
  }

  private Timing timeTasks(Fragment fragment, long first, long last, long startNanos) {
    Schedule schedule = fragment.plan().getSchedule();
    var bounds =
        new FragmentLoader.Bounds(
            schedule.getLastBarOfWindow(first), schedule.getLastBarOfWindow(last));
    int keyCount = 0;
    long[] checksum = {0};
    for (long start = first; start <= last; start += taskWindowCount) {
      keyCount =
          blocks.evaluateWindows(
              fragment,
              segments,
              Market.CALENDAR.closes()[Market.SESSION_COUNT - 1] + Times.DAY,
              bounds,
              start,
              Math.min(last, start + taskWindowCount - 1),
              new StateCursor(),
              result -> checksum[0] = 31 * checksum[0] + (comparesExecutors ? sumBits(result) : 0));
    }
    return new Timing(
        (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e9, keyCount, checksum[0]);
  }

  private static long sumBits(WindowResult result) {
    long sum = 0;
    for (int column = 0; column < result.columnNames().size(); column++) {
      for (double value : result.columns()[column]) {
        sum += Double.doubleToRawLongBits(value);
      }
    }
    return sum;
  }

  private Fragment planFragment(CompiledFlow flow, long windowCount) {
    int keyCount = data.getInstrumentCount();
    nodeUses.addFlow(flow.plan());
    return switch (cuts) {
      case NONE -> Fragment.of(flow.plan(), keyCount);
      case UNSHARED -> cutPlan(flow.plan(), List.of());
      case ALL ->
          cutPlan(flow.plan(), nodeUses.chooseSharedNodes(flow.plan(), keyCount, windowCount));
    };
  }

  /** Prefers stages to buckets, as a worker with ample memory does. */
  private Fragment cutPlan(Plan plan, List<Integer> sharedIds) {
    Fragment split = FragmentPlanner.planFlow(plan, data.getInstrumentCount(), sharedIds);
    return comparesExecutors
        ? split
        : StagedFragments.findUnsplitFragment(plan, split, sharedIds).orElse(split);
  }

  /** Abbreviates each column as its purpose's initials, its retention and its bucket count. */
  private static List<String> describeColumns(Fragment fragment) {
    return fragment.columns().stream()
        .map(column ->
            "%.2s%d/%d"
                .formatted(
                    column.purpose(),
                    column.fragment().plan().getOutputRetention(),
                    column.bucketCount()))
        .toList();
  }
}
