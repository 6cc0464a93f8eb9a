package io.fenceline.benchmarks.api;

import io.fenceline.client.TableFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** An analyst's operations through one of the product's interfaces. */
interface ClientInterface {
  void importFile(String dataset, Workload workload) throws IOException;

  void sendFeed(String dataset, Workload workload) throws IOException;

  /** Returns the id of a finished run with {@code n} as its parameter. */
  String runFlow(Path flowFile, int n) throws IOException;

  /** Returns the checksum of the download. */
  long downloadResults(String runId, TableFormat format) throws IOException;

  /** Returns the checksum of the download. */
  long exportDataset(String dataset, TableFormat format) throws IOException;

  /** Returns the checksum of one output as Arrow. */
  long downloadColumn(String runId, String column) throws IOException;

  /** Returns the checksum of the newest window as Arrow. */
  long downloadLatestWindow(String runId) throws IOException;

  /** Returns the URL, or its path. */
  String createParquetUrl(String runId) throws IOException;

  /** Receives every window of a finished run by subscription, and returns the number of rows. */
  long subscribeResults(String runId) throws IOException;

  /** Returns the number of listed runs. */
  int listRuns() throws IOException;

  static long computeChecksum(InputStream input) throws IOException {
    var checksum = new CRC32C();
    try (input) {
      input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    }
    return checksum.getValue();
  }
}
