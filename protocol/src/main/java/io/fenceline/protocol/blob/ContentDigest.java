package io.fenceline.protocol.blob;

import io.fenceline.core.ContentHash;
import io.fenceline.transport.Payload;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;

/** The SHA-256 and the CRC-32C of a blob, from one pass over the same bytes. */
public record ContentDigest(ContentHash contentHash, int checksum) {
  public static ContentDigest of(Payload content) {
    MessageDigest digest = ContentHash.createDigest();
    int checksum =
        content.computeChecksum(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return new ContentDigest(ContentHash.fromDigest(digest), checksum);
  }
}
