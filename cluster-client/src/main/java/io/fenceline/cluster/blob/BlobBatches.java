package io.fenceline.cluster.blob;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Groups blobs into the batches that share a request or an fsync. */
public final class BlobBatches {
  private static final int MAX_BYTE_COUNT = 4 << 20;
  private static final int MAX_BLOB_COUNT = 500;

  private BlobBatches() {}

  /**
   * Returns consecutive views of {@code blobs}. A blob above the byte limit is alone in its batch.
   */
  public static <T> List<List<T>> splitBlobs(List<T> blobs, ToIntFunction<T> byteCounter) {
    List<List<T>> batches = new ArrayList<>();
    int startIndex = 0;
    while (startIndex < blobs.size()) {
      int maxEndIndex = Math.min(blobs.size(), startIndex + MAX_BLOB_COUNT);
      long byteCount = byteCounter.applyAsInt(blobs.get(startIndex));
      int endIndex = startIndex + 1;
      for (; endIndex < maxEndIndex; endIndex++) {
        byteCount += byteCounter.applyAsInt(blobs.get(endIndex));
        if (byteCount > MAX_BYTE_COUNT) {
          break;
        }
      }
      batches.add(blobs.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
    return batches;
  }
}
