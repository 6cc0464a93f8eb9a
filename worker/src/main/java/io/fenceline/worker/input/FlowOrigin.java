package io.fenceline.worker.input;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.PreviewRequest;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a run finds the windows of an upstream flow: at the gate, or with {@code previewGateway},
 * at the gateway that also has those which the run's preview computed.
 */
record FlowOrigin(ContentHash flowId, @Nullable Address previewGateway, @Nullable RunId previewId) {
  static FlowOrigin of(ContentHash flowId, RunSpec reader) {
    return new FlowOrigin(
        flowId, reader.previewGateway(), reader.isPreview() ? reader.runId() : null);
  }

  /** Reads the result of {@link #toString}. */
  static FlowOrigin parse(String text) {
    String[] fields = text.split(" ", -1);
    ContentHash flowId = ContentHash.parse(fields[0]);
    return fields.length == 1
        ? new FlowOrigin(flowId, null, null)
        : new FlowOrigin(flowId, Address.parse(fields[1]), RunId.parse(fields[2]));
  }

  List<Publication> listPublications(GateClient gate, Transport transport, WindowRange windows) {
    return previewGateway == null || previewId == null
        ? gate.streamPublications(flowId, windows).toList()
        : new PreviewRequest.ListPreviewInput(previewId, flowId, windows)
            .callGateway(transport, previewGateway);
  }

  List<byte[]> readBlobs(BlobClient blobs, Transport transport, List<BlobRef> references) {
    if (previewGateway == null || previewId == null) {
      return blobs.readAll(references);
    }
    var contents = new ArrayList<byte[]>();
    for (BlobRef blob : references) {
      contents.add(
          blob.blobId().resource().equals(PreviewRequest.BLOB_RESOURCE)
              ? new PreviewRequest.ReadPreviewPart(previewId, blob)
                  .callGateway(transport, previewGateway)
                  .resultBlob()
                  .getBytes()
              : blobs.read(blob));
    }
    return contents;
  }

  @Override
  public String toString() {
    return previewGateway == null
        ? flowId.toString()
        : flowId + " " + previewGateway + " " + previewId;
  }
}
