package io.fenceline.ingest.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventTimePartitionerTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("bits", ColumnType.INT64),
          new Schema.Column("text", ColumnType.STRING));
  private static final int BATCH_ROW_COUNT = 100_000;
  private static final int BATCH_COUNT = 14;

  @Test
  void partitionsShuffledRowsThroughSpillFiles(@TempDir Path directory) {
    try (var space = new ScratchSpace(directory)) {
      var partitioner = new EventTimePartitioner(SCHEMA, space);
      partitioner.addBatch(createBatch(0));
      IntStream.range(1, BATCH_COUNT)
          .parallel()
          .forEach(index -> partitioner.addBatch(createBatch(index)));
      var seenOrdinals = new BitSet();
      long previousMaxTime = Long.MIN_VALUE;

      for (Supplier<RecordBatch> partition : partitioner.listPartitions(150_000, false)) {
        RecordBatch batch = partition.get();
        var times = Arrays.stream(batch.eventTimes(), 0, batch.rowCount()).summaryStatistics();
        assertThat(times.getMin()).isGreaterThan(previousMaxTime);
        assertThat(batch.rowCount()).isLessThan(165_000);
        assertThat(IntStream.range(0, batch.rowCount()).filter(row -> !isIntact(batch, row)))
            .isEmpty();
        Map<String, Long> lastOrdinals = new HashMap<>();
        for (int row = 0; row < batch.rowCount(); row++) {
          Long previous =
              lastOrdinals.put(
                  batch.getKey(row) + "@" + batch.eventTimes()[row], batch.ordinals()[row]);
          seenOrdinals.set(
              (int) batch.ordinals()[row], previous == null || previous < batch.ordinals()[row]);
        }
        assertThat(IntStream.range(0, batch.rowCount()).mapToObj(batch::getKey).toList())
            .isSorted();
        previousMaxTime = times.getMax();
        partitioner.releaseBatch(batch);
      }

      assertThat(seenOrdinals.cardinality())
          .as("rows in append order")
          .isEqualTo(BATCH_COUNT * BATCH_ROW_COUNT);
      assertThat(directory).isNotEmptyDirectory();
    }
  }

  @Test
  void splitsOrRefusesAnEventTimeWithTooManyRows(@TempDir Path directory) {
    int rowCount = 1_000_000;
    long[] zeros = new long[rowCount];
    try (var space = new ScratchSpace(directory)) {
      var partitioner = new EventTimePartitioner(Schema.of(), space);
      for (long index = 0; index < 6; index++) {
        long[] ordinals = LongStream.range(index * rowCount, (index + 1) * rowCount).toArray();
        partitioner.addBatch(
            new RecordBatch(
                Schema.of(),
                rowCount,
                new String[] {"A"},
                new int[rowCount],
                zeros,
                zeros,
                zeros,
                ordinals,
                new boolean[rowCount],
                List.of()));
      }

      assertThat(partitioner.listPartitions(rowCount, true))
          .map(partition -> partition.get().rowCount())
          .hasSize(6)
          .containsOnly(rowCount);
      assertThatThrownBy(() -> partitioner.listPartitions(rowCount, false))
          .hasMessageContaining("rows share event_time 1970-01-01T00:00:00Z");
    }
  }

  /** Every field of a row is a function of its ordinal. */
  private static RecordBatch createBatch(int batchIndex) {
    var builder = new RecordBatchBuilder(SCHEMA);
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      long ordinal = (long) batchIndex * BATCH_ROW_COUNT + row;
      long bits = new SplittableRandom(ordinal).nextLong();
      builder.addRow(
          getKey(ordinal, bits), bits % 9_000 * Times.DAY, ~bits, bits / 2, bits % 5 == 0);
      builder.setOrdinal(ordinal).setLong(0, bits);
      if (bits > 0) {
        builder.setString(1, "T" + bits % 11);
      }
    }
    return builder.build();
  }

  /** Even batches use the shared keys. Odd ones have unique keys, which soon exceed its limit. */
  private static String getKey(long ordinal, long bits) {
    return "K" + (ordinal / BATCH_ROW_COUNT % 2 == 0 ? bits % 97 : bits);
  }

  private static boolean isIntact(RecordBatch batch, int row) {
    long bits = new SplittableRandom(batch.ordinals()[row]).nextLong();
    return batch.getKey(row).equals(getKey(batch.ordinals()[row], bits))
        && batch.eventTimes()[row] == bits % 9_000 * Times.DAY
        && batch.recordIds()[row] == ~bits
        && batch.knownTimes()[row] == bits / 2
        && batch.deleted()[row] == (bits % 5 == 0)
        && Objects.equals(batch.columns().get(0).getValue(row), bits)
        && Objects.equals(batch.columns().get(1).getValue(row), bits > 0 ? "T" + bits % 11 : null);
  }
}
