package io.fenceline.protocol.gate;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The stored provenance of a roll-up: zlib-compressed CBOR. See docs/formats/gate.md. */
public final class ProvenanceBlob {
  private static final int FORMAT_VERSION = 1;

  private record Content(int formatVersion, List<Provenance> entries) {}

  private ProvenanceBlob() {}

  public static byte[] encode(List<Provenance> entries) {
    var buffer = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(buffer)) {
      output.write(Codec.encode(new Content(FORMAT_VERSION, entries)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.toByteArray();
  }

  public static List<Provenance> decode(byte[] blob) {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(blob))) {
      Content content = Codec.decode(input.readAllBytes(), Content.class);
      if (content.formatVersion() != FORMAT_VERSION) {
        throw new FencelineException(
            ErrorCode.UNSUPPORTED_FORMAT,
            "The provenance blob has format_version=%d; this release reads %d"
                .formatted(content.formatVersion(), FORMAT_VERSION));
      }
      return content.entries();
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA, "The provenance blob is not a zlib stream", e);
    }
  }
}
