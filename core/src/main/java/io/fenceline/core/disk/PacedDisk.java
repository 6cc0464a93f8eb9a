package io.fenceline.core.disk;

import io.fenceline.core.Urgency;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/**
 * Writes and reads the bulk data of one directory in pieces, each of which waits for its turn in
 * the {@link DeviceQueue}. It leaves no dirty pages. Thread-safe.
 */
public final class PacedDisk {
  /** The alignment of direct I/O. */
  public static final int BLOCK_BYTE_COUNT = 4 << 10;

  /** Takes a disk about a millisecond. */
  public static final int PIECE_BYTE_COUNT = 1 << 20;

  private static final int COPY_BYTE_COUNT = 128 << 10;

  /** Whether bytes pass through the page cache. */
  public enum Caching {
    /** Takes no memory and less CPU time. A file system without direct I/O uses its cache. */
    DIRECT,
    /** Leaves clean pages, for bytes that are soon read or mapped. */
    PAGE_CACHE
  }

  /** Opens files and directories as {@link FileChannel#open(Path, OpenOption...)} does. */
  public interface FileLayer {
    FileChannel openChannel(Path path, OpenOption... options) throws IOException;
  }

  private final Path directory;
  private final FileLayer fileLayer;
  private final DeviceQueue queue;
  private final boolean hasDirectIo;
  private final Deque<ByteBuffer> freeBuffers = new ConcurrentLinkedDeque<>();
  private final Map<Urgency, Long> writtenByteCounts = new ConcurrentHashMap<>();

  /** {@code directory} must exist. */
  public PacedDisk(Path directory) throws IOException {
    this(directory, FileChannel::open);
  }

  public PacedDisk(Path directory, FileLayer fileLayer) throws IOException {
    this.directory = directory;
    this.fileLayer = fileLayer;
    queue = new DeviceQueue(DeviceTable.forDirectory(directory), System::nanoTime);
    hasDirectIo = probeDirectIo();
  }

  public Path getDirectory() {
    return directory;
  }

  /** Creates a file, whose name is durable after {@link #syncDirectory}. */
  public PacedFile createFile(Path path, Caching caching, Urgency urgency) throws IOException {
    boolean isDirect = isDirect(caching);
    return new PacedFile(
        this,
        openChannel(path, isDirect, StandardOpenOption.WRITE, StandardOpenOption.CREATE_NEW),
        isDirect,
        urgency);
  }

  public void syncDirectory() throws IOException {
    try (FileChannel channel = fileLayer.openChannel(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Copies a range of a file at background urgency. Bytes past the file's end are omitted. */
  public void copyRange(Path path, long offset, int byteCount, Caching caching, OutputStream output)
      throws IOException {
    long arrivalNanos = System.nanoTime();
    ByteBuffer buffer = takeBuffer();
    byte[] bytes = new byte[Math.min(byteCount, COPY_BYTE_COUNT)];
    try (FileChannel channel = openChannel(path, isDirect(caching), StandardOpenOption.READ)) {
      long endOffset = offset + byteCount;
      for (long position = offset; position < endOffset; ) {
        long start = position - position % BLOCK_BYTE_COUNT;
        buffer.clear().limit((int) Math.min(PIECE_BYTE_COUNT, alignUp(endOffset) - start));
        long readEnd;
        try (var _ = queue.startRequest(Urgency.BACKGROUND, buffer.limit(), arrivalNanos)) {
          readEnd = Math.min(endOffset, start + channel.read(buffer, start));
        }
        if (readEnd <= position) {
          return;
        }
        for (int length; position < readEnd; position += length) {
          length = (int) Math.min(bytes.length, readEnd - position);
          buffer.get((int) (position - start), bytes, 0, length);
          output.write(bytes, 0, length);
        }
      }
    } finally {
      releaseBuffer(buffer);
    }
  }

  /** Waits for the turn to free one piece's blocks, which ends when the result is closed. */
  public Closeable startDiscard() {
    return queue.startRequest(Urgency.BACKGROUND, PIECE_BYTE_COUNT, System.nanoTime());
  }

  DeviceQueue getQueue() {
    return queue;
  }

  public long getWrittenByteCount(Urgency urgency) {
    return writtenByteCounts.getOrDefault(urgency, 0L);
  }

  void recordWrite(Urgency urgency, long byteCount) {
    writtenByteCounts.merge(urgency, byteCount, Long::sum);
  }

  /** Returns the least multiple of {@link #BLOCK_BYTE_COUNT} that is at least {@code offset}. */
  public static long alignUp(long offset) {
    return Math.ceilDiv(offset, BLOCK_BYTE_COUNT) * BLOCK_BYTE_COUNT;
  }

  /** Returns an empty buffer for one piece. In small pages, a piece would take two requests. */
  ByteBuffer takeBuffer() {
    ByteBuffer buffer = freeBuffers.pollFirst();
    if (buffer != null) {
      return buffer.clear();
    }
    ByteBuffer page = LinuxCalls.allocateHugePage().asByteBuffer();
    releaseBuffer(page.slice(PIECE_BYTE_COUNT, PIECE_BYTE_COUNT));
    return page.slice(0, PIECE_BYTE_COUNT);
  }

  void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.addFirst(buffer);
  }

  private boolean isDirect(Caching caching) {
    return hasDirectIo && caching == Caching.DIRECT;
  }

  private FileChannel openChannel(Path path, boolean isDirect, OpenOption... options)
      throws IOException {
    return fileLayer.openChannel(
        path,
        isDirect
            ? Stream.concat(Stream.of(options), Stream.of(findDirectOption()))
                .toArray(OpenOption[]::new)
            : options);
  }

  /** The JDK exports this option, but javac has a warning for it that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException("This JDK has no direct I/O", e);
    }
  }

  /** Some file systems refuse the option, and others a write with this alignment. */
  private boolean probeDirectIo() {
    try (FileChannel channel =
        openChannel(
            directory.resolve(".probe"),
            true,
            StandardOpenOption.WRITE,
            StandardOpenOption.CREATE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      return channel.write(takeBuffer().limit(BLOCK_BYTE_COUNT), 0) == BLOCK_BYTE_COUNT;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }
}
