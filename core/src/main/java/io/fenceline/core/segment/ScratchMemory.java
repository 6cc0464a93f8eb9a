package io.fenceline.core.segment;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Allocates memory outside the heap, in mapped files that are already unlinked. The space is freed
 * when the file's arena is closed or garbage collected, or the process ends. Thread-safe.
 */
public record ScratchMemory(Path directory, Supplier<Arena> arenas) implements SegmentAllocator {
  /** The JDK copies each write to a direct buffer of its size, and keeps that buffer. */
  private static final int WRITE_BYTE_COUNT = 256 << 10;

  /** Frees each file only at a garbage collection. */
  public ScratchMemory(Path directory) {
    this(directory, Arena::ofAuto);
  }

  public ScratchMemory withArena(Arena arena) {
    return new ScratchMemory(directory, () -> arena);
  }

  @Override
  public MemorySegment allocate(long byteCount, long byteAlignment) {
    return mapFile(new byte[WRITE_BYTE_COUNT], byteCount);
  }

  /** Returns a copy of {@code content}. */
  public MappedCopy mapCopy(byte[] content) {
    return new MappedCopy(mapFile(content, content.length), content);
  }

  /** Opens a copy of the segment {@code content}. */
  public Segment openSegment(byte[] content, SegmentStatistics statistics) {
    MappedCopy copy = mapCopy(content);
    return Segment.open(copy.getMemory(), statistics, copy::verifyContent);
  }

  /** Maps a new file that repeats {@code pattern} up to {@code byteCount}. */
  private MemorySegment mapFile(byte[] pattern, long byteCount) {
    try {
      checkSpace(DiskSpace.measure(Files.createDirectories(directory)), byteCount);
      Path file = Files.createTempFile(directory, "scratch", null);
      try (FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE)) {
        fillFile(channel, MemorySegment.ofArray(pattern), byteCount);
        return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arenas.get());
      }
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "Cannot spill %d bytes to %s: %s".formatted(byteCount, directory, e.getMessage()),
          e);
    }
  }

  private void checkSpace(DiskSpace space, long byteCount) {
    if (byteCount > space.getSpillAllowance()) {
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "Cannot spill %d bytes to %s: its disk's last %d MiB are kept for durable data. Free some space"
              .formatted(byteCount, directory, space.freeByteCount() >> 20));
    }
  }

  /**
   * Repeats {@code pattern} up to {@code byteCount}. Writing a file makes a full disk fail here,
   * and not at a later access to its mapping.
   */
  public static void fillFile(FileChannel channel, MemorySegment pattern, long byteCount)
      throws IOException {
    for (long position = 0; position < byteCount; ) {
      long offset = position % pattern.byteSize();
      long length =
          Math.min(byteCount - position, Math.min(pattern.byteSize() - offset, WRITE_BYTE_COUNT));
      position += channel.write(pattern.asSlice(offset, length).asByteBuffer());
    }
  }
}
