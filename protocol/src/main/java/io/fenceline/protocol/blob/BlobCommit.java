package io.fenceline.protocol.blob;

import java.util.List;

/** A command that commits blobs. The group's leader verifies their receipts before it logs it. */
public interface BlobCommit {
  List<StagedBlob> listBlobs();
}
