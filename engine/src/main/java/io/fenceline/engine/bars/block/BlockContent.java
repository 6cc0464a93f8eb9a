package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;
import java.util.List;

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
    int[] steps = revisions.listSteps();
    long[] header = {
      firstBar, isCumulative ? 1 : 0, revisions.getEarlierBarCount(), revisions.getBarBits()
    };
    List<MemorySegment> smallSections =
        List.of(
            MemorySegment.ofArray(header),
            keys.table().memory(),
            MemorySegment.ofArray(keys.hash().toBytes()),
            strings.memory(),
            MemorySegment.ofArray(keyUsage),
            MemorySegment.ofArray(rowStarts),
            MemorySegment.ofArray(steps),
            MemorySegment.ofArray(revisions.computeStepStarts(steps)));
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
}
