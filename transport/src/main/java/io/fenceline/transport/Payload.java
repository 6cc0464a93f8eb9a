package io.fenceline.transport;

import io.fenceline.transport.codec.Attachment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bulk bytes in a request or reply. Unlike a {@code byte[]} component, a payload travels beside the
 * encoded message and is never copied into it. It cannot be logged or stored.
 */
public final class Payload implements Attachment {
  /** Produces a payload's bytes when the connection is ready for them. */
  public interface Source {
    void writeTo(OutputStream output) throws IOException;
  }

  private final int byteCount;
  private final Source source;
  private final byte @Nullable [] bytes;

  private Payload(int byteCount, Source source, byte @Nullable [] bytes) {
    this.byteCount = byteCount;
    this.source = source;
    this.bytes = bytes;
  }

  /** Wraps {@code bytes}, which must not change afterwards. */
  public static Payload of(byte[] bytes) {
    return new Payload(bytes.length, output -> output.write(bytes), bytes);
  }

  /** Creates an outgoing payload whose {@code source} writes exactly {@code byteCount} bytes. */
  public static Payload ofSource(int byteCount, Source source) {
    return new Payload(byteCount, source, null);
  }

  public byte[] getBytes() {
    return Objects.requireNonNull(bytes, "A streamed payload has no byte array");
  }

  public int getByteCount() {
    return byteCount;
  }

  public void writeTo(OutputStream output) throws IOException {
    source.writeTo(output);
  }

  boolean isStreamed() {
    return bytes == null;
  }
}
