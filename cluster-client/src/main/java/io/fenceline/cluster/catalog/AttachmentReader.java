package io.fenceline.cluster.catalog;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.CatalogQuery;
import java.util.stream.Stream;

/** Reads the content that records refer to by its hash. Thread-safe. */
public record AttachmentReader(CatalogClient catalog, BlobClient blobs) {

  /** Reads each blob when the stream reaches it. */
  public Stream<byte[]> readBlobs(ContentHash contentHash) {
    return catalog.call(new CatalogQuery.GetAttachment(contentHash)).blobs().stream()
        .map(blobs::read);
  }
}
