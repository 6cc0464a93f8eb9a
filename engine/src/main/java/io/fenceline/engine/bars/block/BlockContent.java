package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The parts of a {@link BlockPartition} before they are encoded.
 *
 * @param rowStarts each bar's first word, and then the word count
 * @param keyUsage the words of {@link KeyUsage}; empty for an aggregate
 */
record BlockContent(
    long firstBar,
    boolean isCumulative,
    BlockKeys keys,
    StringTable strings,
    int[] rowStarts,
    RevisionEncoder revisions,
    long[] keyUsage) {
  /** An encoding that is complete once its section of {@code rows} has been filled. */
  record Encoding(MemorySegment memory, BlockSection rows) {}

  Encoding startEncoding() {
    List<MemorySegment> smallSections = listSmallSections(RowSection.NO_DIVISOR, new long[0]);
    byte[] bytes =
        BarBlock.FORMAT.joinSections(
            smallSections,
            (long) Long.BYTES * rowStarts[rowStarts.length - 1],
            (long) Integer.BYTES * revisions.getRevisionCount(),
            (long) Double.BYTES * revisions.getRevisionCount());
    List<BlockSection> largeSections =
        BarBlock.FORMAT.splitSections(MemorySegment.ofArray(bytes)).stream()
            .skip(smallSections.size())
            .map(BlockSection::new)
            .toList();
    revisions.writeRevisions(largeSections.get(1), largeSections.get(2));
    return new Encoding(MemorySegment.ofArray(bytes), largeSections.getFirst());
  }

  /** Returns a complete {@code encoding}, or a copy whose values take 4 bytes if they fit. */
  MemorySegment packValues(Encoding encoding) {
    Optional<RowSection.Packed> packed =
        isCumulative
            ? Optional.empty()
            : RowSection.packRows(encoding.rows, rowStarts, keys.table().size());
    if (packed.isEmpty()) {
      return encoding.memory;
    }
    List<MemorySegment> sections =
        new ArrayList<>(listSmallSections(packed.get().divisor(), packed.get().bitmaps()));
    sections.add(MemorySegment.ofArray(packed.get().codes()));
    BarBlock.FORMAT.splitSections(encoding.memory).stream()
        .skip(sections.size())
        .forEach(sections::add);
    return MemorySegment.ofArray(BarBlock.FORMAT.joinSections(sections));
  }

  private List<MemorySegment> listSmallSections(long divisor, long[] bitmaps) {
    int[] steps = revisions.listSteps();
    long[] header = {
      firstBar,
      isCumulative ? 1 : 0,
      revisions.getEarlierBarCount(),
      revisions.getBarBits(),
      divisor
    };
    return List.of(
        MemorySegment.ofArray(header),
        keys.table().memory(),
        MemorySegment.ofArray(keys.hash().toBytes()),
        strings.memory(),
        MemorySegment.ofArray(keyUsage),
        MemorySegment.ofArray(rowStarts),
        MemorySegment.ofArray(steps),
        MemorySegment.ofArray(revisions.computeStepStarts(steps)),
        MemorySegment.ofArray(bitmaps));
  }
}
