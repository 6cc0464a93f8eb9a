package io.fenceline.core.disk;

import io.fenceline.core.Urgency;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a new file of a {@link PacedDisk}. It must be discarded after an I/O error, because
 * the kernel may have dropped the unsynced bytes. Not thread-safe.
 */
public final class PacedFile implements Closeable {
  /** Excludes the piece that is written with the sync. */
  private static final long MAX_UNSYNCED_BYTE_COUNT = 3L * PacedDisk.PIECE_BYTE_COUNT;

  private static final MemorySegment ZEROS =
      MemorySegment.ofArray(new byte[PacedDisk.BLOCK_BYTE_COUNT]);

  private interface Transfer {
    void run() throws IOException;
  }

  private final PacedDisk disk;
  private final FileChannel channel;
  private final boolean isDirect;
  private final Urgency urgency;
  private @Nullable ByteBuffer piece;
  private long writtenByteCount;
  private long syncedByteCount;
  private long blobArrivalNanos = System.nanoTime();

  PacedFile(PacedDisk disk, FileChannel channel, boolean isDirect, Urgency urgency) {
    this.disk = disk;
    this.channel = channel;
    this.isDirect = isDirect;
    this.urgency = urgency;
  }

  /** The next bytes follow those of their urgency that other files have already started. */
  public void startBlob() {
    blobArrivalNanos = System.nanoTime();
  }

  /** The bytes are durable after the next {@link #syncContent}. */
  public void appendBytes(MemorySegment bytes) throws IOException {
    for (long offset = 0, length; offset < bytes.byteSize(); offset += length) {
      if (piece != null && !piece.hasRemaining()) {
        writePiece(List.of(), isSyncDue());
      }
      if (piece == null) {
        piece = disk.takeBuffer();
      }
      length = Math.min(piece.remaining(), bytes.byteSize() - offset);
      MemorySegment.copy(bytes, offset, MemorySegment.ofBuffer(piece), 0, length);
      piece.position(piece.position() + (int) length);
    }
  }

  /** With direct I/O, appends the zeros after which {@code byteCount} bytes complete a block. */
  public void alignEnd(int byteCount) throws IOException {
    if (isDirect) {
      long endOffset = getByteCount() + byteCount;
      appendBytes(ZEROS.asSlice(0, PacedDisk.alignUp(endOffset) - endOffset));
    }
  }

  /**
   * Writes the buffered bytes and then {@code pages} in one request, without copying them. The
   * caller must have used {@link #alignEnd}.
   *
   * @param pages start at aligned native addresses. Each has zeros from its limit to the end of
   *     that block, which direct I/O writes too
   * @param isLast whether {@link #syncContent} follows, which then needs no turn of its own
   */
  public void appendPages(List<ByteBuffer> pages, boolean isLast) throws IOException {
    if (isDirect) {
      pages.forEach(page -> page.limit((int) PacedDisk.alignUp(page.limit())));
    }
    writePiece(pages, isLast || isSyncDue());
  }

  /** Makes all bytes durable. With direct I/O, it first pads them with zeros to a whole block. */
  public void syncContent() throws IOException {
    if (syncedByteCount < getByteCount()) {
      alignEnd(0);
      writePiece(List.of(), true);
    }
  }

  /** Returns the offset of the next appended byte. */
  public long getByteCount() {
    return writtenByteCount + (piece == null ? 0 : piece.position());
  }

  /** Bytes that were appended after the last {@link #syncContent} may be lost. */
  @Override
  public void close() throws IOException {
    releasePiece();
    channel.close();
  }

  /**
   * Even direct writes gather in the device's cache, which the next fsync must flush. But a sync
   * for each piece would cost a third of the throughput.
   */
  private boolean isSyncDue() {
    return urgency.compareTo(Urgency.LONG) >= 0
        && (!isDirect || writtenByteCount - syncedByteCount >= MAX_UNSYNCED_BYTE_COUNT);
  }

  private void writePiece(List<ByteBuffer> pages, boolean mustSync) throws IOException {
    List<ByteBuffer> buffers = new ArrayList<>(pages);
    if (piece != null) {
      buffers.addFirst(piece.flip());
    }
    long byteCount = buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    if (isDirect) {
      runTransfer(byteCount, () -> writeFully(buffers));
    } else {
      writeFully(buffers);
    }
    writtenByteCount += byteCount;
    disk.recordWrite(urgency, byteCount);
    if (mustSync) {
      // Only the sync passes buffered bytes to the device.
      runTransfer(isDirect ? 0 : writtenByteCount - syncedByteCount, () -> channel.force(false));
      syncedByteCount = writtenByteCount;
    }
    releasePiece();
  }

  private void runTransfer(long byteCount, Transfer transfer) throws IOException {
    if (byteCount == 0) {
      transfer.run();
      return;
    }
    try (var request = disk.getQueue().startRequest(urgency, byteCount, blobArrivalNanos)) {
      transfer.run();
      request.recordTransfer();
    }
  }

  private void writeFully(List<ByteBuffer> buffers) throws IOException {
    while (!buffers.isEmpty() && buffers.getLast().hasRemaining()) {
      channel.write(buffers.toArray(ByteBuffer[]::new));
    }
  }

  private void releasePiece() {
    if (piece != null) {
      disk.releaseBuffer(piece);
      piece = null;
    }
  }
}
