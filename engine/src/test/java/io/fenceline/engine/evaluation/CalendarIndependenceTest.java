package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A value, a row's presence and a failure depend only on the calendar up to their window. */
class CalendarIndependenceTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("calendar.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheOutcomeOfEachFixedWindow(long seed) {
    var random = new SplittableRandom(seed);
    CalendarCase generated = CalendarCase.generate(random);
    for (int version : List.of(5, 6)) {
      FlowDefinition stored = storeFlow(generated.text(), generated.catalog(), version, List.of());
      Plan before = FlowCompiler.compile(stored);
      List<Plan> plansAfter = new ArrayList<>(List.of(applyChanges(stored, generated.changes())));
      if (version == 6) {
        plansAfter.add(
            FlowCompiler.compile(
                storeFlow(generated.text(), generated.catalog(), version, generated.changes())));
      }
      List<Object> expected = listOutcomes(before, generated.catalog(), Driver.BATCH, random);

      for (Plan after : plansAfter) {
        Driver driver = List.of(Driver.values()).get(random.nextInt(Driver.values().length));
        assertThat(after.getFlowId()).isEqualTo(before.getFlowId());
        assertThat(listOutcomes(after, generated.catalog(), driver, random))
            .as("version=%s, driver=%s%n%s", version, driver, generated.text())
            .isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsNoRecordBeforeABoundThatNoChangeMoves(long seed) {
    var random = new SplittableRandom(seed);
    CalendarCase generated = CalendarCase.generate(random);
    FlowDefinition stored = storeFlow(generated.text(), generated.catalog(), 6, List.of());
    Plan plan = FlowCompiler.compile(stored);
    WindowRange fixed = findFixedWindows(plan);
    long window = plan.hasStates() ? fixed.start() : random.nextLong(fixed.start(), fixed.end());
    Input input = plan.getInputs().getFirst();

    assertThat(applyChanges(stored, generated.changes()).getEarliestReadTime(input, window))
        .as(generated.text())
        .isEqualTo(plan.getEarliestReadTime(input, window));
    assertReadsNothingEarlier(
        plan, generated.catalog(), new WindowRange(window, fixed.end()), random);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheBitsOfEveryOperatorAfterALongerSession(long seed) {
    GeneratedCase generated = GeneratedCase.generate(seed * 10, Precision.FULL);
    TestCatalog catalog = generated.catalog();
    long lastClose = catalog.findCalendar("TEST").orElseThrow().getLastClose();
    FlowDefinition stored =
        FlowCompiler.compile(FlowSource.of(generated.text()), Map.of(), catalog).definition();
    Plan after = applyChanges(stored, List.of(appendSession(lastClose, 47 * Times.MINUTE)));
    WindowRange windows = generated.getWindows();

    assertThat(Driver.STAGED.computeHashes(after, catalog, windows, generated.random()))
        .as("%s", generated)
        .isEqualTo(generated.computeBatchHashes());
    assertReadsNothingEarlier(
        after,
        catalog,
        new WindowRange((windows.start() + windows.end()) / 2, windows.end()),
        generated.random());
  }

  @Test
  void givesEachWindowOfAStoredFlowTheRowsOfTheCalendarThatFixedIt() {
    var random = new SplittableRandom(1);
    TestCatalog catalog = CalendarCase.generate(random).catalog();
    CalendarChange extension =
        appendSession(catalog.findCalendar("TEST").orElseThrow().getLastClose(), 13 * Times.HOUR);
    String text =
        """
        input p
        calendar TEST
        bar 1h
        let root = key_part(1)
        key root
        output x = coalesce(ts_max(cs_sum(last(p.price), by = root), 2, scope = "time_of_day"), 0)
        """;
    FlowDefinition stored = storeFlow(text, catalog, 5, List.of());
    Plan before = FlowCompiler.compile(stored);
    Plan after = FlowCompiler.compile(storeFlow(text, catalog, 5, List.of(extension)));
    List<Object> earlier = listOutcomes(before, catalog, Driver.BATCH, random);
    List<Object> later = listOutcomes(after, catalog, Driver.BATCH, random);
    int fixedCount =
        IntStream.range(0, later.size())
                .filter(window -> !earlier.get(window).equals(later.get(window)))
                .findFirst()
                .orElseThrow()
            + 1;
    var change =
        new CalendarChange(
            extension.from(),
            extension.to(),
            extension.opens(),
            extension.closes(),
            before.getSchedule().getWindowEnd(fixedCount - 1));

    List<Object> outcomes =
        listOutcomes(applyChanges(stored, List.of(change)), catalog, Driver.LIVE, random);

    assertThat(outcomes).isNotEqualTo(earlier).isNotEqualTo(later);
    assertThat(outcomes.subList(0, fixedCount)).isEqualTo(earlier.subList(0, fixedCount));
    assertThat(outcomes.stream().skip(fixedCount))
        .isEqualTo(later.stream().skip(fixedCount).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output y = ts_mean(total, 3, scope = "time_of_day")                            | true
          window week;start 2024-03-10;state s = x * total;output y = cs_max(s, by = g)  | true
          output y = total + at_key(first(p.price), g)                                   | true
          output y = total + at_key(x, g)                                                | false
          output y = ts_mean(total, 3, scope = "session")                                | false
          output y = cs_sum(ts_mean(x, 3, scope = "time_of_day"), by = g)                | false
          start 2024-03-10;state s = x * total;output y = cs_max(s, by = g)              | false
          """)
  void givesNewIdsOnlyToFlowsWhoseRowsCanDiffer(String body, boolean hasNewId) {
    TestCatalog catalog = CalendarCase.generate(new SplittableRandom(1)).catalog();
    String text =
        ("input p;calendar TEST;bar 1h;let g = key_part(1);key g;let x = last(p.price);"
                + "let total = cs_sum(x, by = g);"
                + body)
            .replace(';', '\n');

    ContentHash storedId = FlowCompiler.compile(storeFlow(text, catalog, 5, List.of())).getFlowId();

    assertThat(catalog.compileFlow(text).getFlowId().equals(storedId)).isEqualTo(!hasNewId);
  }

  @Test
  void compilesAStoredFlowWhoseLookbackALongerSessionTakesPastTheLimit() {
    TestCatalog catalog = CalendarCase.generate(new SplittableRandom(1)).catalog();
    FlowDefinition stored =
        FlowCompiler.compile(
                FlowSource.of(
                    "input p\ncalendar TEST\nbar 1s\noutput x = ts_mean(last(p.price), 30, scope = \"time_of_day\")"),
                Map.of(),
                catalog)
            .definition();
    long lastClose = catalog.findCalendar("TEST").orElseThrow().getLastClose();

    Plan after = applyChanges(stored, List.of(appendSession(lastClose, 20 * Times.HOUR)));

    assertThat(after.getLookbackBars()).isGreaterThan(1_000_000);
  }

  private static void assertReadsNothingEarlier(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    TestCatalog trimmed =
        catalog.mapVersions(dataset -> {
          Input input =
              plan.getInputs().stream()
                  .filter(each -> each.name().equals(dataset.name()))
                  .findFirst()
                  .orElseThrow();
          long time = plan.getEarliestReadTime(input, windows.start());
          assertThat(time)
              .isGreaterThanOrEqualTo(plan.getEarliestEventTime(input, windows.start()));
          return dataset.versions().stream().filter(each -> each.eventTime() > time).toList();
        });

    assertThat(WindowOutcomes.evaluate(Driver.BATCH, plan, trimmed, windows, random).summarize())
        .isEqualTo(
            WindowOutcomes.evaluate(Driver.BATCH, plan, catalog, windows, random).summarize());
  }

  /** Lists each window's hash or error code. With states, the list ends at the first failure. */
  private static List<Object> listOutcomes(
      Plan plan, TestCatalog catalog, Driver driver, SplittableRandom random) {
    List<Object> outcomes = new ArrayList<>();
    addOutcomes(plan, catalog, driver, findFixedWindows(plan), random, outcomes);
    return outcomes;
  }

  private static void addOutcomes(
      Plan plan,
      TestCatalog catalog,
      Driver driver,
      WindowRange windows,
      SplittableRandom random,
      List<Object> outcomes) {
    WindowOutcomes.Outcome outcome =
        WindowOutcomes.evaluate(driver, plan, catalog, windows, random);
    FencelineException failure = outcome.failure();
    if (failure == null) {
      outcome.results().stream().map(WindowResult::computeHash).forEach(outcomes::add);
      return;
    }
    // The message is "The window that ends at TIME fails".
    long failedWindow =
        plan.getSchedule()
            .findWindowAtOrBefore(Times.parse(failure.getMessage().split(" ", -1)[5]));
    if (failedWindow > windows.start()) {
      addOutcomes(
          plan, catalog, driver, new WindowRange(windows.start(), failedWindow), random, outcomes);
    }
    outcomes.add(failure.getErrorCode());
    if (!plan.hasStates() && failedWindow + 1 < windows.end()) {
      addOutcomes(
          plan,
          catalog,
          driver,
          new WindowRange(failedWindow + 1, windows.end()),
          random,
          outcomes);
    }
  }

  private static WindowRange findFixedWindows(Plan plan) {
    return new WindowRange(
        plan.hasStates() ? plan.getStartWindow() : 0,
        plan.getSchedule().findWindowAtOrBefore(CalendarCase.FIXED_TIME) + 1);
  }

  private static CalendarChange appendSession(long lastClose, long duration) {
    long open = lastClose + Times.HOUR;
    return new CalendarChange(
        open, open + duration, new long[] {open}, new long[] {open + duration}, lastClose);
  }

  private static Plan applyChanges(FlowDefinition stored, List<CalendarChange> changes) {
    return FlowCompiler.compile(stored, _ -> changes, TreeScorers.WITHOUT_STORE).plan();
  }

  private static FlowDefinition storeFlow(
      String text, TestCatalog catalog, int version, List<CalendarChange> changes) {
    ContentHash changeKey = catalog.findCalendar("TEST").orElseThrow().getId();
    return new FlowDefinition(
        version,
        FlowSource.of(text),
        Map.of(),
        Map.of("p", catalog.findDataset("p").orElseThrow()),
        catalog.calendars(),
        Map.of(),
        Map.of(changeKey.toString(), changes));
  }
}
