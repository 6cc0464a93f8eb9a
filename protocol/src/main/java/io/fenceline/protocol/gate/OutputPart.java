package io.fenceline.protocol.gate;

import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import org.jspecify.annotations.Nullable;

/**
 * A staged result blob that holds exactly {@code windows}.
 *
 * @param index null if the blob must be read whole
 * @param reads null in the logs of release 0.5.0 and earlier
 */
public record OutputPart(
    WindowRange windows,
    StagedBlob blob,
    InputState inputs,
    ResultIndex.@Nullable Reference index,
    @Nullable DatasetReads reads) {
  public OutputPart(WindowRange windows, StagedBlob blob, InputState inputs) {
    this(windows, blob, inputs, null, null);
  }

  OutputPart withoutSignatures() {
    return new OutputPart(windows, blob.withoutSignatures(), inputs, index, reads);
  }
}
