package io.fenceline.store.disk;

import static io.fenceline.store.disk.PagePool.PAGE_BYTE_COUNT;

import io.fenceline.core.ByteRange;
import io.fenceline.core.disk.PacedDisk;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/**
 * A large blob's content in pages of a {@link PagePool}. It is received once, and then hashed,
 * written and served from the same memory.
 *
 * <p>Invariant: the pages are read only under a reference, and return to the pool with the last
 * one. Thread-safe once it is filled.
 */
final class PagedContent implements Payload.Source {
  /** Bytes pass between pages and streams in an array that stays in the second-level cache. */
  static final int TILE_BYTE_COUNT = 128 << 10;

  private static final byte[] ZEROS = new byte[PacedDisk.BLOCK_BYTE_COUNT];

  private final PagePool pool;
  private final int byteCount;
  private final List<ByteBuffer> pages = new ArrayList<>();
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private int checksum;

  private PagedContent(PagePool pool, int byteCount) {
    this.pool = pool;
    this.byteCount = byteCount;
  }

  /** Returns what {@code source} writes, with one reference. */
  static PagedContent copyOf(PagePool pool, int byteCount, Payload.Source source)
      throws IOException {
    var content = new PagedContent(pool, byteCount);
    try {
      var filler = content.new PageFiller();
      source.writeTo(filler);
      filler.finishContent();
      return content;
    } catch (IOException | RuntimeException e) {
      content.releaseMemory();
      throw e;
    }
  }

  int getByteCount() {
    return byteCount;
  }

  int getChecksum() {
    return checksum;
  }

  /** Returns new views of the pages, as {@code PacedFile.appendPages} takes them. */
  List<ByteBuffer> listPages() {
    checkReferenced();
    return pages.stream().map(page -> page.duplicate().flip()).toList();
  }

  /** Adds a reference. The caller must hold one. */
  PagedContent retainMemory() {
    checkReferenced();
    referenceCount.incrementAndGet();
    return this;
  }

  @Override
  public void releaseMemory() {
    checkReferenced();
    if (referenceCount.decrementAndGet() == 0) {
      pool.releasePages(pages);
    }
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    PackRecord.copyRanges(this::read, byteCount, List.of(new ByteRange(0, byteCount)), output);
  }

  /** Reads as {@link PackFile.PositionalReader} does, at an offset within the content. */
  int read(ByteBuffer target, long offset) {
    int pageOffset = (int) (offset % PAGE_BYTE_COUNT);
    int length = Math.min(target.remaining(), PAGE_BYTE_COUNT - pageOffset);
    target.put(target.position(), pages.get((int) (offset / PAGE_BYTE_COUNT)), pageOffset, length);
    target.position(target.position() + length);
    checkReferenced();
    return length;
  }

  private void checkReferenced() {
    if (referenceCount.get() <= 0) {
      throw new IllegalStateException("The pages of %d bytes are released".formatted(byteCount));
    }
  }

  private final class PageFiller extends OutputStream {
    private final CRC32C runningChecksum = new CRC32C();
    private int filledByteCount;

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      runningChecksum.update(bytes, offset, length);
      for (int end = offset + length, count; offset < end; offset += count) {
        if (filledByteCount % PAGE_BYTE_COUNT == 0) {
          pages.add(pool.takePage());
        }
        count = Math.min(end - offset, pages.getLast().remaining());
        pages.getLast().put(bytes, offset, count);
        filledByteCount += count;
      }
    }

    void finishContent() throws IOException {
      if (filledByteCount != byteCount) {
        throw new IOException("Got %d of %d bytes".formatted(filledByteCount, byteCount));
      }
      ByteBuffer last = pages.getLast();
      last.put(last.position(), ZEROS, 0, (int) PacedDisk.alignUp(byteCount) - byteCount);
      checksum = (int) runningChecksum.getValue();
    }
  }
}
