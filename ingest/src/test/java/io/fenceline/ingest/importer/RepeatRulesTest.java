package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Overlap;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ImportApi.Ties;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.table.SourceFile;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatRulesTest {
  private static final String HEADER = "symbol,event_time,known_time,";
  private static final String CLOSE = HEADER + "close\n";
  private static final String VWAP = HEADER + "vwap\n";

  private final ImportFixture fixture = new ImportFixture("'time_unit': 's'");

  @Test
  void refusesTiedRevisionsWithDifferentValues() {
    String text = CLOSE + "A,1,2,500\nA,1,3,7\nA,1,2,3";
    fixture.withRepeats(Repeats.REVISIONS);

    assertThatThrownBy(() -> fixture.importText(text))
        .hasMessageContainingAll("t.csv, line 4: key 'A'", "t.csv, line 2", "--key", "--ties last");
    assertThat(fixture.withRequest(request -> request.withTies(Ties.LAST)).importText(text))
        .hasSize(3);
  }

  @Test
  void refusesATieWithAStoredRow() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,2,500\nA,1,2,500");

    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,1,2,3"))
        .hasMessageContainingAll("a row of the dataset", "--ties last");
  }

  @Test
  void keepsTheLastTiedRowOfAFileWithRecordIds() {
    String header = HEADER + "record_id,close\n";
    fixture.importText(header + "A,1,2,7,10");

    assertThat(getValues(fixture.importText(header + "A,1,2,7,11\nA,1,2,7,10")))
        .containsExactly("11.0", "10.0");
  }

  @Test
  void skipsEqualRowsBehindTheFrontier() {
    fixture.importText(CLOSE + "A,1,2,10.5\nA,2,3,10.7");
    fixture.withFrontier("1970-01-01T00:00:03Z");

    assertThat(getValues(fixture.importText(CLOSE + "A,2,3,10.7\nA,3,4,10.9")))
        .containsExactly("10.9");
    assertThat(fixture.getSkippedRowCount()).isEqualTo(1);
    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,2,3,10.7\nB,2,3,10.7"))
        .hasMessageContaining("line 3")
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BEHIND_FRONTIER);
    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,2,3,10.8"))
        .hasMessageContaining("repeats a row of the dataset");
  }

  @Test
  void skipsRowsAcrossManyPartitions() {
    fixture.importText(createRows(IntStream.range(0, 30_000).filter(time -> time % 3 == 0)));

    List<String> rows =
        fixture.importText(createRows(IntStream.range(0, 30_000).map(row -> 29_999 - row)));

    assertThat(fixture.getSkippedRowCount()).isEqualTo(10_000);
    assertThat(getValues(rows))
        .isEqualTo(
            IntStream.range(0, 30_000)
                .map(row -> 29_999 - row)
                .filter(time -> time % 3 != 0)
                .mapToObj(time -> time + ".0")
                .toList());
  }

  @Test
  void refusesAnOverlapOfRecordsWithItsRange() {
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,1,5\nA,2,2,6");
    String text = CLOSE + "A,1,1,5\nA,2,2,6\nA,2,2,6\nA,3,3,7";

    assertThatThrownBy(() -> fixture.importText(text))
        .hasMessageContainingAll(
            "2 rows", "from 1970-01-01T00:00:01Z to 1970-01-01T00:00:02Z", "--overlap");
    assertThat(fixture.withRequest(request -> request.withOverlap(Overlap.SKIP)).importText(text))
        .containsExactly(
            "A|1970-01-01T00:00:02Z|1970-01-01T00:00:02Z|900000100000001|false|6.0",
            "A|1970-01-01T00:00:03Z|1970-01-01T00:00:03Z|900000100000000|false|7.0");
  }

  @Test
  void revisesTheOnlyNumberedRecordWithoutAnId() {
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,1,5\nA,2,2,6\nA,2,2,7");
    fixture.withRepeats(Repeats.REVISIONS);

    assertThat(fixture.importText(CLOSE + "A,1,1,5\nA,1,3,8"))
        .containsExactly("A|1970-01-01T00:00:01Z|1970-01-01T00:00:03Z|900000100000000|false|8.0");
    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,2,3,8"))
        .hasMessageContaining("--record-id");
  }

  @Test
  void refusesToKeepAValueThatAnEarlierReleaseMayHaveCopied() {
    String header = HEADER + "close,vwap\n";
    fixture.withRepeats(Repeats.REVISIONS).importText(header + "A,1,2,10,20\nA,1,6,10,21");
    fixture.withUpgrade(10).withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,1,4,11"))
        .hasMessageContainingAll("unchanged in the columns [close]", "--ties last");
    fixture.withRequest(
        request -> request.withMissingColumns(MissingColumns.KEEP).withTies(Ties.LAST));
    assertThat(fixture.importText(header + "A,1,4,11,20\nA,1,6,11,21")).hasSize(2);
  }

  @Test
  void refusesACompleteVintageThatALegacyCopyWouldHide() {
    String header = HEADER + "close,vwap\n";
    fixture.withRepeats(Repeats.REVISIONS).importText(header + "A,1,2,10,20\nA,1,6,10,21");
    fixture.withUpgrade(10);

    assertThatThrownBy(() -> fixture.importText(header + "A,1,4,11,20"))
        .hasMessageContainingAll("unchanged in the columns [close]", "--missing-columns null");
    assertThat(fixture.importText(header + "A,1,3,10,22")).hasSize(1);
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.NULL));
    assertThat(fixture.importText(header + "A,1,4,11,20")).hasSize(1);
  }

  @Test
  void refusesARecordIdThatAnEarlierReleaseMayHaveAssigned() {
    String header = HEADER + "record_id,close\n";
    fixture.importText(header + "A,1,1,0,5\nA,1,1,1,6\nB,1,1,0,5\nC,1,1,1,5");
    fixture.withUpgrade(10);

    assertThatThrownBy(() -> fixture.importText(header + "A,1,2,1,7"))
        .hasMessageContainingAll("record id 1", "before 0.5.0", "--repeats revisions");
    assertThat(fixture.importText(header + "A,1,1,1,6\nA,1,2,9,7\nB,1,2,0,7\nC,1,2,1,7"))
        .hasSize(3);
    assertThatThrownBy(() -> fixture.withRepeats(Repeats.RECORDS).importText(header + "B,1,3,0,8"))
        .hasMessageContaining("--repeats revisions");
    assertThat(fixture.withRepeats(Repeats.REVISIONS).importText(header + "A,1,2,1,7")).hasSize(1);
    assertThat(fixture.getNotes()).noneMatch(note -> note.contains("no effect"));
  }

  @Test
  void refusesARoundedAssignedId() {
    assertThatThrownBy(() -> fixture.importText(HEADER + "record_id\nA,1,1,900000000000000"))
        .hasMessageContaining("spreadsheet");
  }

  @Test
  void skipsAnEqualRevisionBesideAnAssignedId() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,1,5");
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,1,6");

    assertThat(fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,1,5")).isEmpty();
  }

  @Test
  void continuesTheNumberingAfterACorrection() {
    String header = HEADER + "record_id,close\n";
    fixture.importText(header + "A,1,1,0,5\nA,1,1,1,6");
    fixture.withUpgrade(10).withRepeats(Repeats.REVISIONS).importText(header + "A,1,2,1,60");
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,3,7");

    assertThatThrownBy(() -> fixture.importText(header + "A,1,4,2,70"))
        .hasMessageContaining("use the id 900000100000002");
  }

  @Test
  void continuesTheNumberingOfAnEarlierRelease() {
    fixture.importText(HEADER + "record_id,close\nA,1,1,0,5\nA,1,1,1,6");
    fixture
        .withUpgrade(10)
        .withRepeats(Repeats.RECORDS)
        .withRequest(request -> request.withOverlap(Overlap.SKIP));
    String text = CLOSE + "A,1,1,5\nA,1,1,6\nA,1,1,7";

    assertThat(fixture.importText(text))
        .containsExactly("A|1970-01-01T00:00:01Z|1970-01-01T00:00:01Z|900000100000002|false|7.0");
    assertThat(fixture.importText(text)).isEmpty();
  }

  @Test
  void findsAnOverlapBetweenTheFilesOfOneImport() {
    List<SourceFile> files = createFiles(CLOSE + "A,1,1,5", CLOSE + "A,1,1,5\nA,2,2,6");

    assertThat(getValues(fixture.importFiles(files))).containsExactly("5.0", "6.0");
    assertThatThrownBy(() ->
            new ImportFixture("'time_unit': 's'").withRepeats(Repeats.RECORDS).importFiles(files))
        .hasMessageContaining("--overlap");
  }

  @Test
  void refusesARevisionThatOmitsAColumn() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,2,10\nB,1,2,");

    assertThat(fixture.importText(VWAP + "A,2,4,1\nB,1,4,2")).hasSize(2);
    assertThatThrownBy(() -> fixture.importText(VWAP + "A,1,4,10.5"))
        .hasMessageContainingAll("line 2", "[close]", "--missing-columns");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.NULL));
    assertThat(getValues(fixture.importText(VWAP + "A,1,4,10.5"))).containsExactly("10.5");
  }

  @Test
  void keepsTheValuesThatWereKnownAtTheRevision() {
    fixture.withRepeats(Repeats.REVISIONS);
    fixture.importText(HEADER + "close,venue\nA,1,2,10,X\nA,1,6,11,Y");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    assertThat(getValues(fixture.importText(VWAP + "A,1,7,3\nA,1,5,2\nA,1,4,1")))
        .containsExactly("3.0|11.0|'Y'", "2.0|10.0|'X'", "1.0|10.0|'X'", "2.0|11.0|'Y'");
  }

  @Test
  void keepsTheValuesOfAnotherFileOfTheImport() {
    fixture.withRepeats(Repeats.REVISIONS);
    List<SourceFile> files = createFiles(VWAP + "A,1,4,10.5", CLOSE + "A,1,2,10");

    assertThatThrownBy(() -> fixture.importFiles(files)).hasMessageContaining("--missing-columns");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    assertThat(getValues(fixture.importFiles(files))).containsExactly("10.5|10.0", "null|10.0");
  }

  @Test
  void storesATiedRowThatUndoesACorrection() {
    fixture.withRepeats(Repeats.REVISIONS).withRequest(request -> request.withTies(Ties.LAST));
    String text = CLOSE + "A,1,2,100\nA,1,2,999\n";
    fixture.importText(text);

    assertThat(fixture.importText(text + "A,1,2,999")).isEmpty();
    assertThat(getValues(fixture.importText(text + "A,1,2,100"))).containsExactly("100.0");
    assertThat(fixture.importText(text + "A,1,2,100")).isEmpty();
  }

  @Test
  void comparesNonFiniteValuesAsNull() {
    fixture.importText(CLOSE + "A,1,2,inf\nB,1,2,1\nC,1,2,2");

    assertThat(fixture.importText(CLOSE + "A,1,2,")).isEmpty();
  }

  @Test
  void refusesARevisionWithoutIdOfARecordWithId() {
    fixture.importText(HEADER + "record_id,close\nA,1,2,7,500");
    fixture.withRepeats(Repeats.REVISIONS);

    assertThatThrownBy(() -> fixture.importText(CLOSE + "A,1,3,50"))
        .hasMessageContaining("--record-id");
    assertThat(fixture.importText(CLOSE + "A,2,3,50")).hasSize(1);
  }

  @Test
  void keepsOmittedColumnsOfALateRow() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "A,1,2,200");
    fixture.withStamp(20);

    assertThatThrownBy(() -> fixture.importText(VWAP + "A,1,3,5"))
        .hasMessageContaining("--missing-columns");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    assertThat(getValues(fixture.importText(VWAP + "A,1,3,5"))).containsExactly("5.0|200.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateVintageDoesNotReplaceAValueThatARevisionStatesLater(boolean isVintageFirst) {
    String header = HEADER + "record_id,close,vwap\n";
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    fixture.importText(header + "B,1,2,1,500,10");
    fixture.importText(HEADER + "record_id,vwap\nB,1,4,1,11");
    List<String> rows = List.of("B,1,4,1,500,11", "B,1,3,1,700,10");

    (isVintageFirst ? rows.reversed() : rows).forEach(row -> fixture.importText(header + row));

    assertThat(readCloses(2, 3, 4)).containsExactly(500.0, 700.0, 500.0);
    assertThat(fixture.importText(header + rows.getFirst())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 500", "true, 1, 700", "false, 1, 500", "true, 1100, 700"})
  void refusesALateVintageBeforeACopyThatASkippedRowRepeated(
      boolean hasExportColumns, int keyCount, double expected) {
    String header = HEADER + "record_id,close,vwap" + (hasExportColumns ? ",deleted\n" : "\n");
    String end = hasExportColumns ? ",false\n" : "\n";
    UnaryOperator<String> repeatRow =
        row ->
            IntStream.range(0, keyCount)
                .mapToObj(index -> (index == 0 ? "B" : "K" + index) + row)
                .collect(Collectors.joining());
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    fixture.importText(header + repeatRow.apply(",1,2,1,500,10" + end));
    fixture.importText(HEADER + "record_id,vwap\n" + repeatRow.apply(",1,4,1,11\n"));
    fixture.withFrontier(hasExportColumns ? 0 : 4 * Times.SECOND);
    assertThat(fixture.importText(header + repeatRow.apply(",1,4,1,500,11" + end))).isEmpty();
    String vintage = header + "B,1,3,1,700,10" + end;
    fixture.withBackfill();

    assertThatThrownBy(() -> fixture.importText(vintage))
        .hasMessageContainingAll("A skipped row", "--missing-columns null", "--ties last");
    if (expected == 500) {
      fixture.withRequest(request -> request.withMissingColumns(MissingColumns.NULL));
    }
    fixture.importText(vintage + (expected == 500 ? "" : "B,1,4,1,700,11" + end));

    assertThat(readCloses(2, 3, 4)).containsExactly(500.0, 700.0, expected);
  }

  @Test
  void correctionReplacesALateRowButNotAFutureVersion() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10);
    fixture.importText(CLOSE + "B,1,3,999\nB,1,500,7");

    assertThat(fixture.importText(CLOSE + "B,1,4,0.4"))
        .containsExactly("B|1970-01-01T00:00:01Z|1970-01-01T00:00:10Z|0|false|0.4");
    assertThat(readCloses(9, 10, 499, 500)).containsExactly(null, 0.4, 0.4, 7.0);
  }

  @Test
  void skipsTheRepeatsOfLateRows() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,2,999");
    fixture.importText(CLOSE + "B,1,15,0.4");

    assertThat(fixture.withStamp(20).importText(CLOSE + "B,1,15,0.4\nB,1,2,999")).isEmpty();
  }

  @Test
  void skipsAnOldExportOfADeferredRowThatWasCorrectedSince() {
    fixture.withDeferredExports();
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,3,999");
    fixture.withStamp(20).importText(CLOSE + "B,1,4,101");
    String export = HEADER + "record_id,close\nB,1,10,0,999";

    assertThat(fixture.withStamp(30).importText(export)).isEmpty();
    assertThat(fixture.withBackfill().importText(export)).isEmpty();
  }

  /** Polars and DuckDB keep microseconds, and JavaScript milliseconds. */
  @ParameterizedTest
  @ValueSource(strings = {"10.123456", "10.123457", "10.123"})
  void skipsTheExportOfDeferredRowsWithRoundedTimes(String knownTime) {
    fixture.withDeferredExports().withRepeats(Repeats.REVISIONS);
    fixture.withStampNanos(10_123_456_789L).importText(CLOSE + "B,1,2,998\nB,1,3,999");
    fixture.withStamp(20).importText(CLOSE + "B,1,4,101");
    String export = HEADER + "record_id,close\nB,1,%1$s,0,998\nB,1,%1$s,0,999".formatted(knownTime);

    assertThat(fixture.withStamp(30).importText(export)).isEmpty();
    assertThat(fixture.importText(CLOSE + "B,1,10.125,999")).hasSize(1);
  }

  @Test
  void editedOldExportOfADeferredRowKeepsItsOrder() {
    fixture.withDeferredExports().withRepeats(Repeats.REVISIONS);
    fixture.withStamp(10).importText(CLOSE + "B,1,3,999");
    String header = HEADER + "record_id,close\n";

    fixture.withStamp(20).importText(header + "B,1,10,0,998");
    fixture.withStamp(30).importText(CLOSE + "B,1,4,101");
    fixture.withStamp(40).importText(header + "B,1,10,0,997");

    assertThat(readCloses(10, 20, 30, 40)).containsExactly(999.0, 998.0, 101.0, 101.0);
  }

  @Test
  void storesARowThatIsKnownAtTheVisibleTimeOfAnEqualOne() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,3,999\nB,1,4,1");

    assertThat(fixture.withStamp(20).importText(CLOSE + "B,1,10,999")).hasSize(1);
    assertThat(readCloses(10, 20)).containsExactly(1.0, 999.0);
  }

  @Test
  void editedExportOfALateRowKeepsItsOrder() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,3,999");
    String header = "symbol,event_time,known_time,record_id,deleted,visible_time,close\n";

    assertThat(fixture.withStamp(20).importText(header + "B,1,3,0,false,10,998")).hasSize(1);
    assertThat(fixture.getNotes()).anyMatch(note -> note.contains("'visible_time'"));
    assertThat(fixture.withStamp(30).importText(CLOSE + "B,1,4,101")).hasSize(1);
    assertThat(fixture.withStamp(40).importText(header + "B,1,3,0,false,20,997")).hasSize(1);
    assertThat(readCloses(10, 20, 30, 40)).containsExactly(999.0, 998.0, 101.0, 101.0);
  }

  @Test
  void findsTheOverlapOfAnOldExportOfDeferredRecords() {
    fixture.withDeferredExports();
    fixture.withRepeats(Repeats.RECORDS).withRequest(request -> request.withOverlap(Overlap.SKIP));
    fixture.withStamp(10).importText(CLOSE + "B,1,3,5\nB,1,3,6");

    assertThat(fixture.withStamp(20).importText(CLOSE + "B,1,10,5\nB,1,10,6")).isEmpty();
  }

  @Test
  void lateRowNeverHidesTheCorrectionThatItsFileRepeats() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,15,0.4");

    assertThat(fixture.withStamp(20).importText(CLOSE + "B,1,15,0.4\nB,1,2,999"))
        .containsExactly("B|1970-01-01T00:00:01Z|1970-01-01T00:00:20Z|0|false|999.0");
    assertThat(readCloses(14, 15, 20, 21)).containsExactly(null, 0.4, 0.4, 0.4);
  }

  @Test
  void correctionFollowsARowThatWasDeferredBeyondTheFrontier() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(18).importText(CLOSE + "B,1,3,999");

    assertThat(fixture.withStamp(11).importText(CLOSE + "B,1,4,0.4"))
        .containsExactly("B|1970-01-01T00:00:01Z|1970-01-01T00:00:18Z|0|false|0.4");
    assertThat(readCloses(17, 18)).containsExactly(null, 0.4);
  }

  @Test
  void backfilledCorrectionIsVisibleWithTheLateRowThatItCorrects() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,3,999");

    assertThat(fixture.withBackfill().importText(CLOSE + "B,1,4,0.4\nB,1,2,7"))
        .containsExactly(
            "B|1970-01-01T00:00:01Z|1970-01-01T00:00:10Z|0|false|0.4",
            "B|1970-01-01T00:00:01Z|1970-01-01T00:00:02Z|0|false|7.0");
    assertThat(fixture.getNotes()).anyMatch(note -> note.contains("visible from then on"));
    assertThat(readCloses(2, 9, 10)).containsExactly(7.0, 7.0, 0.4);
  }

  @Test
  void storesALateVintageThatNeverReplacesANewerValue() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,5,0.4");

    assertThat(fixture.withStamp(20).importText(CLOSE + "B,1,3,999")).hasSize(1);
    assertThat(fixture.withStamp(30).importText(CLOSE + "B,1,6,0.5\nB,1,4,998")).hasSize(2);
    assertThat(readCloses(10, 20, 30)).containsExactly(0.4, 0.4, 0.5);
  }

  @Test
  void keepsAnEqualRecordWithAnotherKnownTimeUnderAStream() {
    fixture.withRepeats(Repeats.RECORDS).withRequest(request -> request.withOverlap(Overlap.SKIP));
    fixture.withStamp(10).importText(CLOSE + "B,1,15,100");
    fixture.withStamp(20);

    assertThat(fixture.importText(CLOSE + "B,1,3,100")).hasSize(1);
    assertThat(fixture.importText(CLOSE + "B,1,3,100\nB,1,4,100\nB,1,15,100")).hasSize(1);
  }

  @Test
  void refusesEveryRowWhoseOrderAmongLegacyVersionsIsUnknown() {
    // Release 0.4.0 stored the versions of the times 2 and 3 like this.
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "B,1,10.5,999\nB,1,11.5,0.4");
    fixture.withUpgrade(20).withStamp(20);

    assertThat(fixture.importText(CLOSE + "B,1,10.5,999\nB,1,11.5,0.4")).isEmpty();
    for (String rows :
        List.of("B,1,4,5", "B,1,4,999", "B,1,3,0.4\nB,1,4,999", "B,1,2,999\nB,1,3,0.4")) {
      assertThatThrownBy(() -> fixture.importText(CLOSE + rows))
          .hasMessageContainingAll("before 0.5.0", "known_time after 1970-01-01T00:00:11.500Z")
          .hasMessageNotContaining("--backfill");
    }
    assertThat(fixture.importText(CLOSE + "B,1,12,999")).hasSize(1);
  }

  @Test
  void storesALaterCorrectionThatRestoresTheValuesOfALegacyRow() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "B,1,10.5,100");
    String text = CLOSE + "B,1,2,100\nB,1,21,999";
    fixture.withUpgrade(20).withStamp(30).importText(text);

    assertThat(getValues(fixture.withStamp(40).importText(text + "\nB,1,31,100")))
        .containsExactly("100.0");
    assertThat(fixture.withStamp(50).importText(text + "\nB,1,31,100")).isEmpty();
  }

  @Test
  void refusesOnlyTheBackfillWhoseOrderIsUnknown() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,-9,10,2\nB,-9,10.5,2");
    fixture.withUpgrade(20).withBackfill().importText(CLOSE + "C,-9,10.5,2");

    // An earlier stream, whose range was forgotten, can have deferred a row from before time 0.
    for (String row : List.of("B,-9,4,3", "B,-9,-1,1")) {
      assertThatThrownBy(() -> fixture.importText(CLOSE + row))
          .hasMessageContaining("before 0.5.0");
    }
    assertThat(fixture.importText(CLOSE + "A,-9,4,3\nC,-9,4,3\nB,-9,11,3")).hasSize(3);
  }

  @Test
  void backfillRestoresTheSourceTimeOfALegacyRowUnlessVersionsWouldAlternate() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,10.5,7\nB,1,10.5,1\nB,1,11.5,2");
    fixture.withUpgrade(20).withBackfill();

    assertThat(getValues(fixture.importText(CLOSE + "A,1,2,7"))).containsExactly("7.0");
    assertThatThrownBy(() -> fixture.importText(CLOSE + "B,1,2,1\nB,1,3,2"))
        .hasMessageContaining("new dataset");
  }

  @Test
  void refusesACorrectionThatALegacyRowPastAStoppedFrontierWouldHide() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "B,1,10.000000002,2");
    fixture.withUpgrade(20).withStamp(10);

    assertThatThrownBy(() -> fixture.importText(CLOSE + "B,1,4,3"))
        .hasMessageContaining("before 0.5.0");
  }

  @Test
  void refusesARecordThatEqualsALegacyRowWhichWasKnownLater() {
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "B,1,10.5,1\nB,1,15.5,2");
    fixture
        .withUpgrade(20)
        .withBackfill()
        .withRequest(request -> request.withOverlap(Overlap.SKIP));

    assertThatThrownBy(() -> fixture.importText(CLOSE + "B,1,4,1"))
        .hasMessageContainingAll("before 0.5.0", "--overlap keep");
    assertThat(fixture.importText(CLOSE + "B,1,12,1\nB,1,10.5,1")).hasSize(1);
    fixture.withRequest(request -> request.withOverlap(Overlap.KEEP));
    assertThat(fixture.importText(CLOSE + "B,1,4,1")).hasSize(1);
  }

  @Test
  void refusesAValueThatALegacyNullWouldHide() {
    String header = HEADER + "close,vwap\n";
    fixture.withRepeats(Repeats.REVISIONS).importText(header + "A,1,4,101,");
    fixture.withUpgrade(20).importText(header + "B,1,4,101,");

    assertThatThrownBy(() -> fixture.importText(header + "A,1,2,100,10"))
        .hasMessageContainingAll("[vwap]", "before 0.5.0", "--ties last");
    fixture.withRequest(request -> request.withTies(Ties.LAST));
    assertThat(fixture.importText(header + "A,1,2,100,10\nA,1,4,101,10\nB,1,2,100,10")).hasSize(3);
  }

  @Test
  void refusesARecordThatDiffersOnlyInALegacyNull() {
    String header = HEADER + "close,vwap\n";
    fixture.withRepeats(Repeats.RECORDS).importText(header + "A,1,1,5,");
    fixture.withUpgrade(20).withRequest(request -> request.withOverlap(Overlap.SKIP));

    assertThatThrownBy(() -> fixture.importText(header + "A,1,1,5,7"))
        .hasMessageContaining("before 0.5.0");
    assertThat(getValues(fixture.importText(header + "A,1,1,5,\nA,1,1,5,7")))
        .containsExactly("5.0|7.0");
  }

  @Test
  void matchesAVersionAgainInEachLaterFile() {
    fixture.withRepeats(Repeats.RECORDS).withRequest(request -> request.withOverlap(Overlap.SKIP));
    List<SourceFile> files =
        IntStream.of(1, 2, 3, 3)
            .mapToObj(count ->
                SourceFile.of("t.csv", (CLOSE + "A,1,1,5\n".repeat(count)).getBytes(UTF_8)))
            .toList();

    assertThat(fixture.importFiles(files)).hasSize(3);
  }

  @Test
  void backfillsAVersionBetweenTwoThatArrivedTogether() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,2,2\nB,1,4,4");

    assertThat(fixture.withBackfill().importText(CLOSE + "B,1,3,3"))
        .containsExactly("B|1970-01-01T00:00:01Z|1970-01-01T00:00:10Z|0|false|3.0");
    assertThat(readCloses(9, 10)).containsExactly(null, 4.0);
  }

  @Test
  void refusesATieWithALateRow() {
    fixture.withRepeats(Repeats.REVISIONS).withStamp(10).importText(CLOSE + "B,1,5,0.4");

    assertThatThrownBy(() -> fixture.withStamp(20).importText(CLOSE + "B,1,5,999"))
        .hasMessageContaining("--ties last");
  }

  @Test
  void refusesARowThatAStoredPartialRevisionWouldHide() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,4,101");
    String original = HEADER + "close,vwap\nA,1,2,100,10";

    assertThatThrownBy(() -> fixture.importText(original))
        .hasMessageContainingAll("line 2", "00:00:04Z", "[vwap]", "--missing-columns");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    assertThat(getValues(fixture.importText(original))).containsExactly("100.0|10.0", "101.0|10.0");
  }

  @Test
  void carriesALateValueIntoTheStoredRevisionsThatKeptItsColumn() {
    fixture
        .withRepeats(Repeats.REVISIONS)
        .withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    fixture.importText(HEADER + "close,vwap\nA,1,2,100,10\nA,1,9,104,40");
    fixture.importText(CLOSE + "A,1,6,101\nA,1,7,102");

    assertThat(fixture.importText(VWAP + "A,1,2,10\nA,1,3,20"))
        .containsExactly(
            "A|1970-01-01T00:00:01Z|1970-01-01T00:00:03Z|0|false|20.0|100.0",
            "A|1970-01-01T00:00:01Z|1970-01-01T00:00:06Z|0|false|20.0|101.0",
            "A|1970-01-01T00:00:01Z|1970-01-01T00:00:07Z|0|false|20.0|102.0");
    assertThat(getValues(fixture.importText(VWAP + "A,1,4,")))
        .containsExactly("null|100.0", "null|101.0", "null|102.0");
    assertThat(fixture.importText(CLOSE + "A,1,5,99")).hasSize(1);
  }

  @Test
  void leavesAColumnThatAStoredRevisionDropped() {
    fixture.withRepeats(Repeats.REVISIONS).importText(HEADER + "close,vwap\nA,1,2,100,10");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.NULL));
    fixture.importText(CLOSE + "A,1,6,101");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    assertThat(fixture.importText(VWAP + "A,1,3,20")).hasSize(1);
  }

  @Test
  void acceptsCompleteVintagesInAnyOrder() {
    fixture.withRepeats(Repeats.REVISIONS).importText(HEADER + "close,vwap\nA,1,2,1,10\nA,1,6,1,");

    assertThat(fixture.importText(HEADER + "close,vwap\nA,1,4,2,20")).hasSize(1);
  }

  @Test
  void refusesAJsonRevisionThatOmitsAFieldOfAnotherLine() {
    String original = createJsonLine("A", 2, ", 'price': 1, 'size': 300");
    String text = original + createJsonLine("A", 3, ", 'price': 2");

    assertThatThrownBy(() -> fixture.importText(text))
        .hasMessageContainingAll("line 2", "[size]", "--missing-columns");
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    assertThat(getValues(fixture.importText(text))).containsExactly("1.0|300.0", "2.0|300.0");
    assertThat(fixture.importText(text)).isEmpty();
  }

  @Test
  void acceptsAJsonRevisionThatStatesANull() {
    fixture.withOptions("'time_unit': 's', 'columns': ['price', 'quote.size']");
    String text =
        createJsonLine("A", 2, ", 'price': 1, 'quote': {'size': 300}")
            + createJsonLine("B", 2, "")
            + createJsonLine("A", 3, ", 'price': null, 'quote': null");

    assertThat(getValues(fixture.importText(text)))
        .containsExactly("1.0|300.0", "null|null", "null|null");
  }

  @Test
  void findsTheOverlapOfAFileThatAddsAColumn() {
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,1,5");
    String text = HEADER + "close,vwap\nA,1,1,5,7\nA,1,1,5,8";

    assertThatThrownBy(() -> fixture.importText(text))
        .hasMessageContainingAll("1 rows", "--overlap");
    fixture.withRequest(request -> request.withOverlap(Overlap.SKIP));
    assertThat(getValues(fixture.importText(text))).containsExactly("5.0|8.0");
    assertThat(fixture.getNotes()).anyMatch(note -> note.contains("skipped rows have values"));
  }

  @Test
  void findsNoOverlapBetweenRecordsWithoutACommonColumn() {
    fixture.withRepeats(Repeats.RECORDS).importText(CLOSE + "A,1,1,5");

    assertThat(fixture.importText(VWAP + "A,1,1,7")).hasSize(1);
  }

  @Test
  void lateDeletionClearsTheValuesThatLaterRevisionsKept() {
    fixture
        .withRepeats(Repeats.REVISIONS)
        .withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
    fixture.importText(HEADER + "close,vwap\nA,1,2,100,10");
    fixture.importText(CLOSE + "A,1,6,101\nA,1,7,102");

    assertThat(getValues(fixture.importText(HEADER + "deleted,close,vwap\nA,1,4,true,100,10")))
        .containsExactly("100.0|10.0", "101.0|null", "102.0|null");
  }

  @Test
  void findsNoOverlapBetweenRecordsThatEachHaveTheirOwnColumn() {
    fixture.withRepeats(Repeats.RECORDS).withRequest(request -> request.withOverlap(Overlap.SKIP));
    fixture.importText(HEADER + "venue,bid\nA,1,1,X,5");

    assertThat(fixture.importText(HEADER + "venue,ask\nA,1,1,X,7")).hasSize(1);
  }

  @Test
  void storesNoFieldNamesForSparseJsonLines() {
    var text = new StringBuilder(createJsonLine("N", 4, ", 'f0': null"));
    for (int mask = 1; mask < 256; mask++) {
      String fields =
          BitSet.valueOf(new long[] {mask}).stream()
              .mapToObj(", 'f%d': 1"::formatted)
              .collect(joining());
      text.append(createJsonLine("K" + mask, 4, fields));
    }
    fixture.importText(text.toString());

    StoredRecords stored = fixture.getStoredRecords();
    var rows = stored.loader().load(stored.segments().getFirst()).readBatch();
    assertThat(rows.findColumn(SourceMetadata.COLUMN_NAMES).dictionary()).hasSize(2);
    assertThat(
            fixture.importText(
                createJsonLine("N", 2, ", 'f0': 7") + createJsonLine("K1", 2, ", 'f0': 7")))
        .hasSize(2);
    assertThatThrownBy(() -> fixture.importText(createJsonLine("K2", 2, ", 'f0': 7")))
        .hasMessageContaining("omitted the columns [f0]");
  }

  @Test
  void keptValueOfASparseJsonLineStaysAnOmission() {
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    assertThat(
            getValues(
                fixture.importText(
                    createJsonLine("A", 2, ", 'a': 1") + createJsonLine("A", 9, ", 'b': 2"))))
        .containsExactly("1.0|null", "1.0|2.0");
    for (int time : List.of(3, 4)) {
      assertThat(getValues(fixture.importText(createJsonLine("A", time, ", 'a': " + time))))
          .containsExactly(time + ".0|null", time + ".0|2.0");
    }
  }

  @Test
  void rowWithAFutureKnownTimeMatchesNoEarlierRow() {
    fixture.withRepeats(Repeats.REVISIONS).importText(CLOSE + "A,1,50.5,100");
    fixture.withUpgrade(10).importText(CLOSE + "B,1,50.5,100");

    assertThat(fixture.withStamp(10).importText(CLOSE + "A,1,20,100")).hasSize(1);
    assertThat(fixture.withStamp(60).importText(CLOSE + "B,1,20,100")).hasSize(1);
  }

  @Test
  void storesNonFiniteValuesAsNull() {
    assertThat(getValues(fixture.importText(CLOSE + "A,1,2,inf\nB,1,2,1\nC,1,2,2")))
        .containsExactly("null", "1.0", "2.0");
  }

  private static String createJsonLine(String key, int knownTime, String fields) {
    return "{'symbol': '%s', 'event_time': 1, 'known_time': %d, 'record_id': 1%s}\n"
        .formatted(key, knownTime, fields)
        .replace('\'', '"');
  }

  private static List<SourceFile> createFiles(String first, String second) {
    return List.of(
        SourceFile.of("a.csv", first.getBytes(UTF_8)),
        SourceFile.of("b.csv", second.getBytes(UTF_8)));
  }

  private static String createRows(IntStream times) {
    return times
        .mapToObj(time -> "K%d,%d,%d,%d".formatted(time % 7, time, time, time))
        .collect(joining("\n", CLOSE, ""));
  }

  private static List<String> getValues(List<String> rows) {
    return rows.stream().map(row -> row.split("\\|", 6)[5]).toList();
  }

  /** Returns the value of the dataset's only record at each as-of time, or null. */
  private List<Object> readCloses(long... asOfSeconds) {
    return LongStream.of(asOfSeconds)
        .mapToObj(seconds ->
            new RecordQuery(null, Long.MIN_VALUE, Long.MAX_VALUE, seconds * Times.SECOND))
        .map(query ->
            fixture.readRows(each -> each, (reader, output) -> reader.readView(query, output)))
        .map(view -> view.isEmpty() ? null : view.getFirst().columns().getFirst().getValue(0))
        .toList();
  }
}
