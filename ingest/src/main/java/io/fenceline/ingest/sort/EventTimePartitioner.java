package io.fenceline.ingest.sort;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Partitions any number of rows, added in any order, into disjoint ranges of event time that each
 * fit in memory. Batches become sorted runs, which spill to scratch space; a partition is one slice
 * of each run, so every row is written and read once.
 *
 * <p>{@link #addBatch} is thread-safe, and all its calls precede {@link #listPartitions}.
 */
public final class EventTimePartitioner {

  private static final int SAMPLES_PER_PARTITION = 2048;
  private static final long PARTITION_BYTE_COUNT = 64 << 20;
  private static final long MAX_PARTITION_BYTE_COUNT = 4 * PARTITION_BYTE_COUNT;

  private final Schema schema;
  private final ScratchSpace space;
  private final SharedKeys sharedKeys = new SharedKeys();
  private final ArrayPool arrays = new ArrayPool();
  private final Map<Long, SortedRun> runsByFirstOrdinal = new ConcurrentSkipListMap<>();

  public EventTimePartitioner(Schema schema, ScratchSpace space) {
    this.schema = schema;
    this.space = space;
  }

  /** Adds a non-empty batch that has this partitioner's schema. Ordinals are unique. */
  public void addBatch(RecordBatch batch) {
    runsByFirstOrdinal.put(batch.ordinals()[0], new SortedRun(batch, sharedKeys, space));
  }

  /**
   * Returns readers of partitions of up to about {@code maxRowCount} rows, in event time order. In
   * a partition, each key's rows are consecutive, and those with one event time keep the order of
   * their batches' ordinals and rows.
   *
   * @param canSplitEventTime whether more rows of one event time than fit in memory become several
   *     overlapping partitions, or are refused
   */
  public List<Supplier<RecordBatch>> listPartitions(int maxRowCount, boolean canSplitEventTime) {
    List<SortedRun> runs = List.copyOf(runsByFirstOrdinal.values());
    long rowCount = countRowsThrough(runs, Long.MAX_VALUE);
    if (rowCount == 0) {
      return List.of();
    }
    long rowByteCount =
        (long) Long.BYTES * (SortedRun.FIRST_VALUE + schema.columns().size())
            + runs.stream().mapToLong(SortedRun::getDictionaryByteCount).sum() / rowCount;
    int rowLimit = Math.clamp(PARTITION_BYTE_COUNT / rowByteCount, 1, maxRowCount);

    List<Supplier<RecordBatch>> partitions = new ArrayList<>();
    long previousTime = Long.MIN_VALUE;
    long previousCount = 0;
    for (long throughTime : chooseEndTimes(runs, rowLimit)) {
      long afterTime = previousTime;
      long count = countRowsThrough(runs, throughTime);
      if ((count - previousCount) * rowByteCount <= MAX_PARTITION_BYTE_COUNT) {
        partitions.add(() ->
            new Partition(runs, afterTime, throughTime, arrays).readBatch(schema, sharedKeys));
      } else if (canSplitEventTime) {
        runs.stream()
            .filter(run -> run.countRowsThrough(throughTime) > run.countRowsThrough(afterTime))
            .map(run -> new Partition(List.of(run), afterTime, throughTime, arrays))
            .forEachOrdered(
                partition -> partitions.add(() -> partition.readBatch(schema, sharedKeys)));
      } else {
        throw createSizeError(rowByteCount, throughTime);
      }
      previousTime = throughTime;
      previousCount = count;
    }
    return partitions;
  }

  /** Lets later partitions overwrite the arrays of {@code partition}. */
  public void releaseBatch(RecordBatch partition) {
    List.of(
            partition.eventTimes(),
            partition.recordIds(),
            partition.knownTimes(),
            partition.ordinals())
        .forEach(arrays::releaseArray);
    partition.columns().forEach(column -> arrays.releaseArray(column.values()));
  }

  private static FencelineException createSizeError(long rowByteCount, long eventTime) {
    return new FencelineException(
        ErrorCode.LIMIT_EXCEEDED,
        "More than %d rows share event_time %s; import them in several parts"
            .formatted(
                (MAX_PARTITION_BYTE_COUNT - PARTITION_BYTE_COUNT) / rowByteCount,
                Times.format(eventTime)));
  }

  /** Returns the roundest time in [low, high], so that bar blocks seldom divide a segment. */
  private static long findRoundTime(long low, long high) {
    return LongStream.concat(
            LongStream.iterate(128 * Times.DAY, unit -> unit >= Times.DAY, unit -> unit / 2),
            LongStream.of(32 * 60, 16 * 60, 8 * 60, 4 * 60, 2 * 60, 60, 1)
                .map(seconds -> seconds * Times.SECOND))
        .filter(unit -> Math.floorDiv(high, unit) >= Math.ceilDiv(low, unit))
        .map(unit -> Math.floorDiv(high, unit) * unit)
        .findFirst()
        .orElse(high);
  }

  /** Returns each partition's last event time. Every partition holds at least one sampled row. */
  private static long[] chooseEndTimes(List<SortedRun> runs, int rowLimit) {
    int stride = Math.ceilDiv(rowLimit, SAMPLES_PER_PARTITION);
    int sampleLimit = rowLimit / stride;
    long[] samples = sampleEventTimes(runs, stride);
    LongStream.Builder endTimes = LongStream.builder();
    int index = 0;
    while (index < samples.length) {
      long endTime =
          samples.length - index <= sampleLimit
              ? samples[samples.length - 1]
              : findRoundTime(samples[index + sampleLimit / 3], samples[index + sampleLimit - 1]);
      endTimes.add(endTime);
      while (index < samples.length && samples[index] <= endTime) {
        index++;
      }
    }
    return endTimes.build().toArray();
  }

  /** Returns one time for about every {@code stride} rows, and the greatest time, ascending. */
  private static long[] sampleEventTimes(List<SortedRun> runs, int stride) {
    // Equal offsets would sample equal quantiles of the runs of shuffled input.
    var offsets = new SplittableRandom(0);
    LongStream.Builder samples = LongStream.builder();
    long maxTime = Long.MIN_VALUE;
    for (SortedRun run : runs) {
      for (int row = offsets.nextInt(stride); row < run.getRowCount(); row += stride) {
        samples.add(run.getEventTime(row));
      }
      maxTime = Math.max(maxTime, run.getEventTime(run.getRowCount() - 1));
    }
    return samples.add(maxTime).build().sorted().toArray();
  }

  private static long countRowsThrough(List<SortedRun> runs, long time) {
    long rowCount = 0;
    for (SortedRun run : runs) {
      rowCount += run.countRowsThrough(time);
    }
    return rowCount;
  }
}
