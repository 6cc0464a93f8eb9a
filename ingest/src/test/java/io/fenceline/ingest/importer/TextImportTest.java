package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextImportTest {
  private static final String TIME = "2024-01-02T14:30:00Z";
  private static final String HEADER = "symbol,event_time,known_time,record_id,x\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,event_time,known_time,Last Price\nNA,@,@,1.5\n0700,@,@,",
        "\uFEFFSymbol,EVENT_TIME,Known Time,Last Price\r\nNA,@,@,1.5\r\n\r\n0700,@,@,null\r\n,,,\r\n",
        "Prices, January\n\nsymbol;event_time;known_time;Last Price;\nNA;@;@;1.5;\n0700;@;@;NA;\n",
        "symbol\tevent_time\tknown_time\tLast Price\nNA\t@\t@\t15e-1\n0700\t@\t@\t\n",
        "\"symbol\"|\"event_time\"|\"known_time\"|\"Last Price\"\n\"NA\"|@|@|\"1.5\"\n0700|@|@|\"\"\n",
        ",symbol, event_time, known_time, Last Price\n0,NA, @, @, 1.5\n1,0700, @, @, \n",
        """
        {"symbol":"NA","event_time":"@","known_time":"@","Last Price":1.5}

        {"known_time":"@","event_time":"@","symbol":"0700"}
        """
      })
  void readsEveryLayoutAsTheSameRows(String text) {
    var fixture = new ImportFixture("");

    List<String> rows = fixture.importText(text.replace("@", TIME));

    assertThat(rows)
        .containsExactly(
            "NA|@|@|0|false|1.5".replace("@", TIME), "0700|@|@|0|false|null".replace("@", TIME));
    assertThat(fixture.getSchema().indexOf("Last Price")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-02 15:30:00.250+01:00 | ``
          2024-01-02T20:00:00.25+0530   | ``
          2024-01-02 09:30:00.25-05     | ``
          2024/01/02 14:30:00.25 UTC    | ``
          2024-01-02 9:30:00.25         | 'timezone': 'America/New_York'
          1704205800.25                 | 'time_unit': 's'
          1704205800250                 | 'time_unit': 'ms'
          1704205800250000              | 'time_unit': 'us'
          1704205800250000000           | 'time_unit': 'ns'
          1/2/2024 2:30:00.25 PM        | 'timezone': 'UTC', 'time_format': '%m/%d/%Y %I:%M:%S.%f %p'
          20240102143000250             | 'timezone': 'UTC', 'time_format': '%Y%m%d%H%M%S%f'
          2024-01-02 20:00:00.25 IST    | 'timezone': 'Asia/Kolkata', 'time_format': 'yyyy-MM-dd HH:mm:ss.SS z'
          2024-01-02 14:30:00.25 UTC    | 'time_format': 'yyyy-MM-dd HH:mm:ss.SS z'
          2024-01-02 14:30:00.25 GMT    | 'time_format': 'yyyy-MM-dd HH:mm:ss.SS z'
          02.01.2024 14:30:00.250       | 'timezone': 'UTC', 'time_format': 'dd.MM.yyyy HH:mm:ss.SSS'
          """)
  void readsEverySpellingOfOneInstant(String time, String options) {
    assertThat(new ImportFixture(options).importText(HEADER + "A,%s,%s,0,1".formatted(time, TIME)))
        .containsExactly("A|2024-01-02T14:30:00.250Z|" + TIME + "|0|false|1.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-02 14:30:00  | ``                             | --timezone
          2024-01-02           | ``                             | --timezone
          1704205800           | ``                             | --time-unit
          01/02/2024           | 'timezone': 'UTC'              | --time-format
          2024-02-30T00:00:00Z | ``                             | not a valid
          3023-01-01T00:00:00Z | ``                             | 1678 to 2261
          33229440000000       | 'time_unit': 'ms'              | 1678 to 2261
          1.70421E+12          | 'time_unit': 'ms'              | not a valid
          2024-11-03 01:30:00  | 'timezone': 'America/New_York' | is ambiguous
          2024-03-10 02:30:00  | 'timezone': 'America/New_York' | does not exist
          20240102 2:30        | 'time_format': 'yyyyMMdd h:mm' | no complete time of day
          20240102 2:30        | 'time_format': 'yyyyMMdd H:ss' | no complete time of day
          20240701 10 IST      | 'time_format': 'yyyyMMdd H z'  | --timezone
          20240701 10 EST      | 'time_format': 'yyyyMMdd H z', 'timezone': 'US/Eastern' | is EDT
          """)
  void refusesTimesThatItWouldHaveToGuess(String time, String options, String expectedCause) {
    var fixture = new ImportFixture(options);

    assertThatThrownBy(() -> fixture.importText(HEADER + "\nA,%s,%s,0,1".formatted(time, TIME)))
        .hasMessageStartingWith("t.csv, line 3, column 'event_time': '" + time + "'")
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 2.5 NaN           | ``                                                | 1.0 2.5 null
          TRUE false null     | ``                                                | true false null
          NA Q 4 N null       | ``                                                | 'NA' 'Q' '4' 'N' null
          "10" "" "null"      | ``                                                | '10' '' 'null'
          0700 12             | ``                                                | '0700' '12'
          9007199254740993 1  | ``                                                | 9007199254740993 1
          1 x                 | 'types': {'x': 'string'}                          | '1' 'x'
          "1.234,5" 7         | 'decimal_comma': true, 'thousands_separator': '.' | 1234.5 7.0
          "" "" 3             | ``                                                | null null 3.0
          -999 -999.0 ? 3     | 'null_values': ['-999', '-999.0', '?']            | null null null 3.0
          -1 -1.00 3          | 'null_values': ['-1'], 'types': {'x': 'float64'}  | null -1.0 3.0
          -999 -999.0 a       | 'null_values': ['-999'], 'types': {'x': 'string'} | null '-999.0' 'a'
          0000 0 0.0          | 'null_values': ['0000']                           | null 0.0 0.0
          -0 0                | 'null_values': ['-0'], 'types': {'x': 'int64'}    | null 0
          """)
  void infersTheTypeOfValueColumns(String cells, String options, String expectedValues) {
    assertThat(new ImportFixture(options).importText(formatColumn(cells.split(" ", -1))))
        .map(row -> row.substring(row.lastIndexOf('|') + 1))
        .containsExactly(expectedValues.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          -1.00     | 'null_values': ['-1']
          -9.99E2   | 'null_values': ['-999.0']
          0         | 'column_null_values': {'x': ['0.00']}
          "-999,00" | 'null_values': ['-999'], 'decimal_comma': true
          """)
  void refusesAnotherSpellingOfANullValue(String cell, String options) {
    String text = cell.replace("\"", "");

    assertThatThrownBy(() -> new ImportFixture(options).importText(formatColumn("3", cell)))
        .hasMessageStartingWith("t.csv, line 3, column 'x': '" + text + "'")
        .hasMessageContainingAll("--column-null-value 'x=" + text, "--type 'x=float64'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1.5|abc", "1.5|1d", "|\"1,234\"", "|3%", "true|2"})
  void refusesAValueInsteadOfMakingItsColumnText(String firstCell, String badCell) {
    String text = formatColumn(requireNonNullElse(firstCell, ""), badCell);

    assertThatThrownBy(() -> new ImportFixture("").importText(text))
        .hasMessageStartingWith("t.csv, line 3, column 'x': '" + badCell.replace("\"", "") + "'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          A,@,@,0       | line 2: the row has 4 fields, but the header has 5; column 'x' is missing
          A,@,@,0,1,234 | line 2: the row has 6 fields
          ,@,@,0,1      | line 2, column 'symbol': '' is empty
          A,@,,0,1      | line 2, column 'known_time': '' is empty
          A,@,@,,1      | line 2, column 'record_id': '' is null
          A,@,@,1.5,1   | line 2, column 'record_id': '1.5' is not a 64-bit integer
          A,@,@,0,"a"b  | line 2: malformed row
          A,@,@,0,"a    | line 2: malformed row
          """)
  void refusesMalformedRows(String row, String expectedMessage) {
    String text = (HEADER + row + "\nB,@,@,0,1\n").replace("@", TIME);

    assertThatThrownBy(() -> new ImportFixture("").importText(text))
        .hasMessageStartingWith("t.csv, " + expectedMessage);
  }

  @Test
  void acceptsAnEscapedNulInJsonLines() {
    String line = "{'symbol': 'A', 'event_time': 1, 'known_time': 1, 'note': 'a\\u0000b'}";

    assertThat(
            new ImportFixture("'time_unit': 's'")
                .importBytes("t.jsonl", line.replace('\'', '"').getBytes(StandardCharsets.UTF_8)))
        .singleElement()
        .asString()
        .endsWith("|'a\0b'");
  }

  @Test
  void requiresTheEncodingOfTextThatIsNotUtf8() {
    var files = List.of(SourceFile.of("t.csv", formatColumn("Zürich").getBytes(ISO_8859_1)));

    assertThatThrownBy(() -> new ImportFixture("").importFiles(files))
        .hasMessageContainingAll("line 2", "--encoding");
    assertThat(new ImportFixture("'encoding': 'latin1'").importFiles(files).getFirst())
        .endsWith("'Zürich'");
  }

  @Test
  void readsEveryGzipMemberAndRefusesATruncatedOrDamagedOne() throws IOException {
    var bytes = new ByteArrayOutputStream();
    writeGzipMember(formatColumn(Collections.nCopies(70_000, "1").toArray(String[]::new)), bytes);
    int secondMemberOffset = bytes.size();
    writeGzipMember("B,@,@,0,1\n".replace("@", TIME), bytes);
    byte[] damaged = bytes.toByteArray();
    damaged[secondMemberOffset] = 0;

    assertThat(new ImportFixture("").importBytes("t.gz", bytes.toByteArray())).hasSize(70_001);
    for (byte[] invalid : List.of(damaged, Arrays.copyOf(damaged, secondMemberOffset / 2))) {
      assertThatThrownBy(() -> new ImportFixture("").importBytes("t.gz", invalid))
          .hasMessageStartingWith("t.gz");
    }
  }

  @Test
  void refusesPointsThatCouldSeparateThousandsInASemicolonFile() {
    String text = formatColumn("165", "NA", "2.055").replace(',', ';');

    assertThatThrownBy(() -> new ImportFixture("").importText(text))
        .hasMessageStartingWith("t.csv, line 4, column 'x': '2.055' is ambiguous");
    assertThat(
            new ImportFixture("'decimal_comma': true, 'thousands_separator': '.'")
                .importText(text)
                .getLast())
        .endsWith("|2055.0");
    assertThat(new ImportFixture("'thousands_separator': ','").importText(text).getLast())
        .endsWith("|2.055");
    assertThat(new ImportFixture("").importText(text.replace("165", "1.65")).getLast())
        .endsWith("|2.055");
  }

  @Test
  void refusesAmbiguousPointsInALaterSemicolonFile() {
    var fixture = new ImportFixture("");
    fixture.importText(formatColumn("165").replace(',', ';'));

    assertThatThrownBy(() -> fixture.importText(formatColumn("165", "2.055").replace(',', ';')))
        .hasMessageContaining("'2.055' is ambiguous");
  }

  @Test
  void notesThreeDecimalsInEveryRowOfASemicolonFile() {
    var fixture = new ImportFixture("");

    assertThat(fixture.importText(formatColumn("142.315").replace(',', ';')).getFirst())
        .endsWith("|142.315");
    assertThat(fixture.getNotes()).singleElement().asString().contains("read as decimal points");
  }

  @Test
  void notesATimeColumnWithACoarserUnitThanDeclared() {
    var fixture = new ImportFixture("'time_unit': 'us'");

    fixture.importText(HEADER + "A,1704205800250,1704205800250,0,1");

    assertThat(fixture.getNotes())
        .contains("Column 'event_time' has times near 1970-01-01; check --time-unit us");
  }

  @Test
  void readsNumbersInJsonStringsAndPythonsNaN() {
    String text =
        """
        {"symbol":"A","event_time":"@","known_time":"@","price":"61.50","size":NaN}
        """
            .replace("@", TIME);

    assertThat(new ImportFixture("'types': {'size': 'float64'}").importText(text).getFirst())
        .endsWith("|61.5|null");
    assertThatThrownBy(() -> new ImportFixture("").importText("[" + text + "]"))
        .hasMessageContaining("expected one JSON object a line");
  }

  @Test
  void refusesCompositeKeysThatCouldCollide() {
    String text = "a,symbol,event_time,known_time\nx:y,z,@,@\n".replace("@", TIME);

    assertThatThrownBy(() -> new ImportFixture("'key': ['a', 'symbol']").importText(text))
        .hasMessageContaining("--key-separator");
  }

  @Test
  void renamesAValueColumnThatAnExportWouldMistakeForTheKey() {
    var fixture = new ImportFixture("'key': ['x']");

    fixture.importText(formatColumn("K"));

    assertThat(fixture.getSchema().columns())
        .map(Schema.Column::name)
        .containsExactly("symbol_value");
  }

  private static String formatColumn(String... cells) {
    return IntStream.range(0, cells.length)
        .mapToObj(row -> "A,%s,%s,%d,%s\n".formatted(TIME, TIME, row, cells[row]))
        .collect(Collectors.joining("", HEADER, ""));
  }

  private static void writeGzipMember(String text, ByteArrayOutputStream output)
      throws IOException {
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(text.getBytes(UTF_8));
    }
  }
}
