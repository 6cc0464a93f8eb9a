package io.fenceline.transport;

import io.fenceline.transport.codec.Attachment;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Bulk bytes in a request or reply. Unlike a {@code byte[]} component, a payload travels beside the
 * encoded message and is never copied into it. It cannot be logged or stored.
 */
public final class Payload implements Attachment {
  /** Produces a payload's bytes when the connection is ready for them. */
  public interface Source {
    void writeTo(OutputStream output) throws IOException;

    /** Called once for a source that a {@link Reader} made, when its request has been answered. */
    default void releaseMemory() {}
  }

  /** Receives the next {@code byteCount} bytes of a connection. */
  public interface Reader {
    Reader INTO_ARRAY = (input, byteCount) -> of(Frame.readBytes(input, byteCount));

    Payload readPayload(DataInputStream input, int byteCount) throws IOException;
  }

  private static final int TILE_BYTE_COUNT = 128 << 10;

  private final int byteCount;
  private final Source source;
  private final byte @Nullable [] bytes;
  private SharedMemory.@Nullable Copy sharedCopy;

  private Payload(int byteCount, Source source, byte @Nullable [] bytes) {
    this.byteCount = byteCount;
    this.source = source;
    this.bytes = bytes;
  }

  /** Wraps {@code bytes}, which must not change afterwards. */
  public static Payload of(byte[] bytes) {
    return new Payload(bytes.length, output -> writeTiles(bytes, output), bytes);
  }

  /** An output that passes over the bytes twice then finds them in the cache. */
  private static void writeTiles(byte[] bytes, OutputStream output) throws IOException {
    for (int offset = 0; offset < bytes.length; offset += TILE_BYTE_COUNT) {
      output.write(bytes, offset, Math.min(TILE_BYTE_COUNT, bytes.length - offset));
    }
  }

  /** Creates a payload whose {@code source} writes exactly {@code byteCount} bytes. */
  public static Payload ofSource(int byteCount, Source source) {
    return new Payload(byteCount, source, null);
  }

  public byte[] getBytes() {
    return Objects.requireNonNull(bytes, "A streamed payload has no byte array");
  }

  public int getByteCount() {
    return byteCount;
  }

  public Source getSource() {
    return source;
  }

  public void writeTo(OutputStream output) throws IOException {
    source.writeTo(output);
  }

  /** Returns the CRC-32C of the bytes, which it also writes to {@code output}. */
  public int computeChecksum(OutputStream output) {
    var checkedOutput = new CheckedOutputStream(output, new CRC32C());
    try {
      writeTo(checkedOutput);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) checkedOutput.getChecksum().getValue();
  }

  /** Returns a reference to the bytes in shared memory, or null if it has no room. */
  synchronized SharedMemory.@Nullable Copy retainSharedCopy() {
    if (sharedCopy == null || !sharedCopy.tryRetain()) {
      sharedCopy = Objects.requireNonNull(SharedMemory.findProcessMemory()).copyPayload(this);
    }
    return sharedCopy;
  }

  boolean isStreamed() {
    return bytes == null;
  }
}
