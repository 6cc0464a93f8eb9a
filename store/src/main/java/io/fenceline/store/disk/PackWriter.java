package io.fenceline.store.disk;

import io.fenceline.core.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Appends to a new pack file. Concurrent writers share fsyncs. After any I/O error nothing more is
 * reported as durable, because the kernel may have dropped the dirty pages. Thread-safe.
 */
final class PackWriter implements Closeable {
  /** Bounds the JDK's per-thread direct buffer, and keeps the copy into it within the CPU cache. */
  private static final int CHUNK_BYTE_COUNT = 512 << 10;

  private final PackFile pack;
  private final Path directory;
  private final FileChannel channel;
  private final Object syncLock = new Object();
  private volatile long writtenByteCount;
  private volatile boolean hasFailed;
  private long syncedByteCount;

  PackWriter(Path directory) throws IOException {
    this.directory = directory;
    pack = PackFile.generateName(directory);
    channel =
        FileChannel.open(pack.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  /** Writes a record, which is durable after the next {@link #syncRecords}. */
  synchronized PackRecord appendRecord(RecordHeader header, byte[] content) throws IOException {
    byte[] headerBytes = header.encode(pack.packId());
    long contentOffset = writtenByteCount + headerBytes.length;
    writeFully(headerBytes, writtenByteCount);
    writeFully(content, contentOffset);
    writtenByteCount = contentOffset + content.length;
    return new PackRecord(header, pack, contentOffset);
  }

  void syncRecords() throws IOException {
    long requiredByteCount = writtenByteCount;
    synchronized (syncLock) {
      if (syncedByteCount >= requiredByteCount) {
        return;
      }
      if (hasFailed) {
        throw new IOException("An earlier write to %s failed".formatted(pack.path()));
      }
      long coveredByteCount = writtenByteCount;
      try {
        channel.force(false);
        if (syncedByteCount == 0) {
          DurableFiles.syncPath(directory);
        }
      } catch (IOException e) {
        hasFailed = true;
        throw e;
      }
      syncedByteCount = coveredByteCount;
    }
  }

  boolean canAppend(long maxByteCount) {
    return !hasFailed && writtenByteCount < maxByteCount;
  }

  PackFile getPack() {
    return pack;
  }

  /** Syncs the records, unless a write has failed, and closes the file. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (!hasFailed) {
        syncRecords();
      }
    }
  }

  private void writeFully(byte[] bytes, long position) throws IOException {
    try {
      int offset = 0;
      while (offset < bytes.length) {
        offset +=
            channel.write(
                ByteBuffer.wrap(bytes, offset, Math.min(CHUNK_BYTE_COUNT, bytes.length - offset)),
                position + offset);
      }
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }
}
