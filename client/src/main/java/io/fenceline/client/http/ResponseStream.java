package io.fenceline.client.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The body of a streamed response. A failed read names the gateway, and reports it as broken. */
final class ResponseStream extends FilterInputStream {
  private final String gateway;
  private final Runnable onFailure;

  ResponseStream(InputStream body, String gateway, Runnable onFailure) {
    super(body);
    this.gateway = gateway;
    this.onFailure = onFailure;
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
      onFailure.run();
      throw new IOException(
          "The response from %s is incomplete: %s".formatted(gateway, e.getMessage()), e);
    }
  }
}
