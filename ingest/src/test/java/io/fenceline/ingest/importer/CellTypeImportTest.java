package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One table gives the same rows in every format, or a refusal that names the remedy. */
class CellTypeImportTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats");
  private static final Path PARQUET_FILE = FIXTURES.resolve("cells.parquet");
  private static final String REPLACEMENT = Character.toString(0xFFFD);
  private static final String SUPPLEMENTARY = Character.toString(0x1F3FF);
  private static final String CSV =
      """
      symbol,event_time,known_time,rate,order,name
      A,@,@,1.5,1234567890123456789.000000000,%s
      B,@,@,-99.99,5.000000000,%s
      """;
  private static final String JSON_LINES =
      """
      {"symbol":"A","event_time":"@","known_time":"@","rate":1.5,"order":1234567890123456789,"name":"%s"}
      {"symbol":"B","event_time":"@","known_time":"@","rate":-99.99,"order":5,"name":"%s"}
      """;

  @ParameterizedTest
  @CsvSource({"OPEN, STRING", "1.5, FLOAT64"})
  void nullMarkersLeaveTheTypeToTheFirstValue(String value, ColumnType expectedType) {
    var fixture = new ImportFixture("'null_values': ['-']").withRepeats(Repeats.REVISIONS);
    importCode(fixture, 5, "-");
    assertThat(fixture.getNotes()).singleElement().asString().contains("code", "--type");

    // The stored revision states a null, so it may follow this row without --missing-columns.
    assertThat(importCode(fixture, 4, value)).singleElement().asString().contains(value);

    assertThat(fixture.getSchema()).isEqualTo(Schema.of(new Schema.Column("code", expectedType)));
    assertThat(importCode(fixture, 5, "-")).isEmpty();
  }

  private static List<String> importCode(ImportFixture fixture, int knownDay, String code) {
    String line =
        """
        {"symbol":"A","event_time":"2024-01-02T10:00Z","known_time":"2024-01-0%dT10:00Z","code":"%s"}
        """
            .formatted(knownDay, code);
    return fixture.importBytes("t.jsonl", line.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource({"rate, 1.5, null", "order, 1234567890123456789, 5", "name, , "})
  void everyFormatGivesTheSameValues(String column, String first, String second) {
    String options = "'null_values': ['-99.99'], 'columns': ['%s']".formatted(column);
    List<String> expectedValues =
        first == null
            ? List.of("'" + REPLACEMENT + "'", "'" + SUPPLEMENTARY + "'")
            : List.of(first, second);

    assertThat(
            List.of(
                new ImportFixture(options).importFile(PARQUET_FILE),
                new ImportFixture(options).importFile(FIXTURES.resolve("cells.arrow")),
                importText(options, "t.csv", CSV),
                importText(options, "t.jsonl", JSON_LINES)))
        .map(CellTypeImportTest::listLastValues)
        .containsOnly(expectedValues);
  }

  @Test
  void jsonNumberIgnoresTheOptionsForSeparators() {
    String options = "'decimal_comma': true, 'thousands_separator': '.', 'columns': ['rate']";

    assertThat(
            listLastValues(
                importText(
                    options,
                    "t.jsonl",
                    JSON_LINES.replace("1.5", "1.095").replace("-99.99", "\"1.234,50\""))))
        .containsExactly("1.095", "1234.5");
  }

  @Test
  void quotedColumnWithDelimitersIsText() {
    String text = "symbol,event_time,known_time,x\nA,@,@,\"12,37\"\nB,@,@,\"37\"\n";

    assertThat(listLastValues(importText("", "t.csv", text))).containsExactly("'12,37'", "'37'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "\"1,234.50\" | \"N/A\" | 1234.5 | null",
        "20892376700000001.00 | 2.25 | 2.08923767E16 | 2.25"
      })
  void amountsStayNumbers(String firstCell, String secondCell, String first, String second) {
    String text =
        "symbol,event_time,known_time,x\nA,@,@,%s\nB,@,@,%s\n".formatted(firstCell, secondCell);

    assertThat(listLastValues(importText("'thousands_separator': ','", "t.csv", text)))
        .containsExactly(first, second);
  }

  @Test
  void typeOfValueDoesNotRespellItsKey() {
    String options = "'key': ['symbol', 'x'], 'columns': ['x'], 'types': {'x': 'float64'}";

    assertThat(
            importText(options, "t.csv", "symbol,event_time,known_time,x\nA,@,@,700\n").getFirst())
        .startsWith("A:700|");
  }

  @Test
  void wholeFloatDoesNotBecomeText() {
    var fixture = new ImportFixture("'columns': ['code'], 'types': {'code': 'string'}");

    assertThatThrownBy(() -> fixture.importFile(PARQUET_FILE))
        .hasMessageContainingAll("row 1, column 'code'", "Write the column as strings");
  }

  @ParameterizedTest
  @CsvSource({
    "id, int64, A:700, B:10000000",
    "id, float64, A:700.0, B:1.0E7",
    "expiry, string, A:2024-03-15T00:00:00, B:2024-03-15T00:00:00"
  })
  void onlyDeclaredTypeSpellsFloatOrTimestampKey(
      String column, String type, String firstKey, String secondKey) {
    String options = "'columns': ['rate'], 'key': ['symbol', '%s']".formatted(column);
    String typedOptions = options + ", 'types': {'%s': '%s'}".formatted(column, type);

    assertThatThrownBy(() -> new ImportFixture(options).importFile(PARQUET_FILE))
        .hasMessageContaining("--type COLUMN=" + type);
    assertThat(new ImportFixture(typedOptions).importFile(PARQUET_FILE))
        .map(row -> row.substring(0, row.indexOf('|')))
        .containsExactly(firstKey, secondKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cells.arrow", "no-rows.arrow"})
  void refusesConcatenatedArrowFiles(String lastName) throws IOException {
    var output = new ByteArrayOutputStream();
    Files.copy(FIXTURES.resolve("cells.arrow"), output);
    Files.copy(FIXTURES.resolve(lastName), output);
    byte[] bytes = output.toByteArray();

    assertThatThrownBy(() -> new ImportFixture("").importBytes("t.arrow", bytes))
        .hasMessageContaining("concatenated");
  }

  @Test
  void readsArrowFileWithoutRows() {
    assertThat(new ImportFixture("").importFile(FIXTURES.resolve("no-rows.arrow"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"period.parquet, quarter", "period.arrow, quarter", "int128.parquet, total"})
  void refusesATypeWhoseStorageIsNotItsValue(String name, String column) {
    assertThatThrownBy(() -> new ImportFixture("").importFile(FIXTURES.resolve(name)))
        .hasMessageContaining("column '%s' has the unsupported type", column);
    assertThat(new ImportFixture("'columns': ['price']").importFile(FIXTURES.resolve(name)))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"range-index.parquet", "range-index.arrow"})
  void refusesRecordIdsThatAreOnlyMetadata(String name) {
    assertThatThrownBy(() -> new ImportFixture("").importFile(FIXTURES.resolve(name)))
        .hasMessageContainingAll("record_id", "reset_index");
  }

  @Test
  void refusesMalformedBytes() {
    byte[] bytes = fillTimes(CSV).formatted("é", "x").getBytes(ISO_8859_1);

    assertThatThrownBy(() -> new ImportFixture("").importBytes("t.csv", bytes))
        .hasMessageContainingAll("line 2", "--encoding");
  }

  private static List<String> importText(String options, String name, String template) {
    String text = fillTimes(template).formatted(REPLACEMENT, SUPPLEMENTARY);
    return new ImportFixture(options).importBytes(name, text.getBytes(UTF_8));
  }

  private static String fillTimes(String text) {
    return text.replace("@", "2024-01-02T14:30:00Z");
  }

  private static List<String> listLastValues(List<String> rows) {
    return rows.stream().map(row -> row.substring(row.lastIndexOf('|') + 1)).toList();
  }
}
