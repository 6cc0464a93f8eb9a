package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeColumnsTest {
  private static final Schema.Column TEXT = new Schema.Column("text", ColumnType.STRING);

  @Test
  void conversionKeepsStringsAndNullsOfTheVisibleRows() {
    EncodedSegment encoded = writeSegment(1);

    Segment visible = Segment.open(encoded.bytes(), encoded.statistics());
    Segment stated = Segment.open(encoded.bytes(), encoded.statistics().toStatedView(false));

    assertThat(visible.getSchema()).isEqualTo(Schema.of(TEXT));
    assertThat(readTexts(visible)).containsExactly("1", null, "3");
    assertThat(readTexts(stated)).containsExactly("0", "1", null, "3");
  }

  @Test
  void conversionCopiesLongStringsOnce() {
    EncodedSegment encoded = writeSegment(4 << 20);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();

    Segment.open(encoded.bytes(), encoded.statistics());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount)
        .isLessThan(2L * encoded.bytes().length);
  }

  /** The first row is superseded, and the third has no text. */
  private static EncodedSegment writeSegment(int textLength) {
    var rows = new RecordBatchBuilder(Schema.of(TimeColumns.SUPERSEDED_TIME, TEXT));
    for (int row = 0; row < 4; row++) {
      rows.addRow("A", row, 0, 10, false);
      if (row == 0) {
        rows.setLong(0, 10);
      }
      if (row != 2) {
        rows.setString(1, Integer.toString(row).repeat(textLength));
      }
    }
    return SegmentWriter.write(rows.build());
  }

  private static List<String> readTexts(Segment segment) {
    ValueColumn column = segment.readBatch().findColumn(TEXT);
    return IntStream.range(0, segment.getStatistics().rowCount())
        .mapToObj(
            row -> column.isNull(row) ? null : column.dictionary()[(int) column.values()[row]])
        .toList();
  }
}
