package io.fenceline.worker.input;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.bars.live.StepMemory;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.worker.live.ViewMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FlowRecordingTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 28);
  private static final int WINDOW_COUNT = 1500;
  private static final List<String> AGGREGATES =
      List.of(
          "sum(previous(f.x, %1$ds))",
          "sum(previous(if(f.x > 0.99, f.x, null), %1$ds))",
          "sum(f.x * previous(previous(f.x, %1$ds), %1$ds))",
          "sum(f.x * asof(if(f.x > 0.99, f.x, null), %1$ds))",
          "count(previous(f.x, %1$ds))",
          "latest(previous(f.x, %1$ds), 1m)",
          "latest(f.x, %1$ds)");

  private record Outcome(List<ContentHash> hashes, long rowCount, long recordByteCount) {}

  @Test
  void freesTheWindowsWithinMaxAge() {
    Plan plan = compileFlow("bar 10s\ndelay 0s\noutput y = sum(previous(f.x, 1d))", 0);

    Outcome expected = runStream(plan, 1, 400, false);
    Outcome actual = runStream(plan, 1, 400, true);

    assertThat(actual.hashes()).isEqualTo(expected.hashes());
    assertThat(actual.recordByteCount()).isLessThan(expected.recordByteCount() / 3);
  }

  @Test
  void boundedMemoryChangesNoHash() {
    long rowCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      int barSeconds = List.of(1, 3, 10, 90).get(random.nextInt(4));
      String body =
          "bar %ds\nwindow %ds\ndelay %ds\noutput y = lag(%s, %d)"
              .formatted(
                  barSeconds,
                  barSeconds * random.nextInt(1, 7),
                  random.nextInt(3),
                  (random.nextBoolean() ? "first_release(%s)" : "%s")
                      .formatted(
                          AGGREGATES
                              .get(seed % AGGREGATES.size())
                              .formatted(random.nextInt(30, 1200))),
                  random.nextInt(1, 6));
      // Only `latest` can always read a flow with a longer delay.
      Plan plan = compileFlow(body, body.contains("latest") ? random.nextInt(9) * SECOND : 0);

      Outcome expected = runStream(plan, seed, 12, false);
      assertThat(runStream(plan, seed, 12, true).hashes())
          .as("seed=%d%n%s", seed, body)
          .isEqualTo(expected.hashes());
      rowCount += expected.rowCount();
    }
    assertThat(rowCount).isGreaterThan(100L * SEED_COUNT);
  }

  /** With {@code isBounded}, old windows are archived and the aggregator holds no past bar. */
  private static Outcome runStream(Plan plan, int seed, int keyCount, boolean isBounded) {
    Input input = plan.getInputs().getFirst();
    Upstream upstream = Objects.requireNonNull(input.upstream());
    Schedule schedule = upstream.getSchedule();
    var origin = new FlowOrigin(upstream.getFlowId(), null, null);
    var recording = new FlowRecording(upstream);
    var random = new SplittableRandom(seed);
    var memory = new ViewMemory(Long.MAX_VALUE);
    Map<SegmentRef, Segment> cache = new HashMap<>();
    try (var allocator = memory.openAllocator()) {
      var context =
          AggregatorContext.forCallingThread(
              reference ->
                  cache.computeIfAbsent(
                      reference, _ -> createSegment(schedule, reference, seed, keyCount)),
              allocator);
      var aggregator =
          new PrivateAggregator(
              plan, 1, context, Map.of(), new StepMemory(isBounded ? 0 : 1L << 40, _ -> {}));
      LiveAggregator live = aggregator.getAggregator();
      StepEvaluator evaluator = aggregator.createEvaluator(new StateCursor(), _ -> {});
      List<ContentHash> hashes = new ArrayList<>();
      long rowCount = 0;
      // The aggregator starts without a recording, so no window may be known before it.
      long startTime = PrivateAggregator.findStartTime(plan.getSchedule(), 1);
      long start = schedule.findLastSealedWindow(startTime) + 1;
      for (long window = 1; start < WINDOW_COUNT; window++) {
        while (schedule.getAsOfTime(start) <= plan.getSchedule().getAsOfTime(window)) {
          long end = start + (random.nextInt(20) == 0 ? random.nextInt(1, 60) : 1);
          SegmentRef segment =
              FlowSegments.createReference(
                  schedule, origin, start, end, random.nextInt(1, 2 << 20));
          live.append(input.name(), segment);
          recording.addSegment(segment);
          start = end;
        }
        if (isBounded) {
          recording
              .pollRecording(plan.getEarliestEventTime(input, window - 1))
              .ifPresent(each -> live.updateRecording(input.name(), each));
        }
        var result = evaluator.evaluateWindow(window);
        hashes.add(result.computeHash());
        rowCount += result.columns()[0].length;
      }
      return new Outcome(hashes, rowCount, memory.getUsedByteCount());
    }
  }

  /** Keys are absent or null for up to 256 consecutive windows. */
  private static Segment createSegment(
      Schedule schedule, SegmentRef reference, int seed, int keyCount) {
    RecordBatchBuilder rows = Upstream.createBuilder(List.of("x"));
    for (long window = reference.statistics().minOrdinal();
        window <= reference.statistics().maxOrdinal();
        window++) {
      long eventTime = schedule.getWindowEnd(window);
      long knownTime = schedule.getAsOfTime(window);
      var values = new SplittableRandom(Objects.hash(window, seed));
      rows.addRow(Upstream.WINDOW_KEY, eventTime, 0, knownTime, false).setBoolean(1, false);
      for (int key = 0; key < keyCount; key++) {
        int mode = new SplittableRandom(Objects.hash(seed, key, window >> (key % 9))).nextInt(4);
        if (mode > 0) {
          rows.addRow("K" + key, eventTime, 0, knownTime, false).setBoolean(1, true);
        }
        if (mode > 1) {
          rows.setDouble(0, values.nextDouble());
        }
      }
    }
    EncodedSegment encoded = SegmentWriter.write(rows.build());
    return Segment.open(encoded.bytes(), encoded.statistics());
  }

  private static Plan compileFlow(String body, long upstreamDelay) {
    var upstream =
        new UpstreamBinding(
            "alice:f@1",
            null,
            "run",
            null,
            null,
            SECOND,
            SECOND,
            upstreamDelay,
            true,
            false,
            8,
            1,
            List.of(),
            null,
            true,
            null);
    var binding =
        new DatasetBinding(ContentHash.of("f"), Upstream.createSchema(List.of("x")), upstream);
    return FlowCompiler.compile(
            FlowSource.of("input \"f@1\" as f\n" + body), Map.of(), _ -> Optional.of(binding))
        .plan();
  }
}
