package io.fenceline.ingest.table;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a page that stay decoded while chunks share them. A page that exceeds its column's
 * share of the memory has several windows, each of which decodes it again. Thread-safe.
 */
final class ParquetWindow {
  private final ParquetPage page;
  private final int fromRow;
  private final int rowCount;
  private @Nullable ParquetValues values;

  ParquetWindow(ParquetPage page, int fromRow, int rowCount) {
    this.page = page;
    this.fromRow = fromRow;
    this.rowCount = rowCount;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Decodes the rows once, and keeps them. */
  synchronized ParquetValues getValues() throws IOException {
    if (values == null) {
      values = readValues(new long[rowCount]);
    }
    return values;
  }

  /** Decodes the rows into {@code words}, which has an element for each. */
  ParquetValues readValues(long[] words) throws IOException {
    return rowCount == page.getRowCount()
        ? page.readValues(words)
        : page.readValues(new long[page.getRowCount()]).copyRows(fromRow, rowCount, words);
  }
}
