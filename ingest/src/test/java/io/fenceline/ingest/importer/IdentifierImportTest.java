package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Identifiers and keys keep their identity, and amounts their value. */
class IdentifierImportTest {
  private static final String TIME = "2024-01-02T14:30:00Z";

  private int nextRecordId;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          123456789 037833100 26875E101 | '123456789' '037833100' '26875E101'
          123456789 26875E101           | '123456789' '26875E101'
          1.5 007                       | '1.5' '007'
          1.5 9007199254740993          | '1.5' '9007199254740993'
          1 12345678901234567890123     | '1' '12345678901234567890123'
          5 -9007199254740993           | 5 -9007199254740993
          0 0.5 007.5 1e16 250e6 1e+05  | 0.0 0.5 7.5 1.0E16 2.5E8 100000.0
          1.5 12345678901234567000      | 1.5 1.2345678901234567E19
          $12.50 -$3 $-4 ($1.25) 7 (2)  | 12.5 -3.0 -4.0 -1.25 7.0 -2.0
          12.5€ -3€ (4€)                | 12.5 -3.0 -4.0
          """)
  void infersATypeThatKeepsEveryValue(String cells, String expectedValues) {
    assertThat(importColumn(new ImportFixture(""), cells.split(" ", -1)))
        .containsExactly(expectedValues.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"007", "26875E101", "9007199254740993", "-9007199254740993", "\" 007\""})
  void refusesAnIdentifierInAnExistingFloatColumn(String cell) {
    var fixture = new ImportFixture("");
    importColumn(fixture, "5");

    assertThatThrownBy(() -> importColumn(fixture, "6", cell))
        .hasMessageStartingWith("t.csv, line 3, column 'x'")
        .hasMessageContainingAll("resembles an identifier", "--type");
  }

  @Test
  void refusesAnIdentifierAfterTheSampledRows() {
    String[] cells =
        IntStream.rangeClosed(0, 10_000)
            .mapToObj(row -> row == 10_000 ? "037833100" : "123456789")
            .toArray(String[]::new);

    assertThatThrownBy(() -> importColumn(new ImportFixture(""), cells))
        .hasMessageStartingWith("t.csv, line 10002, column 'x': '037833100' resembles");
  }

  @Test
  void readsPaddedNumbersIntoAColumnOfADeclaredType() {
    var fixture = new ImportFixture("'types': {'LOT': 'float64'}");

    assertThat(
            fixture.importText("symbol,event_time,known_time,lot\nB,@,@,007\n".replace("@", TIME)))
        .singleElement()
        .asString()
        .endsWith("|7.0");
  }

  @Test
  void readsAmountsWithSeparators() {
    var fixture = new ImportFixture("'decimal_comma': true, 'thousands_separator': '.'");

    assertThat(importColumn(fixture, "\"1.234,50 €\"", "\"€ 2,5\""))
        .containsExactly("1234.5", "2.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          €2          | another currency symbol than the column's '$'
          "$1,234.50" | --thousands-separator
          1$50        | is not a number
          $$2         | is not a number
          (-2)        | is not a number
          1.0e999     | exceeds the float64 range
          """)
  void refusesAnAmountThatItCannotRead(String cell, String expectedCause) {
    assertThatThrownBy(() -> importColumn(new ImportFixture(""), "$1", cell))
        .hasMessageStartingWith("t.csv, line 3, column 'x'")
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,event_time,known_time\n\"AAPL \",@,@\n",
        "symbol,event_time,known_time\n\u00A0AAPL\u00A0,@,@\n",
        "{\"symbol\": \" AAPL\\t\", \"event_time\": \"@\", \"known_time\": \"@\"}"
      })
  void trimsKeys(String text) {
    assertThat(new ImportFixture("").importText(text.replace("@", TIME)))
        .singleElement()
        .asString()
        .startsWith("AAPL|");
  }

  @Test
  void trimsEachPartOfAKeyAndRefusesABlankFirstOne() {
    String text = "a,b,event_time,known_time\n\"X \",\" Y \",@,@\n".replace("@", TIME);
    var fixture = new ImportFixture("'key': ['a', 'b']");

    assertThat(fixture.importText(text).getFirst()).startsWith("X:Y|");
    assertThatThrownBy(() -> fixture.importText(text.replace("X", "")))
        .hasMessageContaining("column 'a': ' ' is empty");
    assertThat(fixture.importText(text.replace("Y", "")).getFirst()).startsWith("X:|");
  }

  @Test
  void addsToAColumnThatDiffersOnlyInLetterCase() {
    var fixture = new ImportFixture("");
    fixture.importText("symbol,event_time,known_time,LOT\nB,@,@,10\n".replace("@", TIME));

    assertThat(
            fixture.importText("symbol,event_time,known_time,lot\nA,@,@,11\n".replace("@", TIME)))
        .singleElement()
        .asString()
        .endsWith("|11.0");
    assertThat(fixture.getSchema().columns()).map(column -> column.name()).containsExactly("LOT");
  }

  private List<String> importColumn(ImportFixture fixture, String... cells) {
    String text =
        IntStream.range(0, cells.length)
            .mapToObj(row -> "A,%s,%s,%d,%s\n".formatted(TIME, TIME, nextRecordId++, cells[row]))
            .collect(Collectors.joining("", "symbol,event_time,known_time,record_id,x\n", ""));
    return fixture.importText(text).stream()
        .map(row -> row.substring(row.lastIndexOf('|') + 1))
        .toList();
  }
}
