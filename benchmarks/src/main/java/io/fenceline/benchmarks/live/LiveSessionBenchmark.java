package io.fenceline.benchmarks.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.core.Times;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.fold.RecordAggregator;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.PastSteps;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Folds a whole session of the desk's ticks in one process, as fast as it can. At intervals it
 * prints the memory in use, and times what a new host of the partitions does: load an aggregator,
 * and compute the lookback. That lookback must equal the running aggregators' steps.
 */
@Command(name = "LiveSessionBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LiveSessionBenchmark implements Runnable {
  private static final long START_TIME = Times.parse("2026-03-02T14:30:00Z");

  @Mixin private DeskData data = new DeskData();

  @Option(names = "--minutes", description = "The length of the session.")
  private int minutes = 390;

  @Option(names = "--report-minutes", description = "The minutes between reports.")
  private int reportMinutes = 30;

  @Option(names = "--lookback", description = "The bars of the lookback.")
  private int lookback = 300;

  @Option(names = "--partitions", description = "The key partitions, each with a thread.")
  private int partitionCount = 2;

  @Option(names = "--retention", description = "Seconds for which records stay in memory.")
  private long retentionSeconds = AggregatorContext.DEFAULT_REVISION_RETENTION / Times.SECOND;

  @Option(names = "--segment-seconds", description = "The seconds in one compacted segment.")
  private int segmentSeconds = 6;

  @Option(names = "--part-rows", description = "The fewest rows of a part of a large cell.")
  private int partRowCount = RecordAggregator.DEFAULT_PART_ROW_COUNT;

  private final Map<SegmentRef, byte[]> contents = new ConcurrentHashMap<>();
  private final SegmentLoader loader =
      segment -> Segment.open(requireNonNull(contents.get(segment)), segment.statistics());
  private final Map<Series, Demand> demands = new LinkedHashMap<>();
  private final LongAdder recordByteCount = new LongAdder();
  private final LongAdder cpuNanos = new LongAdder();

  /** A sum over the cells of each series and step, whatever their slots. */
  private final Map<List<Object>, Long> checksums = new ConcurrentHashMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LiveSessionBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    Plan plan = compilePlan();
    for (Demand demand : Demand.listDemands(plan)) {
      demands.put(Series.of(plan, demands.size(), true), demand);
    }
    List<SessionRecording> datasets =
        Stream.of(Table.QUOTES, Table.TRADES)
            .map(each ->
                new SessionRecording(
                    each.getDatasetName(), data.createTickGenerator(each), contents))
            .toList();
    List<LiveAggregator> aggregators = loadAggregators(Map.of(), START_TIME, true);
    long interval = segmentSeconds * Times.SECOND;
    System.out.println(
        "minute, records, MB of records, MB of heap, cores at real time, ms to load, ms for the lookback");
    LongStream.rangeClosed(1, minutes * Times.MINUTE / interval)
        .mapToObj(index -> START_TIME + index * interval)
        .gather(
            Gatherers.mapConcurrent(
                partitionCount,
                time ->
                    Map.entry(
                        time,
                        datasets.stream()
                            .map(each -> each.encodeInterval(time - interval, time))
                            .toList())))
        .forEachOrdered(entry -> advance(datasets, aggregators, entry.getKey(), entry.getValue()));
  }

  private void advance(
      List<SessionRecording> datasets,
      List<LiveAggregator> aggregators,
      long time,
      List<List<EncodedSegment>> intervals) {
    Map<String, Recording> recordings = new HashMap<>();
    for (int index = 0; index < datasets.size(); index++) {
      SessionRecording dataset = datasets.get(index);
      for (SegmentRef segment : dataset.appendSegments(intervals.get(index))) {
        aggregators.forEach(each -> each.append(dataset.getName(), segment));
      }
      recordings.put(dataset.getName(), dataset.archiveSegments(time, loader));
    }
    aggregators.parallelStream()
        .forEach(aggregator ->
            measureCpu(() -> {
              aggregator.advanceTo(time);
              recordings.forEach(aggregator::updateRecording);
              aggregator.trimMemory();
            }));
    long oldTime = time - 2L * lookback * Times.SECOND - 10 * Times.MINUTE;
    contents.keySet().removeIf(segment -> segment.statistics().maxKnownTime() < oldTime);
    if ((time - START_TIME) % (reportMinutes * Times.MINUTE) == 0) {
      printReport(datasets, recordings, time);
    }
  }

  private void printReport(
      List<SessionRecording> datasets, Map<String, Recording> recordings, long time) {
    System.gc();
    long heapByteCount =
        Runtime.getRuntime().totalMemory()
            - Runtime.getRuntime().freeMemory()
            - contents.values().stream().mapToLong(bytes -> bytes.length).sum();
    double coreCount = (double) cpuNanos.sumThenReset() / (reportMinutes * Times.MINUTE);
    long startNanos = System.nanoTime();
    loadAggregators(recordings, time, false);
    long loadedNanos = System.nanoTime();
    PastSteps.computeSteps(
        createContext(KeyPartition.ALL, false),
        demands,
        series -> series.findNextStep(time) - requireNonNull(demands.get(series)).horizon() - 1,
        recordings,
        time,
        Long.MAX_VALUE,
        this::checkUpdate);
    System.out.printf(
        "%d, %,d, %d, %d, %.2f, %d, %d%n",
        (time - START_TIME) / Times.MINUTE,
        datasets.stream().mapToLong(SessionRecording::getRowCount).sum(),
        recordByteCount.sum() >> 20,
        heapByteCount >> 20,
        coreCount,
        (loadedNanos - startNanos) / Times.MILLISECOND,
        (System.nanoTime() - loadedNanos) / Times.MILLISECOND);
  }

  private List<LiveAggregator> loadAggregators(
      Map<String, Recording> recordings, long time, boolean isMeasured) {
    return IntStream.range(0, partitionCount)
        .parallel()
        .mapToObj(index -> createContext(new KeyPartition(index, partitionCount), isMeasured))
        .map(context -> new LiveAggregator(context, demands, recordings, time, this::recordUpdate))
        .toList();
  }

  private AggregatorContext createContext(KeyPartition partition, boolean isMeasured) {
    return new AggregatorContext(
        new AggregatorKeys(partition),
        loader,
        (byteCount, alignment) -> {
          recordByteCount.add(isMeasured ? byteCount : 0);
          return Arena.ofAuto().allocate(byteCount, alignment);
        },
        tasks -> (isMeasured ? tasks.stream() : tasks.parallelStream()).forEach(Runnable::run),
        1,
        retentionSeconds * Times.SECOND,
        partRowCount,
        HeapReserver.UNLIMITED);
  }

  private void recordUpdate(Series series, BarUpdate update) {
    checksums.merge(List.of(series, update.getStep()), update.sumValueBits(), Long::sum);
    checksums.remove(List.of(series, update.getStep() - 2L * lookback));
  }

  private void checkUpdate(Series series, BarUpdate update) {
    if (checksums.getOrDefault(List.of(series, update.getStep()), 0L) != update.sumValueBits()) {
      throw new IllegalStateException("The first releases differ at step " + update.getStep());
    }
  }

  private void measureCpu(Runnable work) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    work.run();
    cpuNanos.add(threads.getCurrentThreadCpuTime() - startNanos);
  }

  private Plan compilePlan() {
    return TestCatalog.of(
            new TestDataset("quotes", Table.QUOTES.getSchema(), List.of()),
            new TestDataset("trades", Table.TRADES.getSchema(), List.of()))
        .compileFlow(
            MeasuredStream.formatWatchlist(lookback).replace("<KEYS>", "").replace("<INDEX>", "0"));
  }
}
