package io.fenceline.store.disk;

import io.fenceline.core.DurableFiles;
import io.fenceline.transport.Payload;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/**
 * Appends to a new pack file. It must be discarded after an I/O error, because the kernel may have
 * dropped the dirty pages. Not thread-safe.
 */
final class PackWriter implements Closeable {
  /** Bounds the JDK's per-thread direct buffer, and keeps the copy into it within the CPU cache. */
  private static final int CHUNK_BYTE_COUNT = 256 << 10;

  private final PackFile pack;
  private final PackDirectory directory;
  private final boolean isUrgent;
  private final FileChannel channel;
  private final OutputStream output =
      new BufferedOutputStream(new FileOutput(), CHUNK_BYTE_COUNT / 2);
  private long byteCount;
  private long unsyncedByteCount;
  private boolean isDirectorySynced;

  PackWriter(PackDirectory directory, boolean isUrgent) throws IOException {
    this.directory = directory;
    this.isUrgent = isUrgent;
    pack = PackFile.generateName(directory.path());
    channel =
        FileChannel.open(pack.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  /** Writes a record, which is durable after the next {@link #syncRecords}. */
  PackRecord appendRecord(RecordHeader header, Payload.Source content) throws IOException {
    byte[] headerBytes = header.encode(pack.packId());
    output.write(headerBytes);
    content.writeTo(output);
    long contentOffset = byteCount + headerBytes.length;
    byteCount = contentOffset + header.byteCount();
    return new PackRecord(header, pack, contentOffset);
  }

  void syncRecords() throws IOException {
    output.flush();
    syncFile();
    if (!isDirectorySynced) {
      DurableFiles.syncPath(directory.path());
      isDirectorySynced = true;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  PackFile getPack() {
    return pack;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeFully(byte[] bytes, int offset, int length) throws IOException {
    int endIndex = offset + length;
    for (int index = offset; index < endIndex; ) {
      if (!isUrgent && unsyncedByteCount >= directory.syncScheduler().getMaxUnsyncedByteCount()) {
        syncFile();
      }
      int writtenByteCount =
          channel.write(
              ByteBuffer.wrap(bytes, index, Math.min(CHUNK_BYTE_COUNT, endIndex - index)));
      index += writtenByteCount;
      unsyncedByteCount += writtenByteCount;
    }
  }

  private void syncFile() throws IOException {
    if (isUrgent) {
      directory.syncScheduler().syncUrgentWrite(channel, unsyncedByteCount);
    } else {
      directory.syncScheduler().syncBulkWrite(channel, unsyncedByteCount);
    }
    unsyncedByteCount = 0;
  }

  private final class FileOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      writeFully(bytes, offset, length);
    }
  }
}
