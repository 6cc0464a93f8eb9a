package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import java.util.List;

/** Reads the consecutive windows in a blob, by their indexes in the schedule. Thread-safe. */
public sealed interface ResultBlob permits ChunkedResultBlob, Version1ResultBlob {
  /** What the blob's index holds about one window. */
  record Entry(ContentHash contentHash, long windowEnd, long asOfTime, int rowCount) {}

  /** Opens a whole blob of any format version. */
  static ResultBlob open(byte[] bytes) {
    return ResultIndex.readVersion(bytes) == Version1ResultBlob.FORMAT_VERSION
        ? new Version1ResultBlob(bytes)
        : new ChunkedResultBlob(bytes);
  }

  long getFirstWindow();

  int getWindowCount();

  Entry getEntry(long window);

  /** Returns the most rows that {@link #readWindow} decodes. */
  default int getDecodedRowCount(long window) {
    return getEntry(window).rowCount();
  }

  /** Estimates the mean length of a window's key texts, without decoding them. */
  int estimateKeyByteCount(long window);

  /** Returns all keys of a window, for which no chunk has to be fetched. */
  ResultKeys readKeys(long window);

  default WindowResult readWindow(long window) {
    return readWindow(window, List.of());
  }

  /** Decodes only {@code columnNames}, in that order, or all columns if the list is empty. */
  WindowResult readWindow(long window, List<String> columnNames);

  /**
   * Decodes the values for {@link #readKeys} into the start of {@code columns}, which the caller
   * can reuse. All of the window's rows must have been fetched.
   */
  default void decodeValues(long window, List<String> columnNames, double[][] columns) {
    double[][] values = readWindow(window, columnNames).columns();
    for (int column = 0; column < values.length; column++) {
      System.arraycopy(values[column], 0, columns[column], 0, values[column].length);
    }
  }
}
