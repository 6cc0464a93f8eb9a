package io.fenceline.ingest.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A specification of release 0.6.0 has no layout, and so no header to compare a file's with. */
class SpecPremisesTest {
  private static final ReadOptions STORED =
      ReadOptions.fromJson(
          """
          {"column_names": ["symbol", "event_time", "known_time", "open", "close"],
           "header_rows": 1}
          """);

  @Test
  void refusesAHeaderWithTheStoredNamesInAnotherOrderUntilItIsConfirmed() {
    assertThatThrownBy(() -> checkHeader("Close,Open", "{}"))
        .hasMessageContainingAll("'close'", "'open'", "--header-rows 1");
    checkHeader("Close,Open", "{\"header_rows\": 1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Open,Close", "First,Last", "Close,Adj Close", "Bid,Open", "Open,Open"})
  void acceptsAHeaderThatTheStoredNamesOnlyRename(String valueNames) {
    assertThatCode(() -> checkHeader(valueNames, "{}")).doesNotThrowAnyException();
  }

  private static void checkHeader(String valueNames, String givenOptions) {
    String text =
        "Ticker,Time,Seen," + valueNames + "\nA,2024-01-02T10:00Z,2024-01-02T11:00Z,1,2\n";
    var file = SourceFile.of("t.csv", text.getBytes(UTF_8));
    try (TableReader table = TableReader.open(file, STORED)) {
      new SpecPremises(STORED, ReadOptions.fromJson(givenOptions), null)
          .checkLayout(table, ColumnMapping.resolve(table, STORED), Schema.of());
    }
  }
}
