package io.fenceline.gateway.results;

import java.io.IOException;

/** Passes the windows of one request, in order, to a consumer. */
interface WindowScan extends AutoCloseable {
  void readWindows(RowSelection selection, WindowReader.WindowConsumer consumer) throws IOException;

  @Override
  default void close() {}
}
