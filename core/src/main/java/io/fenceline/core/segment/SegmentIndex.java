package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.util.Objects.requireNonNull;

import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last section of a large segment, with which a reader fetches and verifies only some parts:
 * the rows' keys and revisions, their times, their ids, and each value column. Immutable.
 */
public final class SegmentIndex {
  /** A smaller segment costs less to fetch whole. */
  static final int MIN_SEGMENT_BYTE_COUNT = 2 << 20;

  private static final SectionFormat FORMAT = new SectionFormat("FLSI", 1);
  static final int SCHEMA_SECTION = 1;
  static final int DELAY_SECTION = 7;
  private static final int[] BASE_SECTIONS = {0, 1, 2, 3, 6, 8};
  private static final int[] TIME_SECTIONS = {4, DELAY_SECTION};
  private static final int[] BASE_AND_TIME_SECTIONS = {0, 1, 2, 3, 4, 6, DELAY_SECTION, 8};
  private static final int[] KEY_SECTIONS = {2};
  private static final int[] ID_SECTIONS = {5, 9};
  private static final int FIRST_COLUMN_SECTION = 10;
  private static final int SECTIONS_PER_COLUMN = 4;
  private static final int BASE_PART = -2;
  private static final int TIME_PART = -1;
  private static final int BASE_AND_TIME_PART = 0;
  private static final int ID_PART = 1;
  private static final int KEY_PART = 2;
  private static final int FIRST_COLUMN_PART = 3;

  /**
   * What the catalog records of an index, which is the last {@code byteCount} bytes of its blob.
   */
  public record Reference(int byteCount, ContentHash contentHash) {}

  /** Some sections with their padding. {@code checksum} is the CRC-32C of their concatenation. */
  public record Part(int number, List<ByteRange> ranges, int checksum) {
    public int getByteCount() {
      return ranges.stream().mapToInt(ByteRange::byteCount).sum();
    }

    public boolean hasContent(byte[] content) {
      return content.length == getByteCount()
          && (int) MappedCopy.computeChecksum(MemorySegment.ofArray(content)) == checksum;
    }
  }

  /** Describes the times apart from the other sections that every scan reads. */
  private record Split(int baseChecksum, int timeChecksum, long maxCodedDelay) {}

  private final @Nullable Split split;
  private final int[] lengths;
  private final int[] checksums;
  private final Schema schema;
  private final long[] offsets;

  /** Opens verified bytes. */
  public SegmentIndex(byte[] bytes) {
    List<MemorySegment> sections = FORMAT.splitSections(MemorySegment.ofArray(bytes));
    lengths = sections.get(0).toArray(JAVA_INT_UNALIGNED);
    checksums = sections.get(1).toArray(JAVA_INT_UNALIGNED);
    schema = decodeSchema(new StringTable(sections.get(2)));
    long[] words = sections.size() > 3 ? sections.get(3).toArray(JAVA_LONG_UNALIGNED) : null;
    split = words == null ? null : new Split((int) words[0], (int) words[1], words[2]);
    offsets =
        SectionFormat.computeOffsets(
            IntStream.concat(IntStream.of(lengths), IntStream.of(bytes.length))
                .asLongStream()
                .toArray());
  }

  /** Returns the index that follows {@code sections}. */
  static byte[] encode(List<MemorySegment> sections) {
    int[] lengths = sections.stream().mapToInt(section -> (int) section.byteSize()).toArray();
    int[] checksums =
        new int[FIRST_COLUMN_PART + (lengths.length - FIRST_COLUMN_SECTION) / SECTIONS_PER_COLUMN];
    Arrays.setAll(checksums, part -> computeChecksum(sections, listSections(part)));
    long[] split = {
      computeChecksum(sections, BASE_SECTIONS),
      computeChecksum(sections, TIME_SECTIONS),
      Segment.findMaxCodedDelay(sections.get(DELAY_SECTION))
    };
    return FORMAT.joinSections(
        List.of(
            MemorySegment.ofArray(lengths),
            MemorySegment.ofArray(checksums),
            sections.get(SCHEMA_SECTION),
            MemorySegment.ofArray(split)));
  }

  /**
   * Lists the parts that a scan reads of these columns, of which some may not exist.
   *
   * @param readsTimes given an upper bound of the delays of unindexed rows, tells whether the scan
   *     reads the rows' event times and known times
   */
  public List<Part> listParts(
      Collection<String> columnNames, boolean includesIds, LongPredicate readsTimes) {
    IntStream baseParts =
        split == null
            ? IntStream.of(BASE_AND_TIME_PART)
            : readsTimes.test(split.maxCodedDelay)
                ? IntStream.of(BASE_PART, TIME_PART)
                : IntStream.of(BASE_PART);
    IntStream columnParts =
        columnNames.stream()
            .mapToInt(schema::indexOf)
            .filter(index -> index >= 0)
            .map(index -> FIRST_COLUMN_PART + index);
    return IntStream.concat(
            includesIds ? IntStream.concat(baseParts, IntStream.of(ID_PART)) : baseParts,
            columnParts)
        .mapToObj(this::getPart)
        .toList();
  }

  /** Returns the part that is only the segment's table of keys. */
  public Part getKeyPart() {
    return getPart(KEY_PART);
  }

  /** Returns the part with the keys, revisions and times of the rows, but no id or value. */
  public Part getBaseAndTimePart() {
    return getPart(BASE_AND_TIME_PART);
  }

  /** Opens a segment that throws when a reader needs a part that {@code contents} lack. */
  public Segment openParts(
      Map<Part, MemorySegment> contents, SegmentStatistics statistics, Runnable verifier) {
    List<@Nullable MemorySegment> sections = new ArrayList<>();
    IntStream.of(lengths).forEach(_ -> sections.add(null));
    contents.forEach((part, content) -> {
      long offset = 0;
      for (int section : listSections(part.number)) {
        sections.set(section, content.asSlice(offset, lengths[section]));
        offset += SectionFormat.align(lengths[section]);
      }
    });
    return Segment.openSections(
        null, () -> sections, split == null ? null : split.maxCodedDelay, statistics, verifier);
  }

  private Part getPart(int number) {
    return new Part(
        number,
        IntStream.of(listSections(number))
            .filter(section -> lengths[section] > 0)
            .mapToObj(section ->
                new ByteRange((int) offsets[section], (int) SectionFormat.align(lengths[section])))
            .toList(),
        switch (number) {
          case BASE_PART -> requireNonNull(split).baseChecksum;
          case TIME_PART -> requireNonNull(split).timeChecksum;
          default -> checksums[number];
        });
  }

  private static int[] listSections(int part) {
    int first = getFirstSection(part - FIRST_COLUMN_PART);
    return switch (part) {
      case BASE_PART -> BASE_SECTIONS;
      case TIME_PART -> TIME_SECTIONS;
      case BASE_AND_TIME_PART -> BASE_AND_TIME_SECTIONS;
      case ID_PART -> ID_SECTIONS;
      case KEY_PART -> KEY_SECTIONS;
      default -> IntStream.range(first, first + SECTIONS_PER_COLUMN).toArray();
    };
  }

  private static int computeChecksum(List<MemorySegment> sections, int[] indexes) {
    var crc = new CRC32C();
    byte[] chunk = new byte[64 << 10];
    for (int index : indexes) {
      MemorySegment section = sections.get(index);
      for (long offset = 0; offset < section.byteSize(); offset += chunk.length) {
        int length = (int) Math.min(chunk.length, section.byteSize() - offset);
        MemorySegment.copy(section, offset, MemorySegment.ofArray(chunk), 0, length);
        crc.update(chunk, 0, length);
      }
      crc.update(new byte[(int) (SectionFormat.align(section.byteSize()) - section.byteSize())]);
    }
    return (int) crc.getValue();
  }

  static int getDictionarySection(int columnIndex) {
    return getFirstSection(columnIndex + 1) - 1;
  }

  static int getFirstSection(int columnIndex) {
    return FIRST_COLUMN_SECTION + SECTIONS_PER_COLUMN * columnIndex;
  }

  static MemorySegment encodeSchema(Schema schema) {
    return StringTable.encode(
            schema.columns().stream()
                .flatMap(column -> Stream.of(column.name(), column.type().name()))
                .toArray(String[]::new))
        .memory();
  }

  static Schema decodeSchema(StringTable namesAndTypes) {
    List<Schema.Column> columns = new ArrayList<>();
    for (int index = 0; index < namesAndTypes.size(); index += 2) {
      ColumnType type = ColumnType.valueOf(namesAndTypes.getString(index + 1));
      columns.add(new Schema.Column(namesAndTypes.getString(index), type));
    }
    return new Schema(columns);
  }
}
