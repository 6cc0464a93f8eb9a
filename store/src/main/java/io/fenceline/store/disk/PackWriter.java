package io.fenceline.store.disk;

import io.fenceline.core.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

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
  private final ReentrantLock syncLock = new ReentrantLock();
  private final Condition syncEnded = syncLock.newCondition();
  private volatile long writtenByteCount;
  private volatile boolean hasFailed;
  private volatile long syncedByteCount;
  private boolean isSyncing;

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

  /**
   * Returns once the records appended so far are durable. The fsync runs outside the lock, so that
   * a writer whose record it covered never waits for the next one.
   */
  void syncRecords() throws IOException {
    if (!claimSync(writtenByteCount)) {
      return;
    }
    long coveredByteCount = writtenByteCount;
    try {
      channel.force(false);
      if (syncedByteCount == 0) {
        DurableFiles.syncPath(directory);
      }
      syncedByteCount = coveredByteCount;
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    } finally {
      releaseSync();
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

  /** Returns false if another thread's fsync has covered {@code requiredByteCount}. */
  private boolean claimSync(long requiredByteCount) throws IOException {
    syncLock.lock();
    try {
      while (syncedByteCount < requiredByteCount) {
        if (isSyncing) {
          syncEnded.awaitUninterruptibly();
        } else if (hasFailed) {
          throw new IOException("An earlier write to %s failed".formatted(pack.path()));
        } else {
          isSyncing = true;
          return true;
        }
      }
      return false;
    } finally {
      syncLock.unlock();
    }
  }

  private void releaseSync() {
    syncLock.lock();
    try {
      isSyncing = false;
      syncEnded.signalAll();
    } finally {
      syncLock.unlock();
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
