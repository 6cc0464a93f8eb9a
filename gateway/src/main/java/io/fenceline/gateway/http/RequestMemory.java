package io.fenceline.gateway.http;

import io.fenceline.gateway.http.MemoryBudget.Priority;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One request's share of the {@link MemoryBudget}, released when it ends. Not thread-safe. */
public final class RequestMemory implements AutoCloseable {
  private static final int BLOCK_BYTE_COUNT = 64 << 10;

  /** A body is copied once, and its decoded form takes about twice its bytes. */
  private static final int BODY_EXPANSION = 4;

  private final MemoryBudget budget;
  private final String user;
  private long downloadByteCount;
  private long otherByteCount;
  private long reusableByteCount;
  private long windowByteCount;

  RequestMemory(MemoryBudget budget, String user) {
    this.budget = budget;
    this.user = user;
  }

  /** Waits as {@link MemoryBudget#acquireBytes} does. A download reserves its own part first. */
  public void reserveBytes(long byteCount, Priority priority) {
    if (priority == Priority.DOWNLOAD) {
      budget.acquireDownloadBytes(user, byteCount);
      downloadByteCount += byteCount;
    } else {
      budget.acquireBytes(byteCount, priority);
      otherByteCount += byteCount;
    }
  }

  /** Makes the request's reusable buffer, which has priority {@code REQUEST}, this large. */
  public void reserveAtLeast(long byteCount) {
    if (byteCount > reusableByteCount) {
      reserveBytes(byteCount - reusableByteCount, Priority.REQUEST);
      reusableByteCount = byteCount;
    }
  }

  /** Makes the reservation for a download's window this large, or returns false at once. */
  public boolean tryReserveAtLeast(long byteCount) {
    if (byteCount > windowByteCount) {
      if (!budget.tryGrowWindowBytes(windowByteCount, byteCount, 0)) {
        return false;
      }
      windowByteCount = byteCount;
    }
    return true;
  }

  /** As {@link #tryReserveAtLeast}, but waits until {@code freeByteCount} more would fit too. */
  public void reserveWithHeadroom(long byteCount, long freeByteCount) {
    if (byteCount > windowByteCount) {
      budget.growWindowBytes(windowByteCount, byteCount, freeByteCount);
      windowByteCount = byteCount;
    }
  }

  /** Returns the size above which the reusable buffer never fits. */
  public long getMaxReusableByteCount() {
    return budget.getLimit(Priority.REQUEST);
  }

  /**
   * Reads up to {@code maxByteCount} bytes, reserving each block as it arrives, so that a slow
   * client holds only what it has sent. It does not wait, because all waiters would hold memory.
   */
  byte[] readBody(InputStream body, int maxByteCount, Priority priority) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    int byteCount = 0;
    while (true) {
      byte[] block = body.readNBytes(Math.min(BLOCK_BYTE_COUNT, maxByteCount - byteCount));
      if (block.length == 0) {
        var bytes = ByteBuffer.allocate(byteCount);
        blocks.forEach(bytes::put);
        return bytes.array();
      }
      // A body of one block is covered by the limit on open requests, so a stop always gets
      // through.
      if (byteCount > 0) {
        if (!budget.tryAcquireBytes((long) BODY_EXPANSION * block.length, priority)) {
          throw MemoryBudget.createOverloadError();
        }
        otherByteCount += (long) BODY_EXPANSION * block.length;
      }
      blocks.add(block);
      byteCount += block.length;
    }
  }

  @Override
  public void close() {
    if (downloadByteCount > 0) {
      budget.releaseDownloadBytes(user, downloadByteCount);
    }
    if (windowByteCount > 0) {
      budget.releaseWindowBytes(windowByteCount);
    }
    if (otherByteCount > 0) {
      budget.releaseBytes(otherByteCount);
    }
  }
}
