package io.fenceline.engine.bars.live;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.SliceDecoder;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Collects the last versions of each key of some segments. Only {@link #loadIfNeeded} is
 * thread-safe.
 */
final class TailBuilder {
  /** Twice what a fold reads at first, because some versions are superseded. */
  private static final int ROWS_PER_KEY = 8;

  /** Bounds the versions with one event time that are kept beyond those. */
  private static final int MAX_ROWS_PER_KEY = 256;

  private static final int MAX_ROW_COUNT = 1 << 21;

  private final Map<String, Long> completeAfterTimes = new ConcurrentHashMap<>();
  private final Map<String, ColumnType> columnTypes = new LinkedHashMap<>();
  private final List<RecordBatch> batches = new ArrayList<>();
  private long rowCount;
  private long reducedRowCount;

  /** Loads a segment, unless its keys show that each of them has enough later rows. */
  Optional<Segment> loadIfNeeded(SegmentRef segment, SegmentLoader loader) {
    StringTable keys = completeAfterTimes.isEmpty() ? null : loader.loadKeys(segment);
    long lastTime = segment.statistics().maxEventTime();
    boolean isNeeded =
        keys == null
            || Arrays.stream(keys.toArray())
                .anyMatch(key -> completeAfterTimes.getOrDefault(key, Long.MIN_VALUE) < lastTime);
    return isNeeded ? Optional.of(loader.load(segment)) : Optional.empty();
  }

  /** Returns false if the keys are too many. */
  boolean tryAddSegment(Segment segment) {
    try {
      addRows(segment, false);
    } finally {
      segment.verifyReads();
    }
    if (rowCount > Math.max(MAX_ROW_COUNT / 8, 2 * reducedRowCount)) {
      addRows(openSegment(takeRows()), true);
      reducedRowCount = rowCount;
    }
    return reducedRowCount <= MAX_ROW_COUNT / 2;
  }

  boolean tryAddSnapshot(TailSnapshot snapshot) {
    if (snapshot.rows() == null) {
      return true;
    }
    Segment segment = openSegment(snapshot.rows());
    String[] keys = segment.getKeys().toArray();
    // A key that has none of its own rows after its time would lose that time.
    addRows(segment, true);
    for (int index = 0; index < keys.length; index++) {
      completeAfterTimes.merge(keys[index], snapshot.completeAfterTimes()[index], Math::max);
    }
    return rowCount <= 2L * MAX_ROW_COUNT;
  }

  TailSnapshot buildSnapshot(long endTime, long[] segmentIds) {
    addRows(openSegment(takeRows()), true);
    EncodedSegment rows = takeRows();
    long[] times =
        Arrays.stream(openSegment(rows).getKeys().toArray())
            .mapToLong(key -> completeAfterTimes.getOrDefault(key, Long.MIN_VALUE))
            .toArray();
    return new TailSnapshot(endTime, segmentIds, rows, times);
  }

  static Segment openSegment(EncodedSegment segment) {
    return Segment.open(segment.bytes(), segment.statistics());
  }

  /** Invariant: a key with a time in {@link #completeAfterTimes} has a row in {@link #batches}. */
  private void addRows(Segment segment, boolean keepsEveryKey) {
    var bounds = new IntArrayList();
    int count = 0;
    for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
      int toRow = segment.getKeyStart(keyIndex + 1);
      int fromRow = selectFirstRow(segment, keyIndex);
      if (fromRow < toRow || keepsEveryKey) {
        bounds.add(Math.min(fromRow, toRow - 1));
        count += toRow - bounds.topInt();
        bounds.add(toRow);
      }
    }
    if (count > 0) {
      Schema schema = segment.getSchema();
      schema
          .columns()
          .forEach(each -> columnTypes.merge(each.name(), each.type(), this::widenType));
      batches.add(
          SliceDecoder.decodeSlices(
              schema, List.of(new SegmentSlice(segment, bounds.toIntArray(), count))));
      rowCount += count;
    }
  }

  /** Returns the first of a key's rows to keep, and notes the time of those that it leaves out. */
  private int selectFirstRow(Segment segment, int keyIndex) {
    String key = segment.getKeys().getString(keyIndex);
    int toRow = segment.getKeyStart(keyIndex + 1);
    int fromRow =
        segment.findFirstRowAfter(keyIndex, completeAfterTimes.getOrDefault(key, Long.MIN_VALUE));
    if (toRow - fromRow > ROWS_PER_KEY) {
      PackedLongs eventTimes = segment.getEventTimes();
      long firstTime = eventTimes.get(toRow - ROWS_PER_KEY);
      int firstRow =
          Math.max(toRow - MAX_ROWS_PER_KEY, segment.findFirstRowAfter(keyIndex, firstTime - 1));
      if (firstRow > fromRow) {
        completeAfterTimes.put(key, eventTimes.get(firstRow - 1));
        return firstRow;
      }
    }
    return fromRow;
  }

  private ColumnType widenType(ColumnType left, ColumnType right) {
    return left == right ? left : ColumnType.FLOAT64;
  }

  private EncodedSegment takeRows() {
    List<Schema.Column> columns = new ArrayList<>();
    columnTypes.forEach((name, type) -> columns.add(new Schema.Column(name, type)));
    var builder = new RecordBatchBuilder(new Schema(columns), (int) rowCount);
    batches.forEach(builder::addBatch);
    batches.clear();
    rowCount = 0;
    return SegmentWriter.write(builder.build());
  }
}
