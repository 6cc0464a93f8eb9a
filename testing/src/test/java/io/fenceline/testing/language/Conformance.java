package io.fenceline.testing.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.WindowRows;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Loads the conformance cases, and compares results with them. */
final class Conformance {
  static final Path DIRECTORY =
      Path.of(System.getProperty("fenceline.root"), "testing/src/test/resources/conformance");
  static final List<String> CASES =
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
  static final List<String> DATASETS = List.of("trades", "quotes", "listing", "splits");
  static final String FRONTIER = "2026-03-20T00:00:00Z";
  static final String FROM = "2026-03-05T14:00:00Z";
  static final String TO = "2026-03-12T16:00:00Z";

  private Conformance() {}

  static TestCatalog loadCatalog() {
    List<String[]> sessions = CsvFiles.splitCells(CsvFiles.readText(getDataFile("TEST.calendar")));
    IntFunction<long[]> times =
        column ->
            sessions.stream().skip(1).mapToLong(cells -> Times.parse(cells[column])).toArray();
    return new TestCatalog(
        DATASETS.stream().map(name -> CsvFiles.readDataset(name, getDataFile(name))).toList(),
        Map.of("TEST", new Calendar(times.apply(0), times.apply(1))));
  }

  static Path getDataFile(String name) {
    return DIRECTORY.resolve("data/" + name + ".csv");
  }

  static Path getFlowFile(String caseName) {
    return DIRECTORY.resolve("cases/" + caseName + ".flow");
  }

  static Plan compileCase(String caseName, TestCatalog catalog) {
    return FlowCompiler.compile(FlowSource.load(getFlowFile(caseName)), Map.of(), catalog).plan();
  }

  static WindowRange findWindows(Plan plan) {
    return findWindows(plan, Times.parse(FROM), Times.parse(TO));
  }

  static WindowRange findWindows(Plan plan, long from, long to) {
    return WindowResolver.selectWindows(
        plan.getSchedule(), Times.toInstant(from), Times.toInstant(to));
  }

  static void assertMatchesCase(String caseName, List<WindowRows> windows) {
    String expected = CsvFiles.readText(DIRECTORY.resolve("cases/" + caseName + ".expected.csv"));
    assertWindowsAgree(
        CsvFiles.parseResults(expected),
        windows.stream().filter(window -> !window.rows().isEmpty()).toList());
  }

  static void assertWindowsAgree(List<WindowRows> expected, List<WindowRows> actual) {
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      assertThat(expected.get(index).findDifference(actual.get(index))).isEmpty();
    }
    assertThat(actual.size()).as("window count").isEqualTo(expected.size());
  }
}
