package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import org.jspecify.annotations.Nullable;

/**
 * The published version of contiguous windows of one flow. {@link PublicationReader} reads it.
 *
 * @param blob a result blob that holds {@code windows}; a reader must ignore its other windows,
 *     which this publication does not make visible. If {@link #isEvicted}, it is {@code
 *     provenanceBlob}
 * @param provenance null if this is a roll-up of many commits, or has an {@code eviction}
 * @param provenanceBlob then the provenance of each commit, and after an eviction each window's
 *     content hash; otherwise null
 * @param index null if {@code blob} must be read whole
 * @param eviction null unless the windows' bytes have been evicted at some time
 */
public record Publication(
    WindowRange windows,
    BlobRef blob,
    @Nullable Provenance provenance,
    @Nullable BlobRef provenanceBlob,
    ResultIndex.@Nullable Reference index,
    @Nullable Eviction eviction) {

  /**
   * The last eviction of some windows.
   *
   * @param sourceRunId the run that published the first of them. Their provenance names each one's
   * @param restoredOwner the user toward whose quota the restored blob counts. Null while they are
   *     evicted, and if that blob holds other windows too
   */
  public record Eviction(RunId sourceRunId, long time, @Nullable String restoredOwner) {}

  public Publication(
      WindowRange windows,
      BlobRef blob,
      @Nullable Provenance provenance,
      @Nullable BlobRef provenanceBlob,
      ResultIndex.@Nullable Reference index) {
    this(windows, blob, provenance, provenanceBlob, index, null);
  }

  public static Publication ofEvicted(
      WindowRange windows, BlobRef hashBlob, RunId sourceRunId, long time) {
    return new Publication(
        windows, hashBlob, null, hashBlob, null, new Eviction(sourceRunId, time, null));
  }

  /** Returns whether this is all of one committed blob, so that a roll-up can retire that blob. */
  public boolean isMergeable() {
    return provenance != null && provenance.windows().equals(windows);
  }

  public boolean isRollUp() {
    return provenanceBlob != null && eviction == null;
  }

  /**
   * Returns whether only the windows' hashes are stored, so that a reader must have them restored.
   */
  public boolean isEvicted() {
    return eviction != null && blob.equals(provenanceBlob);
  }

  /** Returns {@code blob}, or fails with {@code BLOB_NOT_FOUND} if that holds only hashes. */
  public BlobRef getResultBlob() {
    if (isEvicted()) {
      throw new FencelineException(
          ErrorCode.BLOB_NOT_FOUND, "Windows %s are evicted".formatted(windows));
    }
    return blob;
  }

  /** Returns the part of this publication inside {@code range}. */
  public Publication clipTo(WindowRange range) {
    return new Publication(
        windows.intersect(range), blob, provenance, provenanceBlob, index, eviction);
  }
}
