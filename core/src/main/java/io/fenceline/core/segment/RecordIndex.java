package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.fenceline.core.ContentHash;
import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells which records a segment has, and in which columns they have a value. Its encoding omits the
 * values and known times, and is described in docs/formats/segments.md. Immutable.
 */
public final class RecordIndex {
  private static final SectionFormat FORMAT = new SectionFormat("FLRI", 1);
  private static final int DIGEST_BYTE_COUNT = 32;
  private static final int ROW_SECTION_COUNT = SegmentIndex.getFirstSection(0);

  private final Segment segment;
  private final int byteCount;

  /** For each column, the rows without a value. Null if {@link #segment} has its columns. */
  private final @Nullable List<MemorySegment> nullRows;

  private RecordIndex(Segment segment, int byteCount, @Nullable List<MemorySegment> nullRows) {
    this.segment = segment;
    this.byteCount = byteCount;
    this.nullRows = nullRows;
  }

  /** Answers from a whole segment. */
  public static RecordIndex of(Segment segment, int byteCount) {
    return new RecordIndex(segment, byteCount, null);
  }

  /** Returns the index of a blob's content, or nothing if that is not a segment. */
  public static Optional<byte[]> encode(byte[] content) {
    MemorySegment memory = MemorySegment.ofArray(content);
    if (!Segment.FORMAT.hasMagic(memory)) {
      return Optional.empty();
    }
    List<MemorySegment> source = Segment.FORMAT.splitSections(memory);
    List<MemorySegment> sections = new ArrayList<>(source.subList(0, ROW_SECTION_COUNT));
    sections.set(SegmentIndex.DELAY_SECTION, MemorySegment.NULL);
    int rowCount = (int) source.getFirst().get(JAVA_LONG_UNALIGNED, 0);
    var columns =
        SegmentIndex.decodeSchema(new StringTable(source.get(SegmentIndex.SCHEMA_SECTION)))
            .columns();
    for (int index = 0; index < columns.size(); index++) {
      int first = SegmentIndex.getFirstSection(index);
      var column = new SegmentColumn(columns.get(index).type(), each -> source.get(first + each));
      sections.add(column.findRowsWithoutValue(rowCount).memory());
    }
    byte[] bytes = FORMAT.joinSections(sections, DIGEST_BYTE_COUNT);
    byte[] digest = computeDigest(bytes, ContentHash.of(content));
    System.arraycopy(digest, 0, bytes, bytes.length - DIGEST_BYTE_COUNT, DIGEST_BYTE_COUNT);
    return Optional.of(bytes);
  }

  /** Tells whether {@code bytes} are the intact index of the segment with {@code segmentHash}. */
  public static boolean isIntact(byte[] bytes, ContentHash segmentHash) {
    return bytes.length > DIGEST_BYTE_COUNT
        && Arrays.equals(
            computeDigest(bytes, segmentHash),
            Arrays.copyOfRange(bytes, bytes.length - DIGEST_BYTE_COUNT, bytes.length));
  }

  /** Opens bytes that {@link #isIntact} has accepted. */
  public static RecordIndex open(byte[] bytes, SegmentStatistics statistics) {
    List<MemorySegment> stored = FORMAT.splitSections(MemorySegment.ofArray(bytes));
    List<MemorySegment> nullRows = stored.subList(ROW_SECTION_COUNT, stored.size() - 1);
    List<@Nullable MemorySegment> sections = new ArrayList<>(stored.subList(0, ROW_SECTION_COUNT));
    sections.set(SegmentIndex.DELAY_SECTION, null);
    sections.addAll(
        Collections.nCopies(
            SegmentIndex.getFirstSection(nullRows.size()) - ROW_SECTION_COUNT, null));
    return new RecordIndex(
        Segment.openSections(
            null, () -> sections, Long.MAX_VALUE, statistics.toStoredRows(), () -> {}),
        bytes.length,
        nullRows);
  }

  public int getByteCount() {
    return byteCount;
  }

  public StringTable getKeys() {
    return segment.getKeys();
  }

  /** As {@link Segment#findFirstRowAfter(int, long)}. */
  public int findFirstRowAfter(int keyIndex, long time) {
    return segment.findFirstRowAfter(keyIndex, time);
  }

  public PackedLongs getRecordIds() {
    return segment.getRecordIds();
  }

  public long getOrdinal(int row) {
    return segment.getOrdinal(row);
  }

  /** Returns false for a null, a number that is not finite, and a column that the segment lacks. */
  public boolean hasValue(String columnName, int row) {
    int index = segment.getSchema().indexOf(columnName);
    return index >= 0
        && (nullRows == null
            ? segment.getColumn(index).hasValue(row)
            : !new Bitmap(nullRows.get(index)).contains(row));
  }

  private static byte[] computeDigest(byte[] bytes, ContentHash segmentHash) {
    MessageDigest digest = ContentHash.createDigest();
    digest.update(segmentHash.toBytes());
    digest.update(bytes, 0, bytes.length - DIGEST_BYTE_COUNT);
    return digest.digest();
  }
}
