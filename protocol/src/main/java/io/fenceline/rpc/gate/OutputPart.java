package io.fenceline.rpc.gate;

import io.fenceline.rpc.blob.StagedBlob;

/** A staged result blob that holds exactly {@code windows}. */
public record OutputPart(WindowRange windows, StagedBlob blob, InputState inputs) {
  OutputPart withoutSignatures() {
    return new OutputPart(windows, blob.withoutSignatures(), inputs);
  }
}
