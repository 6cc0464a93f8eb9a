package io.fenceline.testing.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.reference.RecordVersion;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.TestDataset;
import io.fenceline.testing.reference.WindowRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Loads the conformance cases, whose CSV files have no quoted cells. */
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

  private static final int FIRST_VALUE_COLUMN = 5;
  private static final int FIRST_OUTPUT_COLUMN = 3;

  private Conformance() {}

  static TestCatalog loadCatalog() {
    List<String[]> sessions = readCells(DIRECTORY.resolve("data/TEST.calendar.csv"));
    IntFunction<long[]> times =
        column ->
            sessions.stream().skip(1).mapToLong(cells -> Times.parse(cells[column])).toArray();
    return new TestCatalog(
        DATASETS.stream().map(Conformance::loadDataset).toList(),
        Map.of("TEST", new Calendar(times.apply(0), times.apply(1))));
  }

  static Path getFlowFile(String caseName) {
    return DIRECTORY.resolve("cases/" + caseName + ".flow");
  }

  static Plan compileCase(String caseName, TestCatalog catalog) {
    return FlowCompiler.compile(FlowSource.load(getFlowFile(caseName)), Map.of(), catalog).plan();
  }

  static WindowRange findWindows(Plan plan) {
    return plan.getSchedule().findWindows(Times.parse(FROM), Times.parse(TO));
  }

  static void assertMatchesCase(String caseName, List<WindowRows> windows) {
    List<WindowRows> expected =
        readResults(DIRECTORY.resolve("cases/" + caseName + ".expected.csv"));
    List<WindowRows> actual = windows.stream().filter(window -> !window.rows().isEmpty()).toList();
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      assertThat(expected.get(index).findDifference(actual.get(index))).as(caseName).isEmpty();
    }
    assertThat(actual.size()).as(caseName).isEqualTo(expected.size());
  }

  /** Reads the CSV format of {@code results get}. */
  static List<WindowRows> readResults(Path file) {
    List<String[]> lines = readCells(file);
    List<String> columns = Arrays.stream(lines.getFirst()).skip(FIRST_OUTPUT_COLUMN).toList();
    List<WindowRows> windows = new ArrayList<>();
    for (String[] cells : lines.subList(1, lines.size())) {
      if (windows.isEmpty() || windows.getLast().windowEnd() != Times.parse(cells[0])) {
        windows.add(
            new WindowRows(
                Times.parse(cells[0]), Times.parse(cells[1]), columns, new LinkedHashMap<>()));
      }
      double[] row =
          Arrays.stream(cells)
              .skip(FIRST_OUTPUT_COLUMN)
              .mapToDouble(cell -> cell.isEmpty() ? Double.NaN : Double.parseDouble(cell))
              .toArray();
      assertThat(windows.getLast().rows().put(cells[2], row)).as("repeated row").isNull();
    }
    return windows;
  }

  private static TestDataset loadDataset(String name) {
    List<String[]> lines = readCells(DIRECTORY.resolve("data/" + name + ".csv"));
    var schema =
        new Schema(
            Arrays.stream(lines.getFirst())
                .skip(FIRST_VALUE_COLUMN)
                .map(column ->
                    new Schema.Column(
                        column,
                        column.matches("venue|sector") ? ColumnType.STRING : ColumnType.FLOAT64))
                .toList());
    return new TestDataset(
        name, schema, lines.stream().skip(1).map(cells -> parseVersion(schema, cells)).toList());
  }

  private static RecordVersion parseVersion(Schema schema, String[] cells) {
    Map<String, Object> values = new HashMap<>();
    for (Schema.Column column : schema.columns()) {
      String cell = cells[FIRST_VALUE_COLUMN + schema.indexOf(column.name())];
      if (!cell.isEmpty()) {
        values.put(column.name(), column.type() == ColumnType.STRING ? cell : Double.valueOf(cell));
      }
    }
    return new RecordVersion(
        cells[0],
        Times.parse(cells[1]),
        Long.parseLong(cells[3]),
        Times.parse(cells[2]),
        Boolean.parseBoolean(cells[4]),
        values);
  }

  static List<String[]> readCells(Path file) {
    try {
      return Files.readAllLines(file).stream().map(line -> line.split(",", -1)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
