package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** An export's rows that became visible after their known times. */
class ExportedTimesTest {
  private static final String HEADER =
      "symbol,event_time,known_time,record_id,deleted,visible_time,x\n";
  private static final String LATE_ROW = formatRow("A", "2024-01-05T00:00:00Z");

  @Test
  void refusesANewLateRowUntilItsKnownTimeIsChosen() {
    String text = HEADER + formatRow("B", "2024-01-03T00:00:00Z") + LATE_ROW;

    assertThatThrownBy(() -> new ImportFixture("").importText(text))
        .hasMessageContainingAll("line 3", "--known-time visible_time", "--known-time known_time");
    assertThat(new ImportFixture("'known_time': 'visible_time'").importText(text).getLast())
        .contains("2024-01-05");
    assertThat(new ImportFixture("'known_time': 'known_time'").importText(text).getLast())
        .doesNotContain("2024-01-05");
  }

  @Test
  void skipsAStoredLateRowBesideRowsThatWereAddedByHand() {
    var fixture = new ImportFixture("'known_time': 'known_time'");
    fixture.importText(HEADER + LATE_ROW);

    assertThat(fixture.withOptions("").importText(HEADER + LATE_ROW + formatRow("B", "")))
        .hasSize(1);
  }

  private static String formatRow(String key, String visibleTime) {
    return "%s,2024-01-02T00:00:00Z,2024-01-03T00:00:00Z,0,false,%s,1\n"
        .formatted(key, visibleTime);
  }
}
