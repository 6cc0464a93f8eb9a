package io.fenceline.client.http;

import java.io.IOException;
import java.io.OutputStream;

/** Streams the body of an upload. It is called once for each attempt, and writes the same bytes. */
@FunctionalInterface
public interface BodyWriter {
  /**
   * Writes the body without closing {@code output}. An {@link IOException} counts as a failure of
   * the connection and is retried; report a local failure with an unchecked exception.
   */
  void writeTo(OutputStream output) throws IOException;
}
