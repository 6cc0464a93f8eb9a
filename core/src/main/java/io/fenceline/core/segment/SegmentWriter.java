package io.fenceline.core.segment;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Sorts and encodes a batch as a {@link Segment}. It needs about 25 bytes of working memory a row.
 * The caller sizes its batches so that a segment fits in a blob.
 */
public final class SegmentWriter {
  public static final int MAX_ROW_COUNT = 1 << 24;

  private final RecordBatch batch;
  private final RowOrder order;
  private final long[] buffer;
  private final List<MemorySegment> sections = new ArrayList<>();

  private SegmentWriter(RecordBatch batch) {
    if (batch.rowCount() < 1 || batch.rowCount() > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "rowCount=%d is outside [1, %d]".formatted(batch.rowCount(), MAX_ROW_COUNT));
    }
    this.batch = batch;
    order = RowOrder.of(batch);
    buffer = new long[batch.rowCount()];
  }

  /** Encodes rows with their own known times and ordinals, for an import or a compaction. */
  public static EncodedSegment write(RecordBatch batch) {
    return new SegmentWriter(batch).encode(true);
  }

  /**
   * Encodes a feed batch. The batch's known times and ordinals are ignored: the commit stamps the
   * known time, and the append order is the row order.
   */
  public static EncodedSegment writeFeedBatch(RecordBatch batch) {
    var unstamped =
        new RecordBatch(
            batch.schema(),
            batch.rowCount(),
            batch.keys(),
            batch.keyCodes(),
            batch.eventTimes(),
            batch.recordIds(),
            new long[batch.rowCount()],
            LongStream.range(0, batch.rowCount()).toArray(),
            batch.deleted(),
            batch.columns());
    return new SegmentWriter(unstamped).encode(false);
  }

  private EncodedSegment encode(boolean hasKnownTimes) {
    SegmentStatistics statistics = computeStatistics();
    long[] header = {batch.rowCount(), statistics.minOrdinal()};
    String[] schema =
        batch.schema().columns().stream()
            .flatMap(column -> Stream.of(column.name(), column.type().name()))
            .toArray(String[]::new);
    sections.add(MemorySegment.ofArray(header));
    sections.add(StringTable.encode(schema).memory());
    sections.add(StringTable.encode(order.keys()).memory());
    sections.add(MemorySegment.ofArray(order.keyStarts()));
    addVersions(addIdentities(), hasKnownTimes);
    sections.add(PackedLongsEncoder.encode(gather(batch.ordinals())));
    for (ValueColumn column : batch.columns()) {
      sections.addAll(ColumnEncoder.encode(column, order.rows(), gather(column.values())));
    }
    return new EncodedSegment(Segment.FORMAT.joinSections(sections), statistics);
  }

  private SegmentStatistics computeStatistics() {
    LongRange eventTimes = LongRange.of(batch.eventTimes(), 0, batch.rowCount());
    LongRange knownTimes = LongRange.of(batch.knownTimes(), 0, batch.rowCount());
    LongRange ordinals = LongRange.of(batch.ordinals(), 0, batch.rowCount());
    return new SegmentStatistics(
        batch.rowCount(),
        order.keys().length,
        eventTimes.min(),
        eventTimes.max(),
        knownTimes.min(),
        knownTimes.max(),
        ordinals.min(),
        ordinals.max());
  }

  /** Adds the event times and record ids, and returns the rows that the next row supersedes. */
  private BitSet addIdentities() {
    long[] recordIds = gather(batch.recordIds());
    sections.add(PackedLongsEncoder.encode(order.eventTimes()));
    sections.add(PackedLongsEncoder.encode(recordIds));
    BitSet superseded = findEqualSuccessors(order.eventTimes(), recordIds);
    for (int keyIndex = 1; keyIndex < order.keys().length; keyIndex++) {
      superseded.clear(order.keyStarts()[keyIndex] - 1);
    }
    return superseded;
  }

  private static BitSet findEqualSuccessors(long[] eventTimes, long[] recordIds) {
    var rows = new BitSet();
    for (int row = 0; row < eventTimes.length - 1; row++) {
      if (eventTimes[row] == eventTimes[row + 1] && recordIds[row] == recordIds[row + 1]) {
        rows.set(row);
      }
    }
    return rows;
  }

  private void addVersions(BitSet superseded, boolean hasKnownTimes) {
    BitSet deleted = ColumnEncoder.gatherFlags(batch.deleted(), order.rows());
    MemorySegment delays = hasKnownTimes ? encodeKnownDelays() : MemorySegment.ofArray(new byte[0]);
    BitSet late = hasKnownTimes ? new PackedLongs(delays).listExceptionRows() : new BitSet();
    IntToLongFunction knownTimes = row -> batch.knownTimes()[order.rows()[row]];
    sections.add(Bitmap.encode(deleted).memory());
    sections.add(delays);
    sections.add(RevisionIndex.encode(late, deleted, superseded, knownTimes));
  }

  private MemorySegment encodeKnownDelays() {
    long[] delays = gather(batch.knownTimes());
    subtractValues(delays, order.eventTimes());
    return PackedLongsEncoder.encode(delays);
  }

  private static void subtractValues(long[] values, long[] subtrahends) {
    for (int row = 0; row < values.length; row++) {
      values[row] -= subtrahends[row];
    }
  }

  /** Returns the shared buffer, filled with {@code values} in sorted row order. */
  private long[] gather(long[] values) {
    int[] rows = order.rows();
    for (int row = 0; row < buffer.length; row++) {
      buffer[row] = values[rows[row]];
    }
    return buffer;
  }
}
