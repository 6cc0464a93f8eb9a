package io.fenceline.protocol.gate;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongFunction;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored provenance of a roll-up, or of evicted windows with their hashes: zlib-compressed
 * CBOR. See docs/formats/gate.md.
 */
public final class ProvenanceBlob {
  private static final int FORMAT_VERSION = 1;

  private record Content(
      int formatVersion,
      List<Provenance> entries,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ContentHash> windowHashes) {}

  private ProvenanceBlob() {}

  public static byte[] encode(List<Provenance> entries) {
    return encode(entries, null);
  }

  /** {@code windowHashes} has the content hash of each window of the contiguous {@code entries}. */
  public static byte[] encode(List<Provenance> entries, @Nullable List<ContentHash> windowHashes) {
    var buffer = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(buffer)) {
      output.write(Codec.encode(new Content(FORMAT_VERSION, entries, windowHashes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.toByteArray();
  }

  public static List<Provenance> decode(byte[] blob) {
    return decodeContent(blob).entries();
  }

  /** Returns the content hashes of evicted windows, by window. */
  public static LongFunction<ContentHash> decodeHashes(byte[] blob) {
    Content content = decodeContent(blob);
    List<ContentHash> hashes = requireNonNull(content.windowHashes());
    long firstWindow = content.entries().getFirst().windows().start();
    return window -> hashes.get(Math.toIntExact(window - firstWindow));
  }

  private static Content decodeContent(byte[] blob) {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(blob))) {
      Content content = Codec.decode(input.readAllBytes(), Content.class);
      if (content.formatVersion() != FORMAT_VERSION) {
        throw new FencelineException(
            ErrorCode.UNSUPPORTED_FORMAT,
            "The provenance blob has format_version=%d; this release reads %d"
                .formatted(content.formatVersion(), FORMAT_VERSION));
      }
      return content;
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA, "The provenance blob is not a zlib stream", e);
    }
  }
}
