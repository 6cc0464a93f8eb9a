package io.fenceline.core.segment;

import static io.fenceline.core.segment.TestRows.SCHEMA;
import static io.fenceline.core.segment.TestRows.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.TestRows.Row;
import io.fenceline.core.segment.query.DatasetReader;
import io.fenceline.core.segment.query.RecordQuery;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetReaderTest {
  private static final int SEGMENT_COUNT = 3;

  @TempDir Path directory;

  @Test
  void readsVersionsAndViewsAcrossOverlappingSegments() {
    for (int seed = 0; seed < 100; seed++) {
      RecordBatch batch = TestRows.generateBatch(new SplittableRandom(seed), 2000);
      List<String> keys = seed % 2 == 0 ? null : List.of("NA", "absent", "0700", "NA");
      var query = new RecordQuery(keys, 2, Long.MAX_VALUE - seed % 3, batch.knownTimes()[0]);
      List<Row> expectedVersions =
          listRows(batch).stream()
              .filter(row -> keys == null || keys.contains(row.key()))
              .filter(row -> row.eventTime() > 2 && row.eventTime() <= query.throughEventTime())
              .filter(row -> row.knownTime() <= query.asOfTime())
              .sorted(TestRows.SEGMENT_ORDER)
              .toList();
      Map<List<Object>, Row> newest = new LinkedHashMap<>();
      expectedVersions.forEach(
          row -> newest.put(List.of(row.key(), row.eventTime(), row.recordId()), row));
      List<Row> versions = new ArrayList<>();
      List<Row> view = new ArrayList<>();

      createReader(batch).readVersions(query, rows -> versions.addAll(listRows(rows)));
      createReader(batch).readView(query, rows -> view.addAll(listRows(rows)));

      assertThat(versions).as("seed %d", seed).isEqualTo(expectedVersions);
      assertThat(view)
          .as("seed %d", seed)
          .isEqualTo(newest.values().stream().filter(row -> !row.deleted()).toList());
    }
  }

  @Test
  void readsEveryColumnInAppendOrder() {
    for (int seed = 0; seed < 10; seed++) {
      RecordBatch batch = TestRows.generateBatch(new SplittableRandom(seed), 20_000);
      List<Row> versions = new ArrayList<>();

      createReader(batch)
          .readInAppendOrder(Long.MAX_VALUE, rows -> versions.addAll(listRows(rows)));

      assertThat(versions)
          .as("seed %d", seed)
          .isEqualTo(
              listRows(batch).stream().sorted(Comparator.comparingLong(Row::ordinal)).toList());
    }
  }

  @Test
  void restoresAppendOrderOfSegmentsLargerThanTheHeapBudget() {
    int rowCount = 1_100_000;
    var random = new SplittableRandom(1);
    var builder = new RecordBatchBuilder(SCHEMA, rowCount);
    var expectedRecordIds = new LongArrayList();
    for (int row = 0; row < rowCount; row++) {
      long recordId = random.nextLong();
      long knownTime = random.nextLong();
      builder
          .addRow("A", random.nextLong(), recordId, knownTime, false)
          .setLong(1, random.nextLong());
      expectedRecordIds.add(recordId);
    }
    var recordIds = new LongArrayList();

    createReader(builder.build())
        .readInAppendOrder(
            Long.MAX_VALUE,
            rows -> recordIds.addElements(recordIds.size(), rows.recordIds(), 0, rows.rowCount()));

    assertThat(recordIds.toLongArray()).isEqualTo(expectedRecordIds.toLongArray());
    assertThat(directory.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void boundsEachBatchByTheLengthOfItsStrings() {
    int column =
        IntStream.range(0, SCHEMA.columns().size())
            .filter(index -> SCHEMA.columns().get(index).type() == ColumnType.STRING)
            .findFirst()
            .orElseThrow();
    var builder = new RecordBatchBuilder(SCHEMA);
    for (int row = 0; row < 30_000; row++) {
      builder.addRow("K" + row % 7, row, 0, row, false).setOrdinal(row);
      // The long strings are adjacent, so an average does not predict them.
      if (row >= 10_000 && row < 14_000 && row % 10 != 0) {
        builder.setString(column, row + "x".repeat(8_000));
      }
    }
    RecordBatch batch = builder.build();
    List<Row> versions = new ArrayList<>();
    Consumer<RecordBatch> consumer =
        rows -> {
          assertThat(
                  Stream.of(rows.columns().get(column).dictionary()).mapToInt(String::length).sum())
              .isLessThan(5 << 20);
          versions.addAll(listRows(rows));
        };

    createReader(batch).readInAppendOrder(Long.MAX_VALUE, consumer);
    assertThat(versions.equals(listRows(batch))).isTrue();
    versions.clear();
    createReader(batch)
        .readVersions(new RecordQuery(null, -1, Long.MAX_VALUE, Long.MAX_VALUE), consumer);
    assertThat(versions.equals(listRows(batch).stream().sorted(TestRows.SEGMENT_ORDER).toList()))
        .isTrue();
  }

  private DatasetReader createReader(RecordBatch batch) {
    Map<SegmentRef, Segment> segments = new HashMap<>();
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      var builder = new RecordBatchBuilder(SCHEMA);
      for (int row = index; row < batch.rowCount(); row += SEGMENT_COUNT) {
        builder.addRows(batch, row, row + 1);
      }
      EncodedSegment encoded = SegmentWriter.write(builder.build());
      segments.put(
          new SegmentRef(null, encoded.statistics()),
          Segment.open(encoded.bytes(), encoded.statistics()));
    }
    var scratchMemory = new ScratchMemory(directory.resolve("scratch"));
    return new DatasetReader(SCHEMA, List.copyOf(segments.keySet()), segments::get, scratchMemory);
  }

  @Test
  void readsWidenedSegmentWithEarlierSchema() {
    var builder = new RecordBatchBuilder(Schema.of(new Schema.Column("id", ColumnType.FLOAT64)));
    builder.addRow("A", 0, 0, 0, false).setDouble(0, 7);
    builder.addRow("A", 1, 0, 0, false).setDouble(0, 0x1p53);
    EncodedSegment encoded = SegmentWriter.write(builder.build());
    var reader =
        new DatasetReader(
            Schema.of(new Schema.Column("id", ColumnType.INT64)),
            List.of(new SegmentRef(null, encoded.statistics())),
            _ -> Segment.open(encoded.bytes(), encoded.statistics()),
            new ScratchMemory(directory));
    List<RecordBatch> batches = new ArrayList<>();

    reader.readInAppendOrder(1, batches::add);

    assertThat(batches).map(batch -> batch.columns().getFirst().getValue(0)).containsExactly(7L);
    assertThatThrownBy(() -> reader.readInAppendOrder(2, batches::add))
        .hasMessageContaining("not an exact int64");
  }
}
