package io.fenceline.client.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of a streamed response. A failed read names the gateway, and reports it as broken. */
public final class ResponseStream extends FilterInputStream {
  private static final int TRANSFER_BYTE_COUNT = 128 << 10;

  private final HttpExchanges.Response body;
  private final String gateway;
  private final Runnable onFailure;
  private final @Nullable String note;

  ResponseStream(HttpExchanges.Response body, String gateway, Runnable onFailure) {
    super(body);
    this.body = body;
    this.gateway = gateway;
    this.onFailure = onFailure;
    note = body.note;
  }

  /** Returns the gateway's warning about this response, such as a gap in downloaded results. */
  public Optional<String> getNote() {
    return Optional.ofNullable(note);
  }

  /** Sends later requests to another gateway, after a failure that the body itself describes. */
  public void reportFailure() {
    onFailure.run();
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    try {
      return in.read(buffer, offset, length);
    } catch (IOException e) {
      throw reportIncomplete(e);
    }
  }

  /** The inherited method makes a system call for every 16 KiB. */
  @Override
  public long transferTo(OutputStream output) throws IOException {
    byte[] buffer = new byte[TRANSFER_BYTE_COUNT];
    long byteCount = 0;
    for (ByteBuffer part = readPart(buffer); part != null; part = readPart(buffer)) {
      output.write(part.array(), part.arrayOffset() + part.position(), part.remaining());
      byteCount += part.remaining();
    }
    return byteCount;
  }

  private @Nullable ByteBuffer readPart(byte[] buffer) throws IOException {
    try {
      return body.readPart(buffer);
    } catch (IOException e) {
      throw reportIncomplete(e);
    }
  }

  private IOException reportIncomplete(IOException cause) {
    reportFailure();
    return new IOException(
        "The response from %s is incomplete: %s".formatted(gateway, cause.getMessage()), cause);
  }
}
