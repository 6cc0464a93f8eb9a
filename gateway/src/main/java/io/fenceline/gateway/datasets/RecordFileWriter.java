package io.fenceline.gateway.datasets;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.gateway.parquet.ChunkEncoder;
import io.fenceline.gateway.parquet.StoredParquetFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides records, which arrive by key, into the row groups of a Parquet file. It cuts each block
 * of consecutive records by event time, so that a query can skip groups by key and by time.
 *
 * <p>Invariant: the groups depend on the records, and not on their batches. Not thread-safe.
 */
final class RecordFileWriter {
  private static final int BLOCK_CELL_COUNT = 1 << 22;
  private static final int BLOCK_CHARACTER_COUNT = 4 << 20;

  /** A block, and one group of it in three forms. */
  static final long BUFFER_BYTE_COUNT = 2L * Long.BYTES * BLOCK_CELL_COUNT;

  private static final int FIXED_FIELD_COUNT = 6;
  private static final int MIN_GROUP_ROW_COUNT = 1 << 15;
  private static final int SAMPLE_COUNT = 1_021;

  private final Schema schema;
  private final StoredParquetFile.Writer file;
  private final int maxBlockRowCount;
  private RecordBatchBuilder block;
  private long characterCount;

  RecordFileWriter(Schema schema, StoredParquetFile.Writer file) {
    this.schema = schema;
    this.file = file;
    maxBlockRowCount = BLOCK_CELL_COUNT / (FIXED_FIELD_COUNT + schema.columns().size());
    block = new RecordBatchBuilder(schema);
  }

  void addBatch(RecordBatch batch) {
    List<ValueColumn> stringColumns =
        batch.columns().stream().filter(column -> column.type() == ColumnType.STRING).toList();
    int fromRow = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int index = 0; index < stringColumns.size(); index++) {
        characterCount +=
            stringColumns.get(index).getValue(row) instanceof String text ? text.length() : 0;
      }
      if (block.getRowCount() + row + 1 - fromRow == maxBlockRowCount
          || characterCount >= BLOCK_CHARACTER_COUNT) {
        block.addRows(batch, fromRow, row + 1);
        fromRow = row + 1;
        flushBlock();
      }
    }
    block.addRows(batch, fromRow, batch.rowCount());
  }

  void flushBlock() {
    RecordBatch records = block.build();
    List<ValueColumn> columns = RecordTables.toTableBatch(records).columns();
    for (int[] rows : partitionByTime(records.eventTimes(), records.rowCount())) {
      file.addRowGroup(
          rows.length,
          columns.parallelStream().map(column -> ChunkEncoder.encodeRows(column, rows)).toList());
    }
    block = new RecordBatchBuilder(schema, records.rowCount());
    characterCount = 0;
  }

  /** Returns the rows of each non-empty range of times, between quantiles of a sample. */
  private static List<int[]> partitionByTime(long[] times, int rowCount) {
    int groupCount = Math.max(1, rowCount / MIN_GROUP_ROW_COUNT);
    // The multiplier is a prime, so that no period of the times aligns with the sample.
    long[] sample =
        IntStream.range(0, groupCount == 1 ? 0 : SAMPLE_COUNT)
            .mapToLong(index -> times[(int) (index * 1_000_000_007L % rowCount)])
            .sorted()
            .toArray();
    long[] bounds =
        IntStream.range(1, groupCount)
            .mapToLong(group -> sample[group * SAMPLE_COUNT / groupCount])
            .distinct()
            .toArray();
    IntStream.Builder[] groups = new IntStream.Builder[bounds.length + 1];
    Arrays.setAll(groups, _ -> IntStream.builder());
    for (int row = 0; row < rowCount; row++) {
      groups[Math.abs(Arrays.binarySearch(bounds, times[row]) + 1)].add(row);
    }
    return Arrays.stream(groups)
        .map(group -> group.build().toArray())
        .filter(rows -> rows.length > 0)
        .toList();
  }
}
