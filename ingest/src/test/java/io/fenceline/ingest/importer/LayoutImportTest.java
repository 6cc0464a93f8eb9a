package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.record.Schema;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Headers, nested fields and column types that are not the default ones. */
class LayoutImportTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats");
  private static final String TIME = "2024-01-02T14:30:00Z";
  private static final String NAMES = "'column_names': ['Date', 'Close', 'Volume']";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "@,10.5,1000                                          | Close;Volume | " + NAMES,
        "@;10.5;1000;                                         | Close;Volume | " + NAMES,
        "a,b,c/@,10.5,1000                                    | Close;Volume | 'header_rows': 1, "
            + NAMES,
        "Price,Close,Volume/Ticker,ABC,ABC/Date,,/@,10.5,1000 | Close;Volume | 'delimiter': ','",
        "Price,Close,Volume/Ticker,ABC,ABC/Date,,/@,10.5,1000 | Close;Volume | 'header_rows': 3",
        "Price,Close,Close/Ticker,A,B/Date,,/@,10.5,1000      | Close A;Close B | 'delimiter': ','",
        "Title,,/Date,Close,Volume/,USD,shares/@,10.5,1000    | Close;Volume | 'header_rows': 2",
        ",Bid,Ask/Date,Price,Price/@,10.5,1000            | Bid Price;Ask Price | 'header_rows': 2",
        "From,a,b,c/Date,Close,Volume,/@,10.5,1000,           | Close;Volume | 'delimiter': ','"
      })
  void readsTheHeader(String lines, String expectedNames, String options) {
    ImportFixture fixture = createFixture(options);

    assertThat(fixture.importText(formatLines(lines)))
        .containsExactly("t|@|@|0|false|10.5|1000.0".replace("@", TIME));
    assertThat(fixture.getSchema().columns())
        .map(Schema.Column::name)
        .containsExactly(expectedNames.split(";", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "@,10.5,1000/@,11,5   | 'delimiter': ',' | no header. Name its 3 columns in order with --column-names",
        "@,10.5,1000          | 'header_rows': 0 | needs --column-names",
        "Day,2023/@,10.5      | 'delimiter': ',' | no column 'Date' among [Day, 2023]",
        "Date,Close/@,1/@,2   | 'header_rows': 2 | line 2: this row holds data",
        "@,10.5,1000,7        | " + NAMES + " | 3 names, but the first data row has 4 fields",
        "Date,a,b/@,10.5,1000 | " + NAMES + " | line 1"
      })
  void namesWhatIsWrongWithTheHeader(String lines, String options, String expectedCause) {
    assertThatThrownBy(() -> createFixture(options).importText(formatLines(lines)))
        .hasMessageContaining(expectedCause);
  }

  @Test
  void refusesDataRowsAboveTheHeader() {
    var sorted = new ImportFixture("'timezone': 'UTC'").withKnownDelay("0s");
    String table = "symbol,event_time,close,size\nz,2024-01-02,1,2";

    assertThatThrownBy(() -> sorted.importText("A,2024-01-02,1,\n" + table))
        .hasMessageContainingAll("line 1", "above the header");
    assertThat(sorted.importText("Exported,2024-01-03,,\n" + table)).hasSize(1);
  }

  @Test
  void readsTheFieldsOfAnObjectThatAnOptionNames() {
    var fixture =
        new ImportFixture("'key': ['trade.id.ticker'], 'event_time': 'Trade.At'")
            .withKnownDelay("0s");
    String text =
        """
        {"trade": {"id": {"ticker": "X"}, "at": "@", "price": 1.5}, "tags": {"a": 1}}
        {"tags": null, "trade": {"at": "@", "id": {"ticker": "Y"}}}
        """;

    assertThat(fixture.importText(text.replace("@", TIME)))
        .containsExactly(
            "X|@|@|0|false|1.5|'{\"a\":1}'".replace("@", TIME),
            "Y|@|@|0|false|null|null".replace("@", TIME));
    assertThat(fixture.getSchema().columns())
        .map(Schema.Column::name)
        .containsExactly("trade.price", "tags");
    assertThat(fixture.getNotes()).singleElement().asString().contains("--columns tags.FIELD");
  }

  @Test
  void refusesTwoFieldsWithOnePath() {
    String text = "{\"Date\": \"@\", \"a.b\": 1, \"a\": {\"b\": 2}}".replace("@", TIME);

    assertThatThrownBy(() -> createFixture("'columns': ['a.b']").importText(text))
        .hasMessage("t.csv, line 1: two fields have the path 'a.b'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"brotli.parquet", "unusual.arrow"})
  void readsTimesOfDayAsText(String name) {
    var fixture = new ImportFixture("'timezone': 'UTC', 'columns': ['time', 'fine_time']");

    assertThat(fixture.importFile(FIXTURES.resolve(name)))
        .map(row -> row.substring(row.indexOf("|false|")))
        .containsExactly("|false|'09:30:00.25'|'00:00:00.000001'", "|false|null|null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-02,1,2,/event_time,close,size/2024-01-03,1,2,  |
          2024-01-02,1,2/event_time,close,size,/2024-01-03,1,2   |
          2024-01-02,1,/event_time,close,size/2024-01-03,1,2     |
          2024-01-02,1/event_time,close,size/2024-01-03,1,2      |
          2024-01-02,1,2/event_time,close,size/2024-01-03,1,2    | , 'header_rows': 2
          Apr 2 2024,1,2/event_time,close,size/Jan 13 2024,1,2   | , 'time_format': 'MMM d yyyy'
          """)
  void refusesDataRowsOfAnyShapeAboveTheHeader(String lines, String options) {
    var fixture =
        new ImportFixture(
                "'key_from_filename': true, 'timezone': 'UTC'" + (options == null ? "" : options))
            .withKnownDelay("0s");

    assertThatThrownBy(() -> fixture.importText(lines.replace('/', '\n')))
        .hasMessageContainingAll("line 1", "above the header");
  }

  @Test
  void notesOnlyATitleThatCouldBeARowWithoutValues() {
    var fixture = new ImportFixture("'timezone': 'UTC'").withKnownDelay("0s");
    String titles =
        "Prices,52 weeks,10-Year yields,\nPeriod,2024-01-01,2024-12-31\nA,2024-01-02,,\n";

    assertThat(fixture.importText(titles + "symbol,event_time,close,size\nz,2024-01-02,1,2"))
        .hasSize(1);
    assertThat(fixture.getNotes()).singleElement().asString().contains("line 3", "title");
  }

  @Test
  void refusesQuotesThatEncloseWholeRowsOfATabSeparatedFile() {
    var fixture = new ImportFixture("'timezone': 'UTC'").withKnownDelay("0s");
    String start = "symbol\tevent_time\tname\nA\t2024-01-02\t\"";

    assertThatThrownBy(() -> fixture.importText(start + "\nB\t2024-01-02\tx\nC\t2024-01-02\t12\""))
        .hasMessageContainingAll("line 2", "whole rows");
    assertThat(fixture.importText(start + "two\nlines\tand a tab\"")).hasSize(1);
  }

  @Test
  void readsTheExportOfTheWidestDataset() {
    String names =
        IntStream.range(0, 4_096).mapToObj(index -> ",c" + index).collect(Collectors.joining());
    String row = "\nA,%1$s,%1$s,0,false".formatted(TIME) + ",1".repeat(4_096);

    assertThat(
            new ImportFixture("")
                .importText("symbol,event_time,known_time,record_id,deleted" + names + row))
        .hasSize(1);
  }

  @Test
  void skipsArrowColumnsOfUnsupportedTypes() {
    var fixture = new ImportFixture("'timezone': 'UTC', 'columns': ['ratio']");

    assertThat(fixture.importFile(FIXTURES.resolve("unusual.arrow")).getLast())
        .endsWith("|false|0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"decimal32", "decimal_list", "interval", "run_end", "map", "union"})
  void namesASelectedArrowColumnOfAnUnsupportedType(String name) {
    var fixture = new ImportFixture("'timezone': 'UTC', 'columns': ['%s']".formatted(name));

    assertThatThrownBy(() -> fixture.importFile(FIXTURES.resolve("unusual.arrow")))
        .hasMessageContaining("column '%s' has the unsupported type".formatted(name));
  }

  private static ImportFixture createFixture(String options) {
    return new ImportFixture("'key_from_filename': true, 'event_time': 'Date', " + options)
        .withKnownDelay("0s");
  }

  private static String formatLines(String lines) {
    return lines.replace('/', '\n').replace("@", TIME) + "\n";
  }
}
