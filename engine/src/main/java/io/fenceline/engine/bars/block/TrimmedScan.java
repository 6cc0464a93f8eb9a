package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.StringTable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Computes the blocks of segments that cannot all be held at once. It reads them one by one, and of
 * those before the first bar it keeps only each key's last rows. Not thread-safe.
 */
public final class TrimmedScan {
  private static final int INITIAL_KEY_ROW_COUNT = 4;
  private static final int KEY_ROW_GROWTH_FACTOR = 64;

  private final SegmentLoader loader;
  private final Arena arena;
  private final long maxByteCount;
  private final Map<SegmentRef, Segment> copies = new HashMap<>();
  private long byteCount;

  private TrimmedScan(SegmentLoader loader, Arena arena, long maxByteCount) {
    this.loader = loader;
    this.arena = arena;
    this.maxByteCount = maxByteCount;
  }

  /**
   * As {@link BarBlockComputer#computeBlocks}, which it repeats with more rows if a key needs them.
   *
   * @param loader returns whole, verified segments
   * @param maxByteCount the most native memory for the rows that it keeps
   */
  public static List<BarBlock> computeBlocks(
      BarBlockGroup group, SegmentLoader loader, long maxByteCount, ScanReserver reserver) {
    long keyRowCount = INITIAL_KEY_ROW_COUNT;
    while (true) {
      try (Arena arena = Arena.ofConfined()) {
        return new TrimmedScan(loader, arena, maxByteCount).scanGroup(group, keyRowCount, reserver);
      } catch (KeyCutoffs.MissingRowsException _) {
        keyRowCount *= KEY_ROW_GROWTH_FACTOR;
      }
    }
  }

  private List<BarBlock> scanGroup(BarBlockGroup group, long keyRowCount, ScanReserver reserver) {
    BarBlockGroup.Extent extent = group.extent();
    long startTime = group.createRange().getStartTime(0);
    Map<String, KeyCutoffs> cutoffsByName = new HashMap<>();
    Map<String, List<SegmentRef>> keptSegments = new HashMap<>();
    extent
        .segments()
        .forEach((name, segments) -> {
          var cutoffs = new KeyCutoffs(keyRowCount);
          copySegments(segments, startTime, cutoffs);
          cutoffsByName.put(name, cutoffs);
          keptSegments.put(name, segments.stream().filter(copies::containsKey).toList());
        });
    var trimmed =
        new BarBlockGroup.Extent(
            extent.firstBar(), extent.barCount(), extent.horizon(), extent.bucket(), keptSegments);
    return BarBlockComputer.computeBlocks(
        new BarBlockGroup(group.aggregates(), group.schedule(), trimmed),
        segment -> requireNonNull(copies.get(segment)),
        cutoffsByName,
        reserver);
  }

  private void copySegments(List<SegmentRef> segments, long startTime, KeyCutoffs cutoffs) {
    Comparator<SegmentRef> order =
        Comparator.comparingLong(each -> each.statistics().maxEventTime());
    for (SegmentRef reference : segments.stream().sorted(order.reversed()).toList()) {
      if (reference.statistics().maxEventTime() > startTime) {
        addCopy(reference, loader.load(reference));
      } else {
        trimSegment(reference, cutoffs).ifPresent(segment -> addCopy(reference, segment));
      }
    }
  }

  private Optional<Segment> trimSegment(SegmentRef reference, KeyCutoffs cutoffs) {
    StringTable keys = loader.loadKeys(reference);
    if (keys != null && !cutoffs.needsSegment(keys, reference.statistics().maxEventTime())) {
      return Optional.empty();
    }
    SegmentSlice slice = cutoffs.selectRows(loader.load(reference));
    if (slice.rowCount() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        slice.rowCount() == slice.segment().getStatistics().rowCount()
            ? slice.segment()
            : SmallSegments.encodeSlices(List.of(slice)));
  }

  private void addCopy(SegmentRef reference, Segment segment) {
    MemorySegment content = segment.getMemory();
    byteCount += content.byteSize();
    if (byteCount > maxByteCount) {
      // A worker whose disk has room can compute the same blocks.
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The worker's disk has no room to cache segments, and the records that one scan needs exceed its %d MiB of memory for them. Free some space"
              .formatted(maxByteCount >> 20));
    }
    MemorySegment copy = arena.allocate(content.byteSize()).copyFrom(content);
    copies.put(reference, Segment.open(copy, segment.getStatistics(), () -> {}));
  }
}
