package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.SectionFormat;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The versioned bars of one aggregate or column over a range of bars, as one partition of all keys
 * or as one for each bucket of {@link #PARTITION_COUNT}. It is read in place from its encoding,
 * which docs/formats/bar-blocks.md specifies. Immutable and thread-safe.
 */
public final class BarBlock {
  static final SectionFormat FORMAT = new SectionFormat("FLBB", 7);
  static final SectionFormat PARTITIONED_FORMAT = new SectionFormat("FLBP", FORMAT.version());

  /** Equals the usual number of buckets of a column, each of which then reads one partition. */
  static final int PARTITION_COUNT = 16;

  /** The bars of an aggregate's block are at most 2^BAR_BITS. */
  static final int BAR_BITS = 7;

  static final int MAX_BAR_COUNT = 1 << BAR_BITS;
  public static final int MAX_KEY_COUNT = 1 << (Integer.SIZE - BAR_BITS);

  private final MemorySegment memory;
  private final List<BlockPartition> partitions;

  private BarBlock(MemorySegment memory) {
    this.memory = memory;
    partitions =
        PARTITIONED_FORMAT.hasMagic(memory)
            ? PARTITIONED_FORMAT.splitSections(memory).stream().map(BlockPartition::new).toList()
            : List.of(new BlockPartition(memory));
  }

  /** Inverts {@link #getMemory}, without copying. */
  public static BarBlock fromMemory(MemorySegment memory) {
    return new BarBlock(memory);
  }

  /** Returns the block's encoding, which the caller must not modify. */
  public MemorySegment getMemory() {
    return memory;
  }

  public int getByteCount() {
    return (int) memory.byteSize();
  }

  /** Returns the encoding of a block with at least the keys of {@code bucket}, without copying. */
  public MemorySegment getBucketMemory(KeyBucket bucket) {
    List<BlockPartition> selected = selectPartitions(bucket);
    return selected.size() == 1 ? selected.getFirst().getMemory() : memory;
  }

  boolean isPartitioned() {
    return partitions.size() > 1;
  }

  /** Tells whether it has any of the bars [firstBar, lastBar]. */
  boolean overlapsBars(long firstBar, long lastBar) {
    return partitions.getFirst().getFirstBar() <= lastBar
        && partitions.getFirst().getLastBar() >= firstBar;
  }

  /** Returns the partitions that can have keys of {@code bucket}. */
  List<BlockPartition> selectPartitions(KeyBucket bucket) {
    if (partitions.size() == 1 || bucket.count() == 1) {
      return partitions;
    }
    return IntStream.range(0, partitions.size())
        .filter(index -> bucket.overlaps(new KeyBucket(index, partitions.size())))
        .mapToObj(partitions::get)
        .toList();
  }
}
