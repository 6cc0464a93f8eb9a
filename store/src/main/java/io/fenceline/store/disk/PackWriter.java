package io.fenceline.store.disk;

import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk;
import io.fenceline.core.disk.PacedFile;
import io.fenceline.transport.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** Appends to a new pack file. It must be discarded after an I/O error. Not thread-safe. */
final class PackWriter implements Closeable {
  private final PackFile pack;
  private final PackDirectory directory;
  private final PacedFile file;
  private final OutputStream output = new FileOutput();
  private long syncedByteCount;

  PackWriter(PackDirectory directory, PacedDisk.Caching caching, Urgency urgency)
      throws IOException {
    this.directory = directory;
    pack = PackFile.generateName(directory.getPath());
    file = directory.disk().createFile(pack.path(), caching, urgency);
  }

  /** Writes a record, which is durable after the next {@link #syncRecords}. */
  PackRecord appendRecord(RecordHeader header, Payload.Source content) throws IOException {
    file.startBlob();
    byte[] headerBytes = header.encode(pack.packId());
    if (content instanceof PagedContent) {
      file.alignEnd(headerBytes.length);
    }
    output.write(headerBytes);
    var record = new PackRecord(header, pack, file.getByteCount());
    if (content instanceof PagedContent pagedContent) {
      writePages(pagedContent.listPages());
    } else {
      content.writeTo(output);
    }
    return record;
  }

  private void writePages(List<ByteBuffer> pages) throws IOException {
    int piecePageCount = PacedDisk.PIECE_BYTE_COUNT / PagePool.PAGE_BYTE_COUNT;
    for (int start = 0, end; start < pages.size(); start = end) {
      // A last page, which may be almost empty, is not worth its own request.
      end = start + piecePageCount + 1 >= pages.size() ? pages.size() : start + piecePageCount;
      // A large blob that waits for its turns is no stall.
      try (var _ = directory.stallTimer().startOperation((long) end * PagePool.PAGE_BYTE_COUNT)) {
        file.appendPages(pages.subList(start, end), end == pages.size());
      }
    }
  }

  void syncRecords() throws IOException {
    try (var _ = directory.stallTimer().startOperation(file.getByteCount() - syncedByteCount)) {
      file.syncContent();
      if (syncedByteCount == 0) {
        directory.disk().syncDirectory();
      }
    }
    syncedByteCount = file.getByteCount();
  }

  long getByteCount() {
    return file.getByteCount();
  }

  PackFile getPack() {
    return pack;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeFully(MemorySegment bytes) throws IOException {
    for (long offset = 0; offset < bytes.byteSize(); offset += PacedDisk.PIECE_BYTE_COUNT) {
      if (offset > 0) {
        // A large blob that waits for its turns is no stall.
        directory.stallTimer().startOperation(0).close();
      }
      file.appendBytes(
          bytes.asSlice(offset, Math.min(PacedDisk.PIECE_BYTE_COUNT, bytes.byteSize() - offset)));
    }
  }

  private final class FileOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      writeFully(MemorySegment.ofArray(bytes).asSlice(offset, length));
    }
  }
}
