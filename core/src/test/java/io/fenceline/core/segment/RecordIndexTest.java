package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordIndexTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("raw", ColumnType.FLOAT64),
          new Schema.Column("scaled", ColumnType.FLOAT64),
          new Schema.Column("venue", ColumnType.STRING));

  /** The larger segment has a {@link SegmentIndex} after its columns. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200_000})
  void answersAsTheWholeSegmentDoes(int rowCount) {
    EncodedSegment encoded = createSegment(rowCount);
    SegmentStatistics statistics = encoded.statistics().shiftOrdinals(7).withRecordIdOffset(9);
    Segment segment = Segment.open(encoded.bytes(), statistics);
    var values = segment.readBatch().columns();

    byte[] bytes = RecordIndex.encode(encoded.bytes()).orElseThrow();

    assertThat(bytes.length).isLessThan(encoded.bytes().length);
    for (RecordIndex index :
        List.of(RecordIndex.open(bytes, statistics), RecordIndex.of(segment, 0))) {
      assertThat(index.getKeys().toArray()).isEqualTo(segment.getKeys().toArray());
      for (int row = 0; row < rowCount; row += 1 + rowCount / 1_000) {
        int key = segment.findKeyIndex(row, 0);
        long time = segment.getEventTimes().get(row);
        assertThat(index.findFirstRowAfter(key, time))
            .isEqualTo(segment.findFirstRowAfter(key, time));
        assertThat(index.getRecordIds().get(row)).isEqualTo(segment.getRecordIds().get(row));
        assertThat(index.getOrdinal(row)).isEqualTo(segment.getOrdinal(row));
        assertThat(index.hasValue("absent", row)).isFalse();
        for (int column = 0; column < values.size(); column++) {
          Object value = values.get(column).getValue(row);
          assertThat(index.hasValue(SCHEMA.columns().get(column).name(), row))
              .isEqualTo(value instanceof Double number ? Double.isFinite(number) : value != null);
        }
      }
    }
  }

  @Test
  void isIntactOnlyIfUnchangedAndOfTheSameSegment() {
    byte[] content = createSegment(10).bytes();
    byte[] bytes = RecordIndex.encode(content).orElseThrow();

    assertThat(RecordIndex.isIntact(bytes, ContentHash.of(content))).isTrue();
    assertThat(RecordIndex.isIntact(bytes, ContentHash.ZERO)).isFalse();
    assertThat(RecordIndex.isIntact(new byte[0], ContentHash.of(content))).isFalse();
    bytes[bytes.length / 2]++;
    assertThat(RecordIndex.isIntact(bytes, ContentHash.of(content))).isFalse();
    assertThat(RecordIndex.encode(new byte[100])).isEmpty();
  }

  private static EncodedSegment createSegment(int rowCount) {
    var random = new SplittableRandom(rowCount);
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 0; row < rowCount; row++) {
      long time = random.nextLong(1_000);
      rows.addRow("K" + random.nextInt(20), time, random.nextInt(50), time + row, false);
      if (random.nextBoolean()) {
        rows.setDouble(0, random.nextInt(5) == 0 ? Double.POSITIVE_INFINITY : random.nextDouble());
      }
      if (random.nextBoolean()) {
        rows.setDouble(1, random.nextInt(1_000) / 100.0).setString(2, "V" + random.nextInt(3));
      }
    }
    return SegmentWriter.write(rows.build());
  }
}
