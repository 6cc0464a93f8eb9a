package io.fenceline.cluster.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.ProvenanceBlob;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the blobs of publications. A roll-up can retire a blob after its publication was listed;
 * the reader then reads the roll-up, which holds the same windows. Thread-safe.
 */
public final class PublicationReader {
  private final GateClient gateClient;
  private final BlobClient blobClient;

  public PublicationReader(GateClient gateClient, BlobClient blobClient) {
    this.gateClient = gateClient;
    this.blobClient = blobClient;
  }

  /** Returns a result blob that holds {@code publication.windows()}, and possibly other windows. */
  public byte[] readResultBlob(ContentHash flowId, Publication publication) {
    return readCurrent(flowId, publication, current -> blobClient.read(current.getResultBlob()));
  }

  /** Returns the provenance of each commit that published any of the publication's windows. */
  public List<Provenance> readProvenance(ContentHash flowId, Publication publication) {
    if (publication.provenanceBlob() == null) {
      return List.of(requireNonNull(publication.provenance()));
    }
    byte[] blob =
        readCurrent(
            flowId,
            publication,
            current -> blobClient.read(requireNonNull(current.provenanceBlob())));
    return ProvenanceBlob.decode(blob).stream()
        .filter(entry -> !entry.windows().intersect(publication.windows()).isEmpty())
        .toList();
  }

  /** Contiguous windows that one run has published. */
  public record RunWindows(RunId runId, WindowRange windows) {}

  /** Splits the windows of {@code publication} by the runs that published them. */
  public List<RunWindows> splitByRun(ContentHash flowId, Publication publication) {
    List<RunWindows> parts = new ArrayList<>();
    for (Provenance entry : readProvenance(flowId, publication)) {
      WindowRange windows = entry.windows().intersect(publication.windows());
      if (!parts.isEmpty() && parts.getLast().runId().equals(entry.runId())) {
        windows = parts.removeLast().windows().span(windows);
      }
      parts.add(new RunWindows(entry.runId(), windows));
    }
    return parts;
  }

  private byte[] readCurrent(
      ContentHash flowId, Publication publication, Function<Publication, byte[]> reader) {
    try {
      return reader.apply(publication);
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob()) {
        throw e;
      }
      return reader.apply(
          gateClient
              .streamPublications(flowId, publication.windows())
              .findFirst()
              .filter(current -> !current.blob().equals(publication.blob()))
              .orElseThrow(() -> e));
    }
  }
}
