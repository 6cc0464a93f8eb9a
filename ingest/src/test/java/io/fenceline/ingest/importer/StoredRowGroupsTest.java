package io.fenceline.ingest.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stored vintages of one key take more than one group when they are decoded. */
class StoredRowGroupsTest {
  private static final int COLUMN_COUNT = 1_000;
  private static final int EVENT_COUNT = 900;
  private static final int VINTAGE_COUNT = 6;

  private final ImportFixture fixture =
      new ImportFixture("'time_unit': 's'").withRepeats(Repeats.REVISIONS);

  @BeforeEach
  void importVintages() {
    fixture.importText(createVintages(1, 1, COLUMN_COUNT));
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.NULL));
    fixture.importText(createVintages(2, VINTAGE_COUNT - 1, 1));
    fixture.importText(createVintages(VINTAGE_COUNT, VINTAGE_COUNT, 2));
  }

  @Test
  void boundsEachGroupAndKeepsTheVersionsOfARecordTogether() {
    LongSet eventTimes =
        LongOpenHashSet.toSet(LongStream.range(0, EVENT_COUNT).map(time -> time * Times.SECOND));
    long rowCount = 0;
    try (var groups =
        new StoredRowGroups(
            fixture.getStoredRecords(), Map.of("A", eventTimes), fixture.getSchema())) {
      int groupCount = groups.loadGroups();
      for (int index = 0; index < groupCount; index++) {
        RecordBatch rows = groups.readGroup(index);
        rowCount += rows.rowCount();

        assertThat((long) rows.rowCount() * COLUMN_COUNT * Long.BYTES).isLessThan(32 << 20);
        assertThat(LongStream.of(rows.eventTimes()).distinct().count() * VINTAGE_COUNT)
            .isEqualTo(rows.rowCount());
      }
    }
    assertThat(rowCount).isEqualTo(EVENT_COUNT * VINTAGE_COUNT);
  }

  @Test
  void skipsAndFillsRowsAcrossGroups() {
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    List<String> rows = fixture.importText(createVintages(VINTAGE_COUNT, VINTAGE_COUNT + 1, 1));

    assertThat(fixture.getSkippedRowCount()).isEqualTo(EVENT_COUNT);
    assertThat(rows).hasSize(EVENT_COUNT).allMatch(row -> row.contains("|7.0|6.0|null|"));
  }

  private static String createVintages(int firstVintage, int lastVintage, int columnCount) {
    var text = new StringBuilder("symbol,event_time,known_time");
    text.append(IntStream.range(0, columnCount).mapToObj(index -> ",c" + index).collect(joining()));
    for (int vintage = firstVintage; vintage <= lastVintage; vintage++) {
      for (int time = 0; time < EVENT_COUNT; time++) {
        text.append("\nA,%d,%d".formatted(time, 1_000 + vintage))
            .repeat("," + vintage, columnCount);
      }
    }
    return text.toString();
  }
}
