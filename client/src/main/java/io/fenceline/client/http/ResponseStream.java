package io.fenceline.client.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of a streamed response. A failed read names the gateway, and reports it as broken. */
public final class ResponseStream extends FilterInputStream {
  private static final int TRANSFER_BYTE_COUNT = 128 << 10;

  private final String gateway;
  private final Runnable onFailure;
  private final @Nullable String note;

  ResponseStream(HttpExchanges.Response body, String gateway, Runnable onFailure) {
    super(body);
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
      reportFailure();
      throw new IOException(
          "The response from %s is incomplete: %s".formatted(gateway, e.getMessage()), e);
    }
  }

  /** The inherited method makes a system call for every 16 KiB. */
  @Override
  public long transferTo(OutputStream output) throws IOException {
    byte[] buffer = new byte[TRANSFER_BYTE_COUNT];
    long byteCount = 0;
    for (int length = read(buffer); length >= 0; length = read(buffer)) {
      output.write(buffer, 0, length);
      byteCount += length;
    }
    return byteCount;
  }
}
