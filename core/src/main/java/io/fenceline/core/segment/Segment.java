package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Record versions sorted by (key, event time, record id, known time, ordinal), read in place. The
 * format is in docs/formats/segments.md. A row's known time here is its time in the {@link
 * SegmentView} of the statistics.
 *
 * <p>Immutable and thread-safe. Opening costs neither time nor heap in proportion to the rows or
 * keys, unless {@link TimeColumns} must convert the rows. The bytes are trusted, because the caller
 * has verified their hash.
 */
public final class Segment {
  static final SectionFormat FORMAT = new SectionFormat("FLSG", 2);

  private final @Nullable MemorySegment memory;
  private final Runnable verifier;
  private final SegmentStatistics statistics;
  private final long ordinalOffset;
  private final long commitStamp;
  private final Schema schema;
  private final StringTable keys;
  private final MemorySegment keyStarts;
  private final @Nullable PackedLongs eventTimes;
  private final @Nullable PackedLongs recordIds;
  private final RevisionIndex revisionIndex;
  private final long maxUnindexedDelay;
  private final Bitmap deletedRows;
  private final boolean hasKnownDelays;
  private final @Nullable PackedLongs knownDelays;
  private final @Nullable PackedLongs ordinals;
  private final List<@Nullable SegmentColumn> columns = new ArrayList<>();

  private Segment(
      @Nullable MemorySegment memory,
      List<? extends @Nullable MemorySegment> sections,
      @Nullable Long maxCodedDelay,
      SegmentStatistics statistics,
      Runnable verifier) {
    this.memory = memory;
    this.verifier = verifier;
    this.statistics = statistics;
    IntFunction<MemorySegment> section = index -> requirePart(sections.get(index));
    long[] header = section.apply(0).toArray(JAVA_LONG_UNALIGNED);
    if (header[0] != statistics.rowCount()) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "Segment has rowCount=%d, but its catalog entry has %d"
              .formatted(header[0], statistics.rowCount()));
    }
    ordinalOffset = statistics.minOrdinal() - header[1];
    schema = SegmentIndex.decodeSchema(new StringTable(section.apply(1)));
    keys = new StringTable(section.apply(2));
    keyStarts = section.apply(3);
    eventTimes = sections.get(4) == null ? null : new PackedLongs(section.apply(4));
    recordIds =
        sections.get(5) == null
            ? null
            : new PackedLongs(section.apply(5), statistics.recordIdOffset());
    deletedRows = new Bitmap(section.apply(6));
    MemorySegment delays = sections.get(7);
    hasKnownDelays = delays == null || delays.byteSize() > 0;
    knownDelays = delays != null && hasKnownDelays ? new PackedLongs(delays) : null;
    commitStamp = statistics.getCommitStamp();
    revisionIndex =
        new RevisionIndex(
            section.apply(8), hasKnownDelays ? 0 : statistics.maxKnownTime(), commitStamp);
    maxUnindexedDelay =
        findMaxUnindexedDelay(
            statistics, delays == null ? requirePart(maxCodedDelay) : findMaxCodedDelay(delays));
    ordinals = sections.get(9) == null ? null : new PackedLongs(section.apply(9));
    for (Schema.Column column : schema.columns()) {
      int first = SegmentIndex.getFirstSection(columns.size());
      columns.add(
          sections.get(first) == null
              ? null
              : new SegmentColumn(column.type(), offset -> section.apply(first + offset)));
    }
  }

  /** Opens a segment with the ordinals and known time that {@code statistics} were stamped with. */
  public static Segment open(MemorySegment memory, SegmentStatistics statistics) {
    return open(memory, statistics, () -> {});
  }

  /** Opens a segment in a mapped file. {@code verifier} throws if the disk has damaged it. */
  public static Segment open(
      MemorySegment memory, SegmentStatistics statistics, Runnable verifier) {
    Function<SegmentStatistics, Segment> opener =
        each -> openSections(memory, () -> FORMAT.splitSections(memory), null, each, verifier);
    if (statistics.needsConversion()) {
      Segment stored = opener.apply(statistics.toStoredRows());
      // A segment of release 0.5.0 shows only here whether it has stated times.
      if (statistics.stated() != null
          || stored.schema.columns().contains(TimeColumns.STATED_TIME)) {
        return TimeColumns.convertSegment(stored, statistics);
      }
    }
    if (statistics.getView() == SegmentView.COMPLETE
        && statistics.getCommitStamp() != StatedTimes.NO_STAMP) {
      return openSections(
          memory,
          () -> TimeColumns.addStatedSections(opener.apply(statistics.toStoredRows())),
          null,
          statistics,
          verifier);
    }
    return opener.apply(statistics);
  }

  /**
   * If only some parts were loaded, {@code memory} and the other parts' sections are null. Without
   * the times, {@code maxCodedDelay} must be {@link #findMaxCodedDelay} of their delays.
   */
  static Segment openSections(
      @Nullable MemorySegment memory,
      Supplier<List<? extends @Nullable MemorySegment>> sections,
      @Nullable Long maxCodedDelay,
      SegmentStatistics statistics,
      Runnable verifier) {
    try {
      return new Segment(memory, sections.get(), maxCodedDelay, statistics, verifier);
    } catch (RuntimeException e) {
      verifier.run();
      throw e;
    }
  }

  public static Segment open(byte[] bytes, SegmentStatistics statistics) {
    return open(MemorySegment.ofArray(bytes), statistics);
  }

  /** Throws if a read so far may have seen damaged bytes. Call it before using what was read. */
  public void verifyReads() {
    verifier.run();
  }

  public MemorySegment getMemory() {
    return requirePart(memory);
  }

  public SegmentStatistics getStatistics() {
    return statistics;
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the keys, ascending. Each has at least one row. */
  public StringTable getKeys() {
    return keys;
  }

  /** Returns the first row of a key, or the row count if {@code keyIndex} is the key count. */
  public int getKeyStart(int keyIndex) {
    return keyStarts.getAtIndex(JAVA_INT_UNALIGNED, keyIndex);
  }

  /** Returns the first row of a key with an event time above {@code time}, or the key's end. */
  public int findFirstRowAfter(int keyIndex, long time) {
    return findFirstRowAfter(getKeyStart(keyIndex), getKeyStart(keyIndex + 1), time);
  }

  /** Returns the first of one key's rows [fromRow, toRow), at least one, after {@code time}. */
  public int findFirstRowAfter(int fromRow, int toRow, long time) {
    if (time >= statistics.maxEventTime()) {
      return toRow;
    }
    long firstTime =
        time < statistics.minEventTime() ? Long.MAX_VALUE : getEventTimes().get(fromRow);
    if (time < firstTime) {
      return fromRow;
    }
    // Interpolation lands near the row, which saves the cache misses of a search from the middle.
    double fraction = (double) (time - firstTime) / (statistics.maxEventTime() - firstTime);
    int hint = Math.clamp(fromRow + 1L + (int) (fraction * (toRow - fromRow)), fromRow + 1, toRow);
    return BinarySearch.findFirstNear(
        fromRow + 1, toRow, hint, row -> getEventTimes().get(row) > time);
  }

  /** Returns the index of the key of {@code row}, which is at least {@code minKeyIndex}. */
  public int findKeyIndex(int row, int minKeyIndex) {
    return BinarySearch.findFirstNear(
        minKeyIndex, keys.size(), minKeyIndex, each -> getKeyStart(each + 1) > row);
  }

  boolean hasKnownDelays() {
    return hasKnownDelays;
  }

  public long getKnownTime(int row) {
    return !hasKnownDelays
        ? statistics.maxKnownTime()
        : Math.max(commitStamp, getEventTimes().get(row) + requirePart(knownDelays).get(row));
  }

  public long getOrdinal(int row) {
    return requirePart(ordinals).get(row) + ordinalOffset;
  }

  public PackedLongs getEventTimes() {
    return requirePart(eventTimes);
  }

  public PackedLongs getRecordIds() {
    return requirePart(recordIds);
  }

  public RevisionIndex getRevisionIndex() {
    return revisionIndex;
  }

  /** Returns an upper bound, at least 0, of known time minus event time outside that index. */
  public long getMaxUnindexedDelay() {
    return maxUnindexedDelay;
  }

  public Bitmap getDeletedRows() {
    return deletedRows;
  }

  /** Returns null if the segment has no such column, which means that all its values are null. */
  public @Nullable SegmentColumn findColumn(String name) {
    int index = schema.indexOf(name);
    return index < 0 ? null : getColumn(index);
  }

  SegmentColumn getColumn(int index) {
    return requirePart(columns.get(index));
  }

  /**
   * Decodes the known times of the rows [fromRow, toRow) into {@code target} at {@code offset}.
   *
   * @param decodedEventTimes those rows' event times, also at {@code offset}
   */
  public void readKnownTimes(
      int fromRow, int toRow, long[] decodedEventTimes, long[] target, int offset) {
    int end = offset + toRow - fromRow;
    if (!hasKnownDelays) {
      Arrays.fill(target, offset, end, statistics.maxKnownTime());
      return;
    }
    requirePart(knownDelays).read(fromRow, toRow, target, offset);
    for (int index = offset; index < end; index++) {
      target[index] += decodedEventTimes[index];
    }
    if (commitStamp != StatedTimes.NO_STAMP) {
      for (int index = offset; index < end; index++) {
        target[index] = Math.max(commitStamp, target[index]);
      }
    }
  }

  /** Decodes the known time of every row. */
  public long[] readKnownTimes() {
    return SegmentRows.decodeKnownTimes(this);
  }

  /** Decodes the ordinals of the rows [fromRow, toRow) into {@code target} at {@code offset}. */
  public void readOrdinals(int fromRow, int toRow, long[] target, int offset) {
    requirePart(ordinals).read(fromRow, toRow, target, offset);
    for (int index = offset; index < offset + toRow - fromRow; index++) {
      target[index] += ordinalOffset;
    }
  }

  /** Decodes the ordinals of the first {@code count} of {@code rows}. */
  public void gatherOrdinals(int[] rows, int count, long[] target) {
    requirePart(ordinals).gather(rows, count, target);
    for (int index = 0; index < count; index++) {
      target[index] += ordinalOffset;
    }
  }

  /** Decodes every row, in segment order. */
  public RecordBatch readBatch() {
    return readBatch(0, statistics.rowCount());
  }

  /** Decodes the rows [fromRow, toRow), at least one, in segment order. */
  public RecordBatch readBatch(int fromRow, int toRow) {
    return SegmentRows.decodeBatch(this, fromRow, toRow);
  }

  /** Returns the UTF-8 bytes of the string values in {@code rows}, counting each use. */
  public long countStringBytes(int[] rows) {
    return IntStream.range(0, columns.size())
        .mapToLong(index -> getColumn(index).countStringBytes(rows))
        .sum();
  }

  /** Decodes the ascending {@code rows}. */
  public RecordBatch gatherBatch(int[] rows) {
    return SegmentRows.gatherBatch(this, rows);
  }

  /** Returns an upper bound of the delays that the revision index does not list as exceptions. */
  static long findMaxCodedDelay(MemorySegment delays) {
    return delays.byteSize() == 0 ? Long.MAX_VALUE : new PackedLongs(delays).getMaxCodedValue();
  }

  /** Returns what {@link #getMaxUnindexedDelay} does, without opening the segment. */
  public static long findMaxUnindexedDelay(SegmentStatistics statistics, long maxCodedDelay) {
    if (statistics.maxKnownTime() <= statistics.minEventTime()) {
      return 0;
    }
    long span = statistics.maxKnownTime() - statistics.minEventTime();
    if (span < 0) {
      return Long.MAX_VALUE; // The stored delays may have overflowed too.
    }
    long stamp = Math.max(statistics.getCommitStamp(), statistics.minEventTime());
    return Math.clamp(maxCodedDelay, stamp - statistics.minEventTime(), span);
  }

  private static <T> T requirePart(@Nullable T part) {
    return Objects.requireNonNull(part, "This part of the segment was not loaded");
  }
}
