package io.fenceline.reference.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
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

/** Reads datasets and results from CSV without quoted cells, independently of the importer. */
public final class CsvFiles {
  private static final List<String> RECORD_COLUMNS =
      List.of("symbol", "event_time", "known_time", "record_id", "deleted");
  private static final int FIRST_OUTPUT_COLUMN = 3;

  private CsvFiles() {}

  /** Parses the output of {@code results get}. */
  public static List<WindowRows> parseResults(String text) {
    List<String[]> lines = splitCells(text);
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
              .mapToDouble(CsvFiles::parseNumber)
              .toArray();
      assertThat(windows.getLast().rows().put(cells[2], row)).as("repeated row").isNull();
    }
    return windows;
  }

  /** The columns venue and sector are strings, and all others are numbers. */
  public static TestDataset readDataset(String name, Path file) {
    List<String[]> lines = splitCells(readText(file));
    assertThat(lines.getFirst()).startsWith(RECORD_COLUMNS.toArray(String[]::new));
    var schema =
        new Schema(
            Arrays.stream(lines.getFirst())
                .skip(RECORD_COLUMNS.size())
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
      String cell = cells[RECORD_COLUMNS.size() + schema.indexOf(column.name())];
      if (!cell.isEmpty()) {
        values.put(column.name(), column.type() == ColumnType.STRING ? cell : parseNumber(cell));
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

  private static double parseNumber(String cell) {
    return switch (cell) {
      case "" -> Double.NaN;
      case "true" -> 1;
      case "false" -> 0;
      default -> Double.parseDouble(cell);
    };
  }

  public static List<String[]> splitCells(String text) {
    return text.lines().map(line -> line.split(",", -1)).toList();
  }

  public static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
