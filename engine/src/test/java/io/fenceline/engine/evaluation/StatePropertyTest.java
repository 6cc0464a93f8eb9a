package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks random flows with states, over the cases of {@link EnginePropertyTest}. */
class StatePropertyTest {
  private static final long SEED_COUNT = Long.getLong("fenceline.seedCount", 80);

  /** Each keeps a quantized x on its grid. P is the prior of any state, and S an earlier state. */
  private static final List<String> RECURRENCES =
      List.of(
          "clip(coalesce(P, 0) + coalesce(X, 1), -64, 64)",
          "coalesce(X, P)",
          "greatest(X, coalesce(P, -99)) while latest(listing.active, 20m)",
          "coalesce(P, 0) + 1 while coalesce(X, 1) > 0",
          "coalesce(ts_max(P, 7, min_count = 1), X) - 1",
          "X + coalesce(cs_max(P + 0 * X), 0)",
          "coalesce(lag(P, 3), lag(S, 2), cs_count(X))",
          "coalesce(P, 0) + coalesce(cs_count(X), 0)",
          "coalesce(lag(first_release(ts_min(P + X, 4, min_count = 1)), 2), S)");

  private static final List<String> READS =
      List.of("S", "P", "ts_sum(S, 11, min_count = 1)", "lag(first_release(S + lag(X, 2)), 3)");

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithTheReferenceWhereverItResumes(long seed) {
    GeneratedCase test = generateCase(seed);
    Plan plan = test.plan();
    var windows = new WindowRange(plan.getStartWindow(), test.getWindows().end());
    var uninterrupted = new StateCursor();
    List<WindowResult> expected =
        Driver.BATCH.computeResults(plan, test.catalog(), windows, uninterrupted, test.random());

    List<WindowResult> actual = new ArrayList<>();
    var states = new StateCursor();
    for (long start = windows.start(); start < windows.end(); ) {
      // A live stream can warm up on the checkpoint's own window.
      int warmUpCount = start > windows.start() ? test.random().nextInt(2) : 0;
      var task =
          new WindowRange(
              start - warmUpCount, Math.min(windows.end(), start + test.random().nextInt(1, 15)));
      List<Driver> drivers = List.of(Driver.values());
      Driver driver = drivers.get(test.random().nextInt(drivers.size()));
      driver.computeResults(plan, test.catalog(), task, states, test.random()).stream()
          .skip(warmUpCount)
          .forEach(actual::add);
      states.moveTo(Checkpoint.decode(states.getCheckpoint(plan).encode()));
      start = task.end();
    }

    assertThat(actual.stream().map(WindowResult::computeHash).toList())
        .as(test.toString())
        .isEqualTo(expected.stream().map(WindowResult::computeHash).toList());
    assertThat(Codec.toJson(states.getCheckpoint(plan)))
        .isEqualTo(Codec.toJson(uninterrupted.getCheckpoint(plan)));
    Conformance.assertWindowsAgree(
        new ReferenceEvaluator(plan, test.catalog().datasets()).evaluateWindows(windows),
        expected.stream().map(WindowRows::fromResult).toList());
  }

  static GeneratedCase generateCase(long seed) {
    GeneratedCase base = GeneratedCase.generate(seed, Precision.QUANTIZED);
    SplittableRandom random = base.random();
    // A state cannot keep a multiple of the factor itself.
    String factor = "adjustment_factor(splits.ratio)";
    var text = new StringBuilder(base.text().replace(factor, "tanh(" + factor + ")"));
    Schedule schedule = base.plan().getSchedule();
    WindowRange windows = base.getWindows();
    long startTime =
        schedule.getWindowEnd(windows.start() + random.nextLong(1 + windows.getWindowCount() / 3))
            - random.nextLong(1, 200) * Times.SECOND;
    text.append(
        "start %s\nstate s0 = coalesce(prior(s0), 0) + 1\n".formatted(Times.format(startTime)));
    int stateCount = random.nextInt(2, 5);
    for (int index = 1; index < stateCount; index++) {
      String template =
          "state s%s = %s\n".formatted(index, RECURRENCES.get(random.nextInt(RECURRENCES.size())));
      text.append(fillTemplate(template, index, stateCount, random));
    }
    for (int index = 0; index < READS.size(); index++) {
      text.append(
          fillTemplate(
              "output z%s = %s\n".formatted(index, READS.get(index)),
              stateCount,
              stateCount,
              random));
    }
    text.append("output z = x0\n");
    return new GeneratedCase(
        seed, random, text.toString(), base.catalog(), base.catalog().compileFlow(text.toString()));
  }

  private static String fillTemplate(
      String template, int declaredCount, int stateCount, SplittableRandom random) {
    return template
        .replace("P", "prior(s%s)".formatted(random.nextInt(stateCount)))
        .replace("S", "s" + random.nextInt(declaredCount))
        .replace("X", "x" + random.nextInt(4));
  }
}
