package io.fenceline.ingest.table;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.NativeBatch;
import io.fenceline.core.record.ValueColumn;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a {@link NativeBatch}, whose lengths and codes it does not trust. */
final class NativeBatchReader implements FormatReader {
  private final SourceFile file;
  private final NativeBatch batch;
  private boolean isConsumed;

  NativeBatchReader(SourceFile file) throws IOException {
    this.file = file;
    try (InputStream input = Channels.newInputStream(file.content().openChannel())) {
      batch = NativeBatch.decode(input.readNBytes(FeedApi.MAX_BATCH_BYTE_COUNT));
    }
    if (batch.rowCount() < 0 || batch.names().size() != batch.columns().size()) {
      throw file.createError("row_count is negative, or names and columns differ in length");
    }
    for (int index = 0; index < batch.names().size(); index++) {
      if (!isValid(batch.columns().get(index), batch.rowCount())) {
        throw file.createError(
            "column '%s' does not hold row_count=%d valid values"
                .formatted(batch.names().get(index), batch.rowCount()));
      }
    }
  }

  @Override
  public List<String> getColumnNames() {
    return batch.names();
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    if (isConsumed || batch.rowCount() == 0) {
      return null;
    }
    isConsumed = true;
    return new SourceChunk(
        batch.rowCount(),
        index -> new SourceColumn.Typed(batch.columns().get(index)),
        file::describeRow);
  }

  @Override
  public void close() {}

  private static boolean isValid(ValueColumn column, int rowCount) {
    boolean[] nulls = column.nulls();
    if (column.values().length != rowCount || (nulls != null && nulls.length != rowCount)) {
      return false;
    }
    return switch (column.type()) {
      case FLOAT64, INT64 -> true;
      case BOOLEAN -> hasCodesBelow(column, 2);
      case STRING ->
          !Arrays.asList(column.dictionary()).contains(null)
              && hasCodesBelow(column, column.dictionary().length);
    };
  }

  private static boolean hasCodesBelow(ValueColumn column, int limit) {
    long[] codes = column.values();
    return IntStream.range(0, codes.length)
        .allMatch(row -> column.isNull(row) || (codes[row] >= 0 && codes[row] < limit));
  }
}
