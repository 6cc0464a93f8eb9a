package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks what needs more sessions than the generated cases have, over 100 days of revised prices.
 */
class SessionFeatureTest {
  private static final long START_TIME = Times.parse("2024-01-02");
  private static final long END_TIME = START_TIME + 100 * Times.DAY;
  private static final TestCatalog CATALOG = generateCatalog();

  private static TestCatalog generateCatalog() {
    var random = new SplittableRandom(1);
    List<RecordVersion> versions = new ArrayList<>();
    for (long time = START_TIME; time < END_TIME; time += 20 * Times.MINUTE) {
      String key = "K" + random.nextInt(3);
      versions.add(RecordVersion.of(key, time, time, Map.of("x", random.nextDouble())));
      if (random.nextInt(10) == 0) {
        versions.add(
            RecordVersion.of(
                key,
                time,
                time + random.nextLong(4 * Times.DAY),
                Map.of("x", random.nextDouble())));
      }
    }
    return TestCatalog.of(
        new TestDataset("t", Schema.of(new Schema.Column("x", ColumnType.FLOAT64)), versions));
  }

  private static CompiledFlow compileFlow(String window) {
    return FlowCompiler.compile(
        FlowSource.of(
            """
            input t
            calendar XNYS
            bar 2h
            window %s
            delay 1h
            start 2024-01-10
            let y = median(t.x)
            let x = [last(t.x), max(t.x)]
            state total = coalesce(prior(total), 0) + coalesce(std(t.x), 0)
            output total = total
            output held = ts_sum(first_release(y), 30, min_count = 1)
            output hourly = ts_mean(y, 5, min_count = 1, scope = "time_of_day")
            output own = ts_mean(ts_forecast(y, x, 37, min_count = 9, refit = "session"), 6, min_count = 1)
            output pooled = ts_mean(panel_forecast(y, x, 11, refit = "session"), 6, min_count = 1)
            for i in [0, 2]
              output own_{i} = ts_coefficient(y, x, 37, i, min_count = 9, refit = "session")
              output pooled_{i} = lag(panel_coefficient(y, x, 11, i), 2) + sessions_left_in_month()
            end
            """
                .formatted(window)),
        Map.of(),
        CATALOG);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2h", "1d", "week", "month"})
  void changesOfTheCalendarKeepTheFixedWindows(String window) {
    CompiledFlow flow = compileFlow(window);
    Calendar original = flow.plan().getSchedule().getCalendar();
    var random = new SplittableRandom(1);
    List<CalendarChange> changes = new ArrayList<>();
    Plan plan = flow.plan();
    for (long fixedTime = START_TIME + 20 * Times.DAY;
        fixedTime < END_TIME;
        fixedTime += random.nextLong(3 * Times.DAY)) {
      Calendar calendar = original.applyChanges(changes);
      CalendarChange change = generateChange(calendar, fixedTime, random);
      try {
        change.checkApplicable(calendar);
      } catch (FencelineException e) {
        assertThat(e).hasMessageContaining("would alter windows");
        continue;
      }
      changes.add(change);
      Plan changed =
          FlowCompiler.compile(flow.definition(), _ -> changes, TreeScorers.WITHOUT_STORE).plan();
      long end = plan.getSchedule().findWindowAtOrBefore(fixedTime) + 1;
      var windows = new WindowRange(plan.getStartWindow(), end);

      assertThat(changed.getFlowId()).isEqualTo(plan.getFlowId());
      assertThat(changed.getSchedule().findWindowAtOrBefore(fixedTime)).isEqualTo(end - 1);
      if (!windows.isEmpty()) {
        assertThat(Driver.BATCH.computeHashes(changed, CATALOG, windows, random))
            .isEqualTo(Driver.BATCH.computeHashes(plan, CATALOG, windows, random));
      }
      plan = changed;
    }
    assertThat(changes).hasSizeGreaterThan(20);
  }

  /** Removes, shortens or lengthens a session near {@code fixedTime}. */
  private static CalendarChange generateChange(
      Calendar calendar, long fixedTime, SplittableRandom random) {
    int session = calendar.findSession(fixedTime) + random.nextInt(-1, 3);
    long open = calendar.opens()[session];
    return random.nextBoolean()
        ? new CalendarChange(open, open + 1, new long[0], new long[0], fixedTime)
        : new CalendarChange(
            open,
            open + 1,
            new long[] {open},
            new long[] {open + random.nextInt(1, 12) * Times.HOUR},
            fixedTime);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2h", "1d", "week", "month"})
  void agreesWithTheReferenceInEveryMode(String window) {
    Plan plan = compileFlow(window).plan();
    var windows =
        new WindowRange(plan.getStartWindow(), plan.getSchedule().findWindowAtOrBefore(END_TIME));
    var random = new SplittableRandom(1);

    List<WindowRows> actual = Driver.BATCH.computeRows(plan, CATALOG, windows, random);

    assertThat(actual.getLast().rows().get("K0")).hasSize(9);
    Conformance.assertWindowsAgree(
        new ReferenceEvaluator(plan, CATALOG.datasets()).evaluateWindows(windows), actual);
    List<ContentHash> hashes = Driver.BATCH.computeHashes(plan, CATALOG, windows, random);
    for (Driver driver : Driver.values()) {
      var states = new StateCursor();
      long middle = (windows.start() + windows.end()) / 2;
      assertThat(
              Stream.of(
                      new WindowRange(windows.start(), middle),
                      new WindowRange(middle, windows.end()))
                  .flatMap(
                      task -> driver.computeResults(plan, CATALOG, task, states, random).stream())
                  .map(WindowResult::computeHash))
          .isEqualTo(hashes);
    }
  }
}
