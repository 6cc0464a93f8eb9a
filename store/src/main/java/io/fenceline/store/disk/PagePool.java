package io.fenceline.store.disk;

import io.fenceline.core.disk.LinuxCalls;
import io.fenceline.transport.Payload;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The native memory of large blobs, which is reused and never freed. Pages that no request needs
 * keep the newest results, because most are read within a second of their commit.
 *
 * <p>Invariant: the pool grows beyond {@code cacheByteCount} only while the cache has at most a
 * quarter of that, so the server's budget for requests in progress bounds it. Thread-safe.
 */
final class PagePool implements Payload.Reader {
  static final int PAGE_BYTE_COUNT = 256 << 10;

  private final long cacheByteCount;
  private final Deque<ByteBuffer> freePages = new ArrayDeque<>();

  /** Holds a reference to each value. The oldest is first. */
  private final SequencedMap<RecordHeader, PagedContent> cachedBlobs = new LinkedHashMap<>();

  private long allocatedByteCount;
  private long cachedByteCount;

  PagePool(long cacheByteCount) {
    this.cacheByteCount = cacheByteCount;
  }

  @Override
  public Payload readPayload(DataInputStream input, int byteCount) throws IOException {
    if (byteCount < RecordHeader.MIN_LARGE_BYTE_COUNT) {
      return INTO_ARRAY.readPayload(input, byteCount);
    }
    Payload.Source source =
        output -> {
          byte[] tile = new byte[PagedContent.TILE_BYTE_COUNT];
          for (int offset = 0, length; offset < byteCount; offset += length) {
            length = Math.min(tile.length, byteCount - offset);
            input.readFully(tile, 0, length);
            output.write(tile, 0, length);
          }
        };
    return Payload.ofSource(byteCount, PagedContent.copyOf(this, byteCount, source));
  }

  /** Returns a reference to a large payload's pages. It copies one that was not read into pages. */
  PagedContent retainContent(Payload payload) {
    try {
      return payload.getSource() instanceof PagedContent content
          ? content.retainMemory()
          : PagedContent.copyOf(this, payload.getByteCount(), payload.getSource());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void cacheBlob(RecordHeader header, PagedContent content) {
    PagedContent previous = cachedBlobs.putLast(header, content.retainMemory());
    cachedByteCount += content.getByteCount();
    if (previous != null) {
      evictContent(previous);
    }
  }

  private synchronized void evictContent(PagedContent content) {
    cachedByteCount -= content.getByteCount();
    content.releaseMemory();
  }

  /** Returns a reference that the caller must release, or null if the blob is not cached. */
  synchronized @Nullable PagedContent retainCachedBlob(RecordHeader header) {
    PagedContent content = cachedBlobs.get(header);
    return content == null ? null : content.retainMemory();
  }

  synchronized long getAllocatedByteCount() {
    return allocatedByteCount;
  }

  ByteBuffer takePage() {
    ByteBuffer page = pollPage();
    if (page != null) {
      return page.clear();
    }
    // Outside the lock, because the first use of a huge page can take milliseconds.
    ByteBuffer hugePage = LinuxCalls.allocateHugePage().asByteBuffer();
    synchronized (this) {
      allocatedByteCount += hugePage.capacity();
      for (int offset = PAGE_BYTE_COUNT; offset < hugePage.capacity(); offset += PAGE_BYTE_COUNT) {
        freePages.addLast(hugePage.slice(offset, PAGE_BYTE_COUNT));
      }
    }
    return hugePage.slice(0, PAGE_BYTE_COUNT);
  }

  synchronized void releasePages(List<ByteBuffer> pages) {
    pages.reversed().forEach(freePages::addFirst);
  }

  private synchronized @Nullable ByteBuffer pollPage() {
    while (freePages.isEmpty()
        && allocatedByteCount >= cacheByteCount
        && cachedByteCount > cacheByteCount / 4) {
      evictContent(cachedBlobs.pollFirstEntry().getValue());
    }
    return freePages.pollFirst();
  }
}
