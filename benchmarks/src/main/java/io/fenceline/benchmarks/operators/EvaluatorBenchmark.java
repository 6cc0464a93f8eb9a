package io.fenceline.benchmarks.operators;

import io.fenceline.benchmarks.bars.AggregateSet;
import io.fenceline.benchmarks.bars.TickShape;
import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times stage 2 and result encoding of a whole run on one thread, over real bar blocks, as one task
 * and as many. Their window hashes must be equal. Arguments: a {@link TickShape}, then the paths of
 * flows over {@code ticks}.
 */
public final class EvaluatorBenchmark {
  private static final int REPEAT_COUNT = 6;
  private static final List<Integer> TASK_COUNTS = List.of(1, 16);
  private static final TestDataset TICKS =
      new TestDataset("ticks", AggregateSet.TRADES.schema(), List.of());

  private final List<ContentHash> hashes = new ArrayList<>();
  private ResultBlobWriter writer = new ResultBlobWriter();
  private long warmUpNanos;
  private long evaluationNanos;
  private long maxWindowNanos;
  private long encodingNanos;
  private long byteCount;
  private long lastCpuNanos = OperatorBenchmark.getCpuNanos();

  private EvaluatorBenchmark() {}

  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("Usage: bin/benchmark EvaluatorBenchmark INTRADAY|DAILY FLOW...");
      System.exit(2);
    }
    TickShape shape = TickShape.valueOf(arguments[0]);
    var segments = new TestSegments();
    IntStream.range(0, shape.partitionCount)
        .parallel()
        .mapToObj(index -> SegmentWriter.write(shape.generatePartition(index)))
        .forEachOrdered(segment -> segments.addSegment(TICKS.name(), segment));
    for (int index = 1; index < arguments.length; index++) {
      Plan plan =
          FlowCompiler.compile(
                  FlowSource.load(Path.of(arguments[index])), Map.of(), TestCatalog.of(TICKS))
              .plan();
      long first = plan.getSchedule().findWindowAtOrBefore(TickShape.START_TIME) + 1;
      long last = plan.getSchedule().findWindowAtOrBefore(TickShape.START_TIME + shape.duration);
      List<BarBlockGroup> groups =
          BarBlockPlanner.planGroups(plan, segments.getManifests(), first, last);
      List<List<BarBlock>> blocks =
          groups.parallelStream()
              .map(group -> BarBlockComputer.computeBlocks(group, segments))
              .toList();
      printRuns(plan, () -> new BlockBarSource(plan, groups, blocks), first, last - first + 1);
    }
  }

  private static void printRuns(
      Plan plan, Supplier<BarSource> sources, long firstWindow, long windowCount) {
    List<ContentHash> expected = List.of();
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      for (int taskCount : TASK_COUNTS) {
        var run = new EvaluatorBenchmark();
        for (int task = 0; task < taskCount; task++) {
          try (var evaluator = new Evaluator(plan, sources.get())) {
            run.runTask(
                evaluator,
                firstWindow + windowCount * task / taskCount,
                firstWindow + windowCount * (task + 1) / taskCount);
          }
        }
        if (!expected.isEmpty() && !expected.equals(run.hashes)) {
          throw new IllegalStateException("The window hashes differ with taskCount=" + taskCount);
        }
        expected = run.hashes;
        System.out.printf(
            Locale.ROOT,
            "%s, %d tasks, CPU ms: first windows %.0f, other windows %.0f (slowest %.1f), encoding %.0f (%d MB)%n",
            plan.getName(),
            taskCount,
            run.warmUpNanos / 1e6,
            run.evaluationNanos / 1e6,
            run.maxWindowNanos / 1e6,
            run.encodingNanos / 1e6,
            run.byteCount / 1_000_000);
      }
    }
  }

  private void runTask(Evaluator evaluator, long start, long end) {
    for (long window = start; window < end; window++) {
      WindowResult result = evaluator.evaluateWindow(window);
      long nanos = takeElapsedNanos();
      if (window == start) {
        warmUpNanos += nanos;
      } else {
        evaluationNanos += nanos;
        maxWindowNanos = Math.max(maxWindowNanos, nanos);
      }
      writer.append(result);
      if (window == end - 1
          || writer.estimateByteCount() >= OperatorBenchmark.MAX_BLOB_BYTE_COUNT) {
        finishBlob();
      }
      encodingNanos += takeElapsedNanos();
    }
  }

  private void finishBlob() {
    byteCount += writer.estimateByteCount();
    ResultBlob blob = ResultBlob.open(writer.finish());
    for (int index = 0; index < blob.getWindowCount(); index++) {
      hashes.add(blob.getEntry(blob.getFirstWindow() + index).contentHash());
    }
    writer = new ResultBlobWriter();
  }

  private long takeElapsedNanos() {
    long startNanos = lastCpuNanos;
    lastCpuNanos = OperatorBenchmark.getCpuNanos();
    return lastCpuNanos - startNanos;
  }
}
