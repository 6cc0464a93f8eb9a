package io.fenceline.core.disk;

import io.fenceline.core.Urgency;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a new file of a {@link PacedDisk}. It must be discarded after an I/O error, because
 * the kernel may have dropped the unsynced bytes. Not thread-safe.
 */
public final class PacedFile implements Closeable {
  private final PacedDisk disk;
  private final FileChannel channel;
  private final boolean isDirect;
  private final Urgency urgency;
  private @Nullable ByteBuffer piece;
  private long writtenByteCount;

  PacedFile(PacedDisk disk, FileChannel channel, boolean isDirect, Urgency urgency) {
    this.disk = disk;
    this.channel = channel;
    this.isDirect = isDirect;
    this.urgency = urgency;
  }

  /** The bytes are durable after the next {@link #syncContent}. */
  public void appendBytes(MemorySegment bytes) throws IOException {
    for (long offset = 0, length; offset < bytes.byteSize(); offset += length) {
      if (piece == null) {
        piece = disk.takeBuffer();
      } else if (!piece.hasRemaining()) {
        // Even direct writes gather in the device's cache, which the next fsync must flush.
        writePiece(piece, urgency.compareTo(Urgency.LONG) >= 0);
      }
      length = Math.min(piece.remaining(), bytes.byteSize() - offset);
      MemorySegment.copy(bytes, offset, MemorySegment.ofBuffer(piece), 0, length);
      piece.position(piece.position() + (int) length);
    }
  }

  /** Makes all bytes durable. With direct I/O, it first pads them with zeros to a whole block. */
  public void syncContent() throws IOException {
    if (piece != null) {
      if (isDirect) {
        piece.put(new byte[(int) (PacedDisk.alignUp(piece.position()) - piece.position())]);
      }
      writePiece(piece, true);
      releasePiece();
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

  private void writePiece(ByteBuffer buffer, boolean mustSync) throws IOException {
    try (var _ = disk.startRequest(urgency)) {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        writtenByteCount += channel.write(buffer, writtenByteCount);
      }
      if (mustSync) {
        channel.force(false);
      }
    }
    buffer.clear();
  }

  private void releasePiece() {
    if (piece != null) {
      disk.releaseBuffer(piece);
      piece = null;
    }
  }
}
