package io.fenceline.worker.session;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.schedule.WindowRange;
import java.util.List;
import java.util.function.LongFunction;

/** The {@code windows} of a {@link ResultBlob}, which can hold other windows too. */
record ResultSlice(WindowRange windows, byte[] blob) {
  /**
   * Compares the content hash of each window with that in {@code publishedBlob}.
   *
   * @throws FencelineException {@code HASH_MISMATCH}, naming the first window, key and column
   */
  void verifyWindows(byte[] publishedBlob) {
    ResultBlob computed = ResultBlob.open(blob);
    ResultBlob published = ResultBlob.open(publishedBlob);
    for (long window = windows.start(); window < windows.end(); window++) {
      ContentHash computedHash = computed.getEntry(window).contentHash();
      ContentHash publishedHash = published.getEntry(window).contentHash();
      if (!computedHash.equals(publishedHash)) {
        String difference =
            published
                .readWindow(window)
                .findDifference(computed.readWindow(window))
                .orElse("window index %d, whose values are equal".formatted(window));
        throw new FencelineException(
            ErrorCode.HASH_MISMATCH,
            "The recomputed result differs from the published one at %s (hash %s, published %s)"
                .formatted(difference, computedHash, publishedHash));
      }
    }
  }

  /** As {@link #verifyWindows}, for evicted windows, of which only the hashes are stored. */
  void verifyHashes(LongFunction<ContentHash> publishedHashes) {
    ResultBlob computed = ResultBlob.open(blob);
    for (long window = windows.start(); window < windows.end(); window++) {
      ContentHash computedHash = computed.getEntry(window).contentHash();
      if (!computedHash.equals(publishedHashes.apply(window))) {
        throw new FencelineException(
            ErrorCode.HASH_MISMATCH,
            "The recomputed result differs from the evicted one at window index %d (hash %s, published %s)"
                .formatted(window, computedHash, publishedHashes.apply(window)));
      }
    }
  }

  /** Returns one blob with the windows of contiguous {@code slices}, their hashes unchanged. */
  static byte[] mergeSlices(List<ResultSlice> slices) {
    var writer = new ResultBlobWriter();
    for (ResultSlice slice : slices) {
      ResultBlob blob = ResultBlob.open(slice.blob());
      for (long window = slice.windows().start(); window < slice.windows().end(); window++) {
        writer.append(blob.readWindow(window));
      }
    }
    return writer.finish();
  }
}
