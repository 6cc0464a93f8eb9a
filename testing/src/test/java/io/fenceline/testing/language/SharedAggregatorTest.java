package io.fenceline.testing.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares streams with batch, bit for bit, while streams over other keys and lookbacks join and
 * leave their aggregator at any moment of a step. {@code -Dfenceline.firstSeed} and {@code
 * -Dfenceline.seedCount} select a longer campaign.
 */
class SharedAggregatorTest {
  private static final int FIRST_SEED = Integer.getInteger("fenceline.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 60);
  private static final int ACTION_COUNT = 60;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamsThatShareScansAgreeWithBatch(boolean joinsConcurrently, @TempDir Path directory) {
    int rowCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try (Arena arena = Arena.ofShared();
          ExecutorService threads = Executors.newCachedThreadPool()) {
        SegmentAllocator allocator = seed % 3 == 0 ? new ScratchMemory(directory) : arena;
        var scenario = new Scenario(new RandomTicks(seed), allocator);
        for (int index = 0; index < ACTION_COUNT; index++) {
          scenario.changeStreams(joinsConcurrently ? threads : Runnable::run);
          rowCount += scenario.advanceAndCheck();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(rowCount).isGreaterThan(100 * SEED_COUNT);
  }

  private static final class Scenario {
    private final RandomTicks ticks;
    private final SplittableRandom random;
    private final TestSegments segments;
    private final LiveAggregator aggregator;
    private final List<String> flows;
    private final Schedule schedule;
    private final List<CheckedStream> streams = new ArrayList<>();

    Scenario(RandomTicks ticks, SegmentAllocator allocator) {
      this.ticks = ticks;
      random = ticks.random;
      segments = TestSegments.partitionRandomly(ticks.catalog, random);
      aggregator =
          new LiveAggregator(
              ticks.startTime + random.nextLong(ticks.duration / 2), segments, allocator);
      segments
          .getManifests()
          .forEach(
              (name, manifest) -> manifest.forEach(segment -> aggregator.append(name, segment)));
      flows = List.of(ticks.generateFlow(), ticks.generateFlow());
      schedule = ticks.catalog.compileFlow(flows.getFirst()).getSchedule();
    }

    void changeStreams(Executor joinExecutor) {
      if (streams.isEmpty() || random.nextInt(8) == 0) {
        List<CompletableFuture<CheckedStream>> joins =
            Stream.generate(() -> startJoin(joinExecutor)).limit(random.nextInt(1, 3)).toList();
        for (int count = random.nextInt(8); count > 0; count--) {
          advanceAggregator();
        }
        joins.forEach(join -> streams.add(join.join()));
      } else if (random.nextInt(6) == 0) {
        aggregator.unsubscribe(streams.remove(random.nextInt(streams.size())).source);
      }
    }

    int advanceAndCheck() {
      advanceAggregator();
      return streams.stream().mapToInt(stream -> stream.checkWindows(aggregator.getTime())).sum();
    }

    private CompletableFuture<CheckedStream> startJoin(Executor executor) {
      String flow = generateVariant(flows.get(random.nextInt(5) / 4));
      Plan plan = ticks.catalog.compileFlow(flow);
      Schedule own = plan.getSchedule();
      long step = LiveAggregator.findNextStep(own, aggregator.getTime()) + random.nextInt(-8, 3);
      long window = Math.clamp(step, own.getFirstWindow(), own.getLastWindow());
      var hasStarted = new CompletableFuture<Boolean>();
      CompletableFuture<CheckedStream> join =
          CompletableFuture.supplyAsync(
              () -> {
                hasStarted.complete(true);
                return new CheckedStream(flow, plan, window, aggregator, segments);
              },
              executor);
      hasStarted.join();
      return join;
    }

    /** Often stops shortly before an as-of time, when scans have worked ahead. */
    private void advanceAggregator() {
      long time = aggregator.getTime();
      long step = Math.min(LiveAggregator.findNextStep(schedule, time), schedule.getLastBar());
      long remaining = Math.max(0, schedule.getBarEnd(step) + schedule.getDelay() - time);
      double[] fractions = {0.5, 0.85, 0.95, 0.95, 1, 1.5};
      aggregator.advanceTo(time + (long) (remaining * fractions[random.nextInt(fractions.length)]));
    }

    /** Keeps most aggregates, and draws new lookbacks and new keys for each input. */
    private String generateVariant(String flow) {
      var text = new StringBuilder();
      for (String line : flow.lines().toList()) {
        if (line.startsWith("input")) {
          text.append(line.replaceAll(" keys.*", "")).append(generateKeys());
        } else if (!line.startsWith("output")) {
          text.append(line);
        } else if (line.startsWith("output o1 ") || random.nextInt(4) > 0) {
          text.append(line.replaceAll("\\d+\\)$", random.nextInt(random.nextInt(1, 12)) + ")"));
        }
        text.append('\n');
      }
      return text.toString();
    }

    private String generateKeys() {
      return random.nextInt(4) == 0
          ? ""
          : random
              .ints(random.nextInt(1, 9), 0, 5)
              .distinct()
              .mapToObj(index -> "\"K" + index + "\"")
              .collect(Collectors.joining(", ", " keys [", "]"));
    }
  }

  private static final class CheckedStream {
    private final String flow;
    private final Schedule schedule;
    private final LiveBarSource source;
    private final StepEvaluator actual;
    private final Evaluator expected;
    private final long lastWindow;
    private long nextWindow;

    CheckedStream(
        String flow,
        Plan plan,
        long firstWindow,
        LiveAggregator aggregator,
        TestSegments segments) {
      this.flow = flow;
      schedule = plan.getSchedule();
      nextWindow = firstWindow;
      lastWindow = Math.min(firstWindow + 2 * ACTION_COUNT, schedule.getLastWindow());
      source = aggregator.subscribe(plan, firstWindow, segments.getManifests());
      actual = new StepEvaluator(plan, source, _ -> {});
      expected =
          new Evaluator(
              plan,
              BlockBarSource.compute(
                  plan, segments.getManifests(), segments, firstWindow, lastWindow));
    }

    /** Returns the number of rows that were compared. */
    int checkWindows(long frontier) {
      int rowCount = 0;
      while (nextWindow <= Math.min(lastWindow, schedule.findLastSealedWindow(frontier))) {
        var result = actual.evaluateWindow(nextWindow);
        assertThat(expected.evaluateWindow(nextWindow++).findDifference(result)).as(flow).isEmpty();
        rowCount += result.getRowCount();
      }
      return rowCount;
    }
  }
}
