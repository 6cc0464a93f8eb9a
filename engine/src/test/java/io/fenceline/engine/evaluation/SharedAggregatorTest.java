package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.fixture.RandomRecordings;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares streams with batch, bit for bit, while streams over other keys and lookbacks join and
 * leave, and partitions move, at any moment of a step. {@code -Dfenceline.firstSeed} and {@code
 * -Dfenceline.seedCount} select a longer campaign.
 */
class SharedAggregatorTest {
  private static final int FIRST_SEED = Integer.getInteger("fenceline.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 60);
  private static final int ACTION_COUNT = 60;

  @Test
  void streamsThatShareScansAgreeWithBatch() {
    int rowCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        var scenario = new Scenario(new RandomTicks(seed));
        for (int index = 0; index < ACTION_COUNT; index++) {
          scenario.changeFeed();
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
    private final SimulatedFeed feed;
    private final List<String> flows;
    private final Schedule schedule;
    private final List<CheckedStream> streams = new ArrayList<>();

    Scenario(RandomTicks ticks) {
      this.ticks = ticks;
      random = ticks.random;
      segments = TestSegments.partitionRandomly(ticks.catalog, random);
      feed =
          new SimulatedFeed(
              new RandomRecordings(segments, random),
              ticks.startTime + random.nextLong(ticks.duration / 2));
      flows = List.of(ticks.generateFlow(), ticks.generateFlow());
      schedule = ticks.catalog.compileFlow(flows.getFirst()).getSchedule();
    }

    void changeFeed() {
      if (streams.isEmpty() || random.nextInt(8) == 0) {
        streams.add(startStream());
      } else if (random.nextInt(8) == 0) {
        feed.removeStream(streams.remove(random.nextInt(streams.size())).stream);
      } else if (random.nextInt(12) == 0) {
        feed.movePartition();
      } else if (random.nextInt(4) == 0) {
        feed.updateRecordings();
      }
    }

    int advanceAndCheck() {
      advanceAggregator();
      return streams.stream().mapToInt(stream -> stream.checkWindows(feed.getTime())).sum();
    }

    private CheckedStream startStream() {
      String flow = generateVariant(flows.get(random.nextInt(5) / 4));
      Plan plan = ticks.catalog.compileFlow(flow);
      Schedule own = plan.getSchedule();
      long step = findNextStep(own) + random.nextInt(-8, 3);
      long window = Math.clamp(step, own.getFirstWindow(), own.getLastWindow());
      return new CheckedStream(flow, plan, window, feed, segments);
    }

    private long findNextStep(Schedule own) {
      return Math.max(own.getFirstBar(), own.findBar(feed.getTime() - own.getDelay() + 1));
    }

    /** Often stops shortly before an as-of time, when scans have worked ahead. */
    private void advanceAggregator() {
      long time = feed.getTime();
      long step = Math.min(findNextStep(schedule), schedule.getLastBar());
      long remaining = Math.max(0, schedule.getBarEnd(step) + schedule.getDelay() - time);
      double[] fractions = {0.5, 0.85, 0.95, 0.95, 1, 1.5};
      feed.advanceTo(time + (long) (remaining * fractions[random.nextInt(fractions.length)]));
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
    private final SimulatedFeed.LiveStream stream;
    private final Evaluator expected;
    private final long lastWindow;
    private long nextWindow;

    CheckedStream(
        String flow, Plan plan, long firstWindow, SimulatedFeed feed, TestSegments segments) {
      this.flow = flow;
      schedule = plan.getSchedule();
      nextWindow = firstWindow;
      lastWindow = Math.min(firstWindow + 2 * ACTION_COUNT, schedule.getLastWindow());
      stream = feed.addStream(plan, new StateCursor(), firstWindow);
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
        var result = stream.evaluator().evaluateWindow(nextWindow);
        assertThat(expected.evaluateWindow(nextWindow++).findDifference(result)).as(flow).isEmpty();
        rowCount += result.getRowCount();
      }
      return rowCount;
    }
  }
}
