package io.fenceline.worker.session;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.lease.Lease;

/** A result blob that holds exactly {@code windows}. */
record ResultPart(WindowRange windows, byte[] content, DatasetReads reads, InputState inputs) {
  OutputPart toOutputPart(StagedBlob blob) {
    return new OutputPart(windows, blob, inputs, ResultIndex.createReference(content), reads);
  }

  SliceCommit toSliceCommit(Lease lease, ContentHash contentHash) {
    return new SliceCommit(
        lease,
        windows,
        contentHash,
        content.length,
        inputs,
        ResultIndex.createReference(content),
        reads);
  }
}
