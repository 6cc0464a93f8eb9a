package io.fenceline.core.segment;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts and encodes a batch as a {@link Segment}. It needs about 12 bytes of working memory a row.
 * The caller sizes its batches so that a segment fits in a blob.
 */
public final class SegmentWriter {
  public static final int MAX_ROW_COUNT = 1 << 24;

  private final RecordBatch batch;
  private final RowOrder order;
  private final long[] buffer;
  private final List<MemorySegment> sections = new ArrayList<>();

  private SegmentWriter(RecordBatch batch, int minRowCount) {
    if (batch.rowCount() < minRowCount || batch.rowCount() > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "rowCount=%d is outside [%d, %d]"
              .formatted(batch.rowCount(), minRowCount, MAX_ROW_COUNT));
    }
    this.batch = batch;
    order = RowOrder.of(batch);
    buffer = new long[batch.rowCount()];
  }

  /** Encodes rows with their own known times and ordinals, for an import or a compaction. */
  public static EncodedSegment write(RecordBatch batch) {
    return new SegmentWriter(batch, 1).encode(true);
  }

  /**
   * Encodes and opens the rows, possibly none, that {@code source} has in its view. Their strings
   * are INT64 indexes in the dictionaries of {@code stored}.
   */
  static Segment openConvertedRows(RecordBatch rows, SegmentStatistics source, Segment stored) {
    var writer = new SegmentWriter(rows, 0);
    LongRange ordinals = writer.addSections(true);
    List<Schema.Column> columns = new ArrayList<>();
    for (Schema.Column column : rows.schema().columns()) {
      int storedIndex = stored.getSchema().indexOf(column.name());
      writer.sections.set(
          SegmentIndex.getDictionarySection(columns.size()),
          stored.getColumn(storedIndex).getDictionary().memory());
      columns.add(stored.getSchema().columns().get(storedIndex));
    }
    writer.sections.set(
        SegmentIndex.SCHEMA_SECTION, SegmentIndex.encodeSchema(new Schema(columns)));
    SegmentStatistics statistics = writer.computeStatistics(ordinals, null);
    return Segment.open(
        Segment.FORMAT.joinSections(writer.sections),
        rows.rowCount() == 0 ? statistics.withBoundsOf(source) : statistics);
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
    return new SegmentWriter(unstamped, 1).encode(false);
  }

  /** Returns the range of the ordinals. */
  private LongRange addSections(boolean hasKnownTimes) {
    LongRange ordinals = LongRange.of(batch.ordinals(), 0, batch.rowCount());
    long[] header = {batch.rowCount(), ordinals.min()};
    sections.add(MemorySegment.ofArray(header));
    sections.add(SegmentIndex.encodeSchema(batch.schema()));
    sections.add(StringTable.encode(order.keys()).memory());
    sections.add(MemorySegment.ofArray(order.keyStarts()));
    sections.add(PackedLongsEncoder.encode(batch.eventTimes(), order.rows()));
    sections.add(PackedLongsEncoder.encode(batch.recordIds(), order.rows()));
    addVersions(hasKnownTimes);
    sections.add(PackedLongsEncoder.encode(batch.ordinals(), order.rows()));
    for (ValueColumn column : batch.columns()) {
      sections.addAll(ColumnEncoder.encode(column, order.rows(), buffer));
    }
    return ordinals;
  }

  private EncodedSegment encode(boolean hasKnownTimes) {
    LongRange ordinals = addSections(hasKnownTimes);
    StatedTimes stated = TimeColumns.describeRows(batch);
    // The conversion of a segment with superseded rows reads all its parts.
    boolean hasIndex = hasKnownTimes && (stated == null || !stated.hasSupersededRows());
    SegmentStatistics statistics = computeStatistics(ordinals, hasIndex ? addIndex() : null);
    byte[] bytes = Segment.FORMAT.joinSections(sections);
    return new EncodedSegment(
        bytes,
        hasKnownTimes
            ? statistics.withDescriptions(
                DelayHistogram.of(Segment.open(bytes, statistics)), stated)
            : statistics,
        KeySketch.of(order.keys()),
        !LongRange.of(batch.recordIds(), 0, batch.rowCount()).equals(new LongRange(0, 0)),
        findMaxRecordId(batch));
  }

  private static long findMaxRecordId(RecordBatch batch) {
    long maxId = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      long id = batch.recordIds()[row];
      maxId = AssignedIds.isReserved(id) ? Math.max(maxId, id) : maxId;
    }
    return maxId;
  }

  private SegmentIndex.@Nullable Reference addIndex() {
    if (sections.stream().mapToLong(MemorySegment::byteSize).sum()
        < SegmentIndex.MIN_SEGMENT_BYTE_COUNT) {
      return null;
    }
    byte[] index = SegmentIndex.encode(sections);
    sections.add(MemorySegment.ofArray(index));
    return new SegmentIndex.Reference(index.length, ContentHash.of(index));
  }

  private SegmentStatistics computeStatistics(
      LongRange ordinals, SegmentIndex.@Nullable Reference index) {
    LongRange eventTimes = LongRange.of(batch.eventTimes(), 0, batch.rowCount());
    LongRange knownTimes = LongRange.of(batch.knownTimes(), 0, batch.rowCount());
    return new SegmentStatistics(
        batch.rowCount(),
        order.keys().length,
        eventTimes.min(),
        eventTimes.max(),
        knownTimes.min(),
        knownTimes.max(),
        ordinals.min(),
        ordinals.max(),
        0,
        index,
        null,
        0,
        null,
        null);
  }

  private void addVersions(boolean hasKnownTimes) {
    BitSet deleted = ColumnEncoder.gatherFlags(batch.deleted(), order.rows());
    MemorySegment delays = hasKnownTimes ? encodeKnownDelays() : MemorySegment.ofArray(new byte[0]);
    BitSet late = hasKnownTimes ? new PackedLongs(delays).listExceptionRows() : new BitSet();
    IntToLongFunction knownTimes = row -> batch.knownTimes()[order.rows()[row]];
    sections.add(Bitmap.encode(deleted).memory());
    sections.add(delays);
    sections.add(RevisionIndex.encode(late, deleted, order.superseded(), knownTimes));
  }

  private MemorySegment encodeKnownDelays() {
    computeDelays(batch.knownTimes(), batch.eventTimes());
    return PackedLongsEncoder.encode(buffer, order.rows());
  }

  private void computeDelays(long[] knownTimes, long[] eventTimes) {
    for (int row = 0; row < buffer.length; row++) {
      buffer[row] = knownTimes[row] - eventTimes[row];
    }
  }
}
