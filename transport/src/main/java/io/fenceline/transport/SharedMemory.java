package io.fenceline.transport;

import io.fenceline.core.disk.LinuxCalls;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pages through which a process sends large payloads to the others on its host. They are in a
 * file without a directory entry, which ends with its last process, and take memory from their
 * first use. Thread-safe.
 */
final class SharedMemory {
  static final int PAGE_BYTE_COUNT = 128 << 10;
  static final int PAGE_COUNT = 1_024;

  private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemory.class);

  /** Lets another process of the same user open the file. The name is unique to it. */
  record Location(long processId, int descriptor, String name) {
    /** Throws on another host, where the same numbers name another file or none. */
    FileChannel openFile(StandardOpenOption... options) throws IOException {
      Path link = Path.of("/proc/%d/fd/%d".formatted(processId, descriptor));
      if (!Files.readSymbolicLink(link).toString().startsWith("/memfd:fenceline-" + name + " ")) {
        throw new IOException("%s is not the shared memory %s".formatted(link, name));
      }
      return FileChannel.open(link, options);
    }
  }

  private static final class ProcessMemory {
    static final @Nullable SharedMemory INSTANCE = createMemory();
  }

  private final Location location;
  private final ByteBuffer pages;

  /** A stack, so that few pages are ever touched. */
  private final IntArrayList freePageIndexes = new IntArrayList();

  private SharedMemory() throws IOException {
    String name = UUID.randomUUID().toString();
    location =
        new Location(
            ProcessHandle.current().pid(), LinuxCalls.createMemoryFile("fenceline-" + name), name);
    try (FileChannel file = location.openFile(StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      pages = file.map(FileChannel.MapMode.READ_WRITE, 0, (long) PAGE_COUNT * PAGE_BYTE_COUNT);
    }
    for (int index = PAGE_COUNT - 1; index >= 0; index--) {
      freePageIndexes.add(index);
    }
  }

  /** Returns this process's memory, or null if the operating system has none. */
  static @Nullable SharedMemory findProcessMemory() {
    return ProcessMemory.INSTANCE;
  }

  Location getLocation() {
    return location;
  }

  synchronized int getFreePageCount() {
    return freePageIndexes.size();
  }

  /** Returns a copy with one reference, or null if too few pages are free. */
  @Nullable Copy copyPayload(Payload payload) {
    int[] pageIndexes = takePages(Math.ceilDiv(payload.getByteCount(), PAGE_BYTE_COUNT));
    if (pageIndexes == null) {
      return null;
    }
    try {
      return new Copy(
          pageIndexes,
          payload.computeChecksum(new PageOutput(pageIndexes, payload.getByteCount())));
    } catch (RuntimeException e) {
      releasePages(pageIndexes);
      throw e;
    }
  }

  private synchronized int @Nullable [] takePages(int pageCount) {
    if (pageCount > freePageIndexes.size()) {
      return null;
    }
    int[] pageIndexes = new int[pageCount];
    for (int index = 0; index < pageCount; index++) {
      pageIndexes[index] = freePageIndexes.popInt();
    }
    return pageIndexes;
  }

  private synchronized void releasePages(int[] pageIndexes) {
    for (int index = pageIndexes.length - 1; index >= 0; index--) {
      freePageIndexes.push(pageIndexes[index]);
    }
  }

  private static @Nullable SharedMemory createMemory() {
    try {
      return new SharedMemory();
    } catch (IOException e) {
      LOGGER.info("Payloads for this host's nodes pass through sockets: {}", e.toString());
      return null;
    }
  }

  /** A payload's bytes in pages, which all connections that send it share. */
  final class Copy {
    final int[] pageIndexes;
    final int checksum;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Copy(int[] pageIndexes, int checksum) {
      this.pageIndexes = pageIndexes;
      this.checksum = checksum;
    }

    /** Adds a reference, unless the pages have been released. */
    boolean tryRetain() {
      return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        releasePages(pageIndexes);
      }
    }
  }

  private final class PageOutput extends OutputStream {
    private final int[] pageIndexes;
    private final int byteCount;
    private int position;

    PageOutput(int[] pageIndexes, int byteCount) {
      this.pageIndexes = pageIndexes;
      this.byteCount = byteCount;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      Objects.checkFromIndexSize(position, length, byteCount);
      for (int end = offset + length, count; offset < end; offset += count, position += count) {
        int pageOffset = position % PAGE_BYTE_COUNT;
        count = Math.min(end - offset, PAGE_BYTE_COUNT - pageOffset);
        int pageIndex = pageIndexes[position / PAGE_BYTE_COUNT];
        pages.put(pageIndex * PAGE_BYTE_COUNT + pageOffset, bytes, offset, count);
      }
    }
  }
}
