package io.fenceline.worker.task;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.gate.session.ResultFormat;
import java.util.List;

/** Verifies and merges {@link ResultBlob}s for the publication protocol. */
public final class BlobResultFormat implements ResultFormat {
  @Override
  public void verifyWindows(WindowRange windows, byte[] computedBlob, byte[] publishedBlob) {
    ResultBlob computed = ResultBlob.open(computedBlob);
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

  @Override
  public byte[] mergeSlices(List<Slice> slices) {
    var writer = new ResultBlobWriter();
    for (Slice slice : slices) {
      ResultBlob blob = ResultBlob.open(slice.blob());
      for (long window = slice.windows().start(); window < slice.windows().end(); window++) {
        writer.append(blob.readWindow(window));
      }
    }
    return writer.finish();
  }
}
