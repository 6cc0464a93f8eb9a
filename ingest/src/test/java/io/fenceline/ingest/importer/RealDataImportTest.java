package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports third-party files unedited. They are not in the repository; without them tests skip. */
@EnabledIfEnvironmentVariable(named = "FENCELINE_PUBLIC_DATA", matches = ".+")
class RealDataImportTest {
  private static final Path DATA = Path.of(System.getenv("FENCELINE_PUBLIC_DATA"));

  @Test
  void importsAlfredVintages() {
    var fixture =
        new ImportFixture(
            "'key': ['series_id'], 'event_time': 'date', 'known_time': 'realtime_start', 'timezone': 'UTC'");

    assertThat(importRevisions(fixture, "alfred/alfred_vintages.csv"))
        .hasSize(44_691)
        .contains(
            "PAYEMS|2008-09-01T00:00:00Z|2008-10-03T23:59:59.999999999Z|0|false|'2008-11-06'|137318.0")
        .filteredOn(row -> row.endsWith("|null"))
        .hasSize(36);
  }

  @Test
  void importsOnsVintages() {
    var fixture =
        new ImportFixture(
            "'key': ['variable'], 'event_time': 'date', 'known_time': 'vintage_date', 'timezone': 'UTC', 'known_time_of_day': '23:59'");

    List<String> rows = importRevisions(fixture, "ons/fer_outturns.parquet");

    assertThat(rows).hasSize(34_692);
    assertThat(countObservations(rows)).isEqualTo(572);
  }

  @Test
  void importsFluVintagesWithACompositeKey() {
    var fixture =
        new ImportFixture(
            "'key': ['location', 'target'], 'event_time': 'target_end_date', 'known_time': 'as_of', 'timezone': 'UTC'");

    List<String> rows = importRevisions(fixture, "flu-metrocast/time-series.csv");

    assertThat(rows).hasSize(33_162);
    assertThat(countObservations(rows)).isEqualTo(4_002);
    assertThat(fixture.getSchema().columns())
        .containsExactly(new Schema.Column("observation", ColumnType.FLOAT64));
  }

  @ParameterizedTest
  @CsvSource({"trades.csv, 4351", "quotes.csv, 416"})
  void keepsTardisTicksWithEqualTimesApart(String name, int repeatCount) {
    var fixture =
        new ImportFixture(
            "'event_time': 'timestamp', 'known_time': 'local_timestamp', 'time_unit': 'us'");

    assertThat(
            fixture.withRepeats(Repeats.RECORDS).importFile(DATA.resolve("ticks/tardis/" + name)))
        .hasSize(9_999)
        .filteredOn(row -> !row.contains("Z|900000100000000|false"))
        .hasSize(repeatCount);
  }

  @Test
  void importsDailyPricesWithKeysFromFileNames() throws IOException {
    var fixture =
        new ImportFixture("'key_from_filename': true, 'event_time': 'Date', 'timezone': 'UTC'");
    try (Stream<Path> paths = Files.list(DATA.resolve("daily"))) {
      var files = paths.map(path -> SourceFile.of(path.toString(), path)).toList();

      assertThat(fixture.withKnownDelay("1d").importFiles(files))
          .hasSize(80_916)
          .contains("PTR|2016-06-29T00:00:00Z|2016-06-30T00:00:00Z|0|false" + "|null".repeat(6));
    }
  }

  /** The expected values are PyArrow's. */
  @ParameterizedTest
  @CsvSource({
    "int32_decimal, value, 300",
    "int64_decimal, value, 300",
    "byte_array_decimal, value, 300",
    "fixed_length_decimal, value, 300",
    "alltypes_dictionary, double_col, 10.1",
    "alltypes_plain.snappy, bigint_col, 10",
    "alltypes_tiny_pages, tinyint_col, 32850",
    "alltypes_tiny_pages, double_col, 331785"
  })
  void decodesOtherWritersNumbers(String name, String column, double expectedSum) {
    assertThat(readColumn(name, column).stream().mapToDouble(Double::parseDouble).sum())
        .isCloseTo(expectedSum, within(1e-6));
  }

  @Test
  void decodesLegacyTimestampsAndUnannotatedStrings() {
    assertThat(readColumn("alltypes_plain.snappy", "timestamp_col"))
        .containsExactly("2009-04-01T00:00:00", "2009-04-01T00:01:00");
    assertThat(readColumn("alltypes_dictionary", "date_string_col"))
        .containsExactly("01/01/09", "01/01/09");
  }

  private static List<String> readColumn(String name, String columnName) {
    var file = SourceFile.of(name, DATA.resolve("parquet/" + name + ".parquet"));
    try (TableReader table = TableReader.open(file, ReadOptions.createDefault())) {
      int index = table.getColumnNames().indexOf(columnName);
      SourceChunk chunk = table.readChunk(List.of(index));
      return IntStream.range(0, chunk.rowCount())
          .mapToObj(chunk.decoder().apply(index)::getText)
          .toList();
    }
  }

  private static List<String> importRevisions(ImportFixture fixture, String path) {
    return fixture.withRepeats(Repeats.REVISIONS).importFile(DATA.resolve("revisions/" + path));
  }

  private static long countObservations(List<String> rows) {
    return rows.stream().map(row -> row.substring(0, row.indexOf("Z|"))).distinct().count();
  }
}
