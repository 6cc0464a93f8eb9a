package io.fenceline.reference.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Loads the conformance cases, and compares results with them. */
public final class Conformance {
  public static final Path DIRECTORY =
      Path.of(System.getProperty("fenceline.root"), "reference/conformance");
  public static final List<String> CASES =
      List.of(
          "aggregates",
          "cross_section",
          "elementwise",
          "forecasts",
          "record_joins",
          "revisions",
          "sessions",
          "summary",
          "time_series");
  public static final List<String> DATASETS = List.of("trades", "quotes", "listing", "splits");
  public static final String FRONTIER = "2026-03-20T00:00:00Z";
  public static final String FROM = "2026-03-05T14:00:00Z";
  public static final String TO = "2026-03-12T16:00:00Z";

  private Conformance() {}

  public static TestCatalog loadCatalog() {
    List<String[]> sessions = CsvFiles.splitCells(CsvFiles.readText(getDataFile("TEST.calendar")));
    IntFunction<long[]> times =
        column ->
            sessions.stream().skip(1).mapToLong(cells -> Times.parse(cells[column])).toArray();
    return new TestCatalog(
        DATASETS.stream().map(name -> CsvFiles.readDataset(name, getDataFile(name))).toList(),
        Map.of("TEST", new Calendar(times.apply(0), times.apply(1))));
  }

  public static Path getDataFile(String name) {
    return DIRECTORY.resolve("data/" + name + ".csv");
  }

  public static Path getFlowFile(String caseName) {
    return DIRECTORY.resolve("cases/" + caseName + ".flow");
  }

  public static Plan compileCase(String caseName, TestCatalog catalog) {
    return FlowCompiler.compile(FlowSource.load(getFlowFile(caseName)), Map.of(), catalog).plan();
  }

  public static WindowRange findWindows(Plan plan) {
    return findWindows(plan, Times.parse(FROM), Times.parse(TO));
  }

  public static WindowRange findWindows(Plan plan, long from, long to) {
    return new WindowRange(
        plan.getSchedule().findWindowAtOrBefore(from) + 1,
        plan.getSchedule().findWindowAtOrBefore(to) + 1);
  }

  public static void assertMatchesCase(String caseName, List<WindowRows> windows) {
    String expected = CsvFiles.readText(DIRECTORY.resolve("cases/" + caseName + ".expected.csv"));
    assertWindowsAgree(
        CsvFiles.parseResults(expected),
        windows.stream().filter(window -> !window.rows().isEmpty()).toList());
  }

  public static void assertWindowsAgree(List<WindowRows> expected, List<WindowRows> actual) {
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      assertThat(expected.get(index).findDifference(actual.get(index))).isEmpty();
    }
    assertThat(actual.size()).as("window count").isEqualTo(expected.size());
  }
}
