package io.fenceline.store.disk;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest blobs that bypassed the page cache in a ring of native pages, because most
 * results are read within a second of their commit. The lock is held for one page at a time.
 * Thread-safe.
 */
final class RecentBlobs {
  static final int PAGE_BYTE_COUNT = 128 << 10;

  /** Allocated at their first use. Page number n is at index n modulo the length. */
  private final @Nullable ByteBuffer[] pages;

  /** The blob that starts at each index. */
  private final @Nullable RecordHeader[] headers;

  private final Map<RecordHeader, Long> firstPageNumbers = new HashMap<>();
  private long nextPageNumber;

  RecentBlobs(long byteCount) {
    pages = new ByteBuffer[(int) Math.max(1, byteCount / PAGE_BYTE_COUNT)];
    headers = new RecordHeader[pages.length];
  }

  void addBlob(RecordHeader header, byte[] content) {
    int pageCount = Math.ceilDiv(content.length, PAGE_BYTE_COUNT);
    if (pageCount > pages.length / 4) {
      return;
    }
    long firstPageNumber = reservePages(pageCount);
    for (int page = 0; page < pageCount; page++) {
      fillPage(firstPageNumber + page, content, page * PAGE_BYTE_COUNT);
    }
    publishBlob(header, firstPageNumber);
  }

  /** Fills {@code target} from {@code offset} of a blob. Returns false if the blob is not here. */
  boolean readContent(RecordHeader header, int offset, ByteBuffer target) {
    for (int index = 0, length; index < target.limit(); index += length) {
      length =
          Math.min(target.limit() - index, PAGE_BYTE_COUNT - (offset + index) % PAGE_BYTE_COUNT);
      if (!readPage(header, offset + index, target.slice(index, length))) {
        return false;
      }
    }
    return true;
  }

  private synchronized long reservePages(int pageCount) {
    for (int page = 0; page < pageCount; page++) {
      int index = getIndex(nextPageNumber);
      firstPageNumbers.remove(headers[index], nextPageNumber++ - pages.length);
      headers[index] = null;
    }
    return nextPageNumber - pageCount;
  }

  private synchronized void fillPage(long pageNumber, byte[] content, int offset) {
    if (!isOverwritten(pageNumber)) {
      getPage(pageNumber)
          .put(0, content, offset, Math.min(PAGE_BYTE_COUNT, content.length - offset));
    }
  }

  private synchronized void publishBlob(RecordHeader header, long firstPageNumber) {
    if (!isOverwritten(firstPageNumber)) {
      headers[getIndex(firstPageNumber)] = header;
      firstPageNumbers.put(header, firstPageNumber);
    }
  }

  private synchronized boolean readPage(RecordHeader header, int offset, ByteBuffer target) {
    Long firstPageNumber = firstPageNumbers.get(header);
    if (firstPageNumber != null) {
      ByteBuffer page = getPage(firstPageNumber + offset / PAGE_BYTE_COUNT);
      target.put(0, page, offset % PAGE_BYTE_COUNT, target.limit());
    }
    return firstPageNumber != null;
  }

  private ByteBuffer getPage(long pageNumber) {
    ByteBuffer page = pages[getIndex(pageNumber)];
    if (page == null) {
      page = ByteBuffer.allocateDirect(PAGE_BYTE_COUNT);
      pages[getIndex(pageNumber)] = page;
    }
    return page;
  }

  private boolean isOverwritten(long pageNumber) {
    return nextPageNumber - pageNumber > pages.length;
  }

  private int getIndex(long pageNumber) {
    return (int) (pageNumber % pages.length);
  }
}
