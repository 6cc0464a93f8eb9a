package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.Overlap;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.TestRows;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportRulesTest {
  private static final String REPEATED = "symbol,event_time,known_time\nA,1,2\nB,1,2\n\nA,1,3\n";

  private final ImportFixture fixture = new ImportFixture("'time_unit': 's'");

  @Test
  void requiresAKnownTimeOrAStatedDelay() {
    String text = "symbol,event_time\nA,0\n";

    assertThatThrownBy(() -> fixture.importText(text)).hasMessageContaining("--known-delay");
    assertThat(fixture.withKnownDelay("15m").importText(text))
        .containsExactly("A|1970-01-01T00:00:00Z|1970-01-01T00:15:00Z|0|false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A,1,7,true", "B,1,7,false\nB,1,7,false", "C,1,7,true"})
  void refusesAKnownDelayForRevisions(String rows) {
    String header = "symbol,event_time,record_id,deleted\n";
    fixture.withKnownDelay("1s").importText(header + "A,1,7,false\nA,1,8,false");

    assertThatThrownBy(() -> fixture.importText(header + rows))
        .hasMessageContaining("as early as its original");
  }

  @Test
  void refusesAnAmbiguousRepeatNamingBothLines() {
    assertThatThrownBy(() -> fixture.importText(REPEATED))
        .hasMessageContainingAll("t.csv, line 5: key 'A'", "repeats t.csv, line 2", "--repeats");
  }

  @Test
  void refusesARepeatOfAnEarlierImport() {
    fixture.importText("symbol,event_time,known_time\nA,1,2\nA,9,9\n");

    assertThat(fixture.importText("symbol,event_time,known_time\nA,5,5\nB,1,5\n")).hasSize(2);
    assertThatThrownBy(() -> fixture.importText("symbol,event_time,known_time\nA,1,5\n"))
        .hasMessageContaining("repeats a row of the dataset");
  }

  @Test
  void retainsOnlyTheStoredRowsThatAnImportCanRepeat() {
    fixture.importText(
        "symbol,event_time,known_time,record_id\nA,1,9,1\nA,2,9,2\nA,3,9,3\nB,1,9,4");

    try (var groups =
        new StoredRowGroups(
            fixture.getStoredRecords(),
            Map.of("A", LongSet.of(Times.SECOND, Times.DAY)),
            Schema.of())) {
      assertThat(groups.loadGroups()).isEqualTo(1);
      assertThat(TestRows.formatRows(groups.readGroup(0)))
          .singleElement()
          .asString()
          .startsWith("A|1970-01-01T00:00:01Z|1970-01-01T00:00:09Z|1|false");
    }
  }

  @Test
  void givesRevisionsOneRecordId() {
    assertThat(fixture.withRepeats(Repeats.REVISIONS).importText(REPEATED))
        .map(ImportRulesTest::getRecordId)
        .containsExactly("0", "0", "0");
  }

  @Test
  void numbersRecordsInAppendOrderAcrossImports() {
    fixture.withRepeats(Repeats.RECORDS).withRequest(request -> request.withOverlap(Overlap.KEEP));

    assertThat(fixture.importText(REPEATED))
        .map(ImportRulesTest::getRecordId)
        .containsExactly("900000100000000", "900000100000000", "900000100000001");
    assertThat(fixture.importText(REPEATED))
        .map(ImportRulesTest::getRecordId)
        .containsExactly("900000100000002", "900000100000001", "900000100000003");
  }

  @Test
  void refusesAVersionKnownAtTheFrontier() {
    fixture.withRepeats(Repeats.REVISIONS).withFrontier("1970-01-01T00:00:02Z");

    assertThatThrownBy(() -> fixture.importText(REPEATED))
        .hasMessageContainingAll("line 2", "known_time 1970-01-01T00:00:02Z", "--backfill")
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BEHIND_FRONTIER);
  }

  private static String getRecordId(String row) {
    return row.split("\\|", -1)[3];
  }
}
