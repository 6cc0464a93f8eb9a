package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import org.jspecify.annotations.Nullable;

/**
 * The published version of contiguous windows of one flow. {@link PublicationReader} reads it.
 *
 * @param blob a result blob that holds {@code windows}; a reader must ignore its other windows,
 *     which this publication does not make visible
 * @param provenance null if this is a roll-up of many commits
 * @param provenanceBlob for a roll-up, the provenance of each commit; otherwise null
 * @param index null if {@code blob} must be read whole
 */
public record Publication(
    WindowRange windows,
    BlobRef blob,
    @Nullable Provenance provenance,
    @Nullable BlobRef provenanceBlob,
    ResultIndex.@Nullable Reference index) {

  /** Returns whether this is all of one committed blob, so that a roll-up can retire that blob. */
  public boolean isMergeable() {
    return provenance != null && provenance.windows().equals(windows);
  }

  public boolean isRollUp() {
    return provenanceBlob != null;
  }

  /** Returns the part of this publication inside {@code range}. */
  public Publication clipTo(WindowRange range) {
    return new Publication(windows.intersect(range), blob, provenance, provenanceBlob, index);
  }
}
