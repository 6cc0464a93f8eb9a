package io.fenceline.gateway.results;

import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.RequestMemory;
import java.io.IOException;

/**
 * Reserves the memory for decoding and encoding a download's window before {@code writer} receives
 * it. The download keeps the reservation, as its writer keeps the buffers. Not thread-safe.
 */
final class DownloadConsumer implements WindowReader.WindowConsumer {
  /** A value is decoded, copied into a batch, and encoded. */
  private static final int BYTES_PER_CELL = 3 * Double.BYTES;

  /** A row's times, its key's code, offsets and string, and their copies in two batches. */
  private static final int BYTES_PER_ROW = 128;

  private static final int KEY_COPY_COUNT = 4;

  private final RequestMemory memory;
  private final int selectedKeyCount;
  private final int columnCount;
  private final WindowReader.WindowConsumer writer;
  private long refusedByteCount;

  /** {@code selectedKeyCount} is 0 for all keys. */
  DownloadConsumer(
      RequestMemory memory,
      int selectedKeyCount,
      int columnCount,
      WindowReader.WindowConsumer writer) {
    this.memory = memory;
    this.selectedKeyCount = selectedKeyCount;
    this.columnCount = columnCount;
    this.writer = writer;
  }

  @Override
  public boolean tryReserveMemory(ResultBlob blob, WindowRange windows) {
    long byteCount = 0;
    for (long window = windows.start(); window < windows.end(); window++) {
      byteCount = Math.max(byteCount, estimateByteCount(blob, window));
    }
    if (memory.tryReserveAtLeast(byteCount)) {
      return true;
    }
    refusedByteCount = byteCount;
    return false;
  }

  @Override
  public void awaitMemory(long blobByteCount) {
    memory.reserveWithHeadroom(refusedByteCount, blobByteCount);
  }

  @Override
  public void acceptWindow(ResultBlob blob, long window) throws IOException {
    // Only the windows of previews and of replaced blobs have no reservation yet.
    memory.reserveWithHeadroom(estimateByteCount(blob, window), 0);
    writer.acceptWindow(blob, window);
  }

  @Override
  public void releaseBlobs() throws IOException {
    writer.releaseBlobs();
  }

  private long estimateByteCount(ResultBlob blob, long window) {
    long decodedCount = blob.getDecodedRowCount(window);
    long rowCount = selectedKeyCount == 0 ? decodedCount : Math.min(decodedCount, selectedKeyCount);
    long valueByteCount =
        (rowCount * BYTES_PER_CELL + (decodedCount - rowCount) * Double.BYTES) * columnCount;
    long keyByteCount =
        rowCount * (BYTES_PER_ROW + KEY_COPY_COUNT * blob.estimateKeyByteCount(window));
    // The estimate for keys is an upper bound, which must not refuse a sole download. Two
    // downloads that each reserve half of the limit do not fit together.
    return Math.max(
        valueByteCount,
        Math.min(valueByteCount + keyByteCount, memory.getMaxReusableByteCount() / 2));
  }
}
