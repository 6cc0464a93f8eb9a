package io.fenceline.ingest.sort;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.MappedCopy;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds a job's temporary blocks of bytes: the first on the heap, and the rest in mapped files,
 * which closing deletes. Thread-safe; no block may be read during or after {@link #close}.
 */
public final class ScratchSpace implements AutoCloseable {
  static final long MAX_HEAP_BYTE_COUNT = 8 << 20;
  private static final long FILE_BYTE_COUNT = 128 << 20;

  /** The JDK copies each write to a native buffer, which at this size stays in the CPU's cache. */
  private static final int WRITE_BYTE_COUNT = 256 << 10;

  private record MappedFile(Path path, Arena arena) {}

  /** The unused end of a file. One thread holds it at a time, because the kernel locks the file. */
  private record FreeRange(Path path, MemorySegment mapping, long offset) {}

  private final Path directory;
  private final AtomicLong byteCount = new AtomicLong();
  private final Queue<MappedFile> files = new ConcurrentLinkedQueue<>();
  private final Queue<FreeRange> freeRanges = new ConcurrentLinkedQueue<>();
  private final Queue<MappedCopy> copies = new ConcurrentLinkedQueue<>();

  public ScratchSpace(Path directory) {
    this.directory = directory;
  }

  /** Returns a copy of {@code bytes}. */
  public MemorySegment storeBlock(byte[] bytes) {
    if (byteCount.addAndGet(bytes.length) <= MAX_HEAP_BYTE_COUNT) {
      return MemorySegment.ofArray(bytes.clone());
    }
    try {
      FreeRange range = freeRanges.poll();
      if (range == null || range.offset() + bytes.length > range.mapping().byteSize()) {
        range = createFile(Math.max(FILE_BYTE_COUNT, bytes.length));
      }
      writeBytes(range.path(), range.offset(), bytes);
      var copy = new MappedCopy(range.mapping().asSlice(range.offset(), bytes.length), bytes);
      copies.add(copy);
      freeRanges.add(new FreeRange(range.path(), range.mapping(), range.offset() + bytes.length));
      return copy.getMemory();
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The gateway cannot write a temporary file in %s: %s"
              .formatted(directory, e.getMessage()),
          e);
    }
  }

  /** Throws a retryable error if the disk has damaged a block. Call it after reading them. */
  public void verifyBlocks() {
    // Appending to an evicted page reads it from the disk without a page fault.
    // A stream that throws does not wait for its other threads, whose reads would fail close().
    long damagedCount =
        List.copyOf(copies).parallelStream().filter(copy -> !copy.isIntact()).count();
    if (damagedCount > 0) {
      throw new FencelineException(
          ErrorCode.BLOB_UNAVAILABLE,
          "The gateway's disk has damaged %d of the %d temporary blocks in %s"
              .formatted(damagedCount, copies.size(), directory));
    }
  }

  /** Deletes in parallel, because freeing cached pages takes about 0.2 s a gigabyte. */
  @Override
  public void close() {
    List.copyOf(files).parallelStream()
        .forEach(file -> {
          file.arena().close();
          Directories.deleteRecursively(file.path());
        });
  }

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arenas of all files.
  private FreeRange createFile(long fileByteCount) throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(directory), "scratch", null);
    var file = new MappedFile(path, Arena.ofShared());
    files.add(file);
    // Mapping extends the file with a hole, which takes no disk space.
    try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
      return new FreeRange(
          path, channel.map(FileChannel.MapMode.READ_ONLY, 0, fileByteCount, file.arena()), 0);
    }
  }

  private static void writeBytes(Path path, long offset, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      for (int index = 0; index < bytes.length; ) {
        // Aligned writes let the kernel cache the file in large pages.
        int maxLength = WRITE_BYTE_COUNT - (int) ((offset + index) % WRITE_BYTE_COUNT);
        int length = Math.min(bytes.length - index, maxLength);
        index += channel.write(ByteBuffer.wrap(bytes, index, length), offset + index);
      }
    }
  }
}
