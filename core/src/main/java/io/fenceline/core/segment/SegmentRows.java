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
  private SegmentRows() {}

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
}
