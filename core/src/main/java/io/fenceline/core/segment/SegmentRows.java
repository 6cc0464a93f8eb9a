package io.fenceline.core.segment;

import io.fenceline.core.record.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decodes whole rows of a {@link Segment} onto the heap. Scans read its columns in place instead.
 */
final class SegmentRows {
  private static final int DECODED_ROW_COUNT = 2048;

  private SegmentRows() {}

  static long[] decodeKnownTimes(Segment segment) {
    long[] target = new long[segment.getStatistics().rowCount()];
    if (!segment.hasKnownDelays()) {
      Arrays.fill(target, segment.getStatistics().maxKnownTime());
      return target;
    }
    long[] eventTimes = new long[Math.min(target.length, DECODED_ROW_COUNT)];
    long[] knownTimes = new long[eventTimes.length];
    for (int fromRow = 0; fromRow < target.length; fromRow += eventTimes.length) {
      int count = Math.min(eventTimes.length, target.length - fromRow);
      segment.getEventTimes().read(fromRow, fromRow + count, eventTimes, 0);
      segment.readKnownTimes(fromRow, fromRow + count, eventTimes, knownTimes, 0);
      System.arraycopy(knownTimes, 0, target, fromRow, count);
    }
    return target;
  }

  static RecordBatch decodeBatch(Segment segment, int fromRow, int toRow) {
    int rowCount = toRow - fromRow;
    int[] keyCodes = new int[rowCount];
    List<String> batchKeys = new ArrayList<>();
    int keyIndex = segment.findKeyIndex(fromRow, 0);
    for (int row = fromRow; row < toRow; keyIndex++) {
      int end = Math.min(toRow, segment.getKeyStart(keyIndex + 1));
      Arrays.fill(keyCodes, row - fromRow, end - fromRow, batchKeys.size());
      batchKeys.add(segment.getKeys().getString(keyIndex));
      row = end;
    }
    var batch =
        new RecordBatch(
            segment.getSchema(),
            rowCount,
            batchKeys.toArray(String[]::new),
            keyCodes,
            new long[rowCount],
            new long[rowCount],
            new long[rowCount],
            new long[rowCount],
            segment.getDeletedRows().toArray(fromRow, toRow),
            IntStream.range(0, segment.getSchema().columns().size())
                .mapToObj(index -> segment.getColumn(index).readValues(fromRow, toRow))
                .toList());
    segment.getEventTimes().read(fromRow, toRow, batch.eventTimes(), 0);
    segment.getRecordIds().read(fromRow, toRow, batch.recordIds(), 0);
    segment.readKnownTimes(fromRow, toRow, batch.eventTimes(), batch.knownTimes(), 0);
    segment.readOrdinals(fromRow, toRow, batch.ordinals(), 0);
    return batch;
  }

  static RecordBatch gatherBatch(Segment segment, int[] rows) {
    int[] keyCodes = new int[rows.length];
    List<String> batchKeys = new ArrayList<>();
    for (int index = 0, keyIndex = 0, keyEnd = 0; index < rows.length; index++) {
      if (rows[index] >= keyEnd) {
        keyIndex = segment.findKeyIndex(rows[index], keyIndex);
        keyEnd = segment.getKeyStart(keyIndex + 1);
        batchKeys.add(segment.getKeys().getString(keyIndex));
      }
      keyCodes[index] = batchKeys.size() - 1;
    }
    var batch =
        new RecordBatch(
            segment.getSchema(),
            rows.length,
            batchKeys.toArray(String[]::new),
            keyCodes,
            new long[rows.length],
            new long[rows.length],
            IntStream.of(rows).mapToLong(segment::getKnownTime).toArray(),
            new long[rows.length],
            segment.getDeletedRows().gather(rows),
            IntStream.range(0, segment.getSchema().columns().size())
                .mapToObj(index -> segment.getColumn(index).gatherValues(rows))
                .toList());
    segment.getEventTimes().gather(rows, rows.length, batch.eventTimes());
    segment.getRecordIds().gather(rows, rows.length, batch.recordIds());
    segment.gatherOrdinals(rows, rows.length, batch.ordinals());
    return batch;
  }
}
