package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Ascending rows of a segment, with their known times. Not thread-safe. */
final class PendingRows {
  /** Receives ascending rows, in arrays that are reused. */
  @FunctionalInterface
  interface RowSink {
    void accept(int[] rows, long[] knownTimes, int rowCount);
  }

  /** The decoded fields of this many rows fit the first-level cache. */
  static final int MAX_CHUNK_ROW_COUNT = 256;

  private static final int SAMPLE_COUNT = 15;

  private int[] rows;
  private long[] knownTimes;
  private int rowCount;
  private long minKnownTime;

  private PendingRows(int[] rows, long[] knownTimes, long minKnownTime) {
    this.rows = rows;
    this.knownTimes = knownTimes;
    this.minKnownTime = minKnownTime;
    rowCount = rows.length;
  }

  static PendingRows of(Segment segment) {
    int[] rows = new int[segment.getStatistics().rowCount()];
    Arrays.setAll(rows, row -> row);
    return new PendingRows(rows, segment.readKnownTimes(), segment.getStatistics().minKnownTime());
  }

  int getRowCount() {
    return rowCount;
  }

  boolean hasRowsKnownBy(long time) {
    return rowCount > 0 && minKnownTime <= time;
  }

  /** Removes the rows known by {@code time}, and passes them to {@code sink}. */
  void drainRows(long time, RowSink sink) {
    int[] chunkRows = new int[MAX_CHUNK_ROW_COUNT];
    long[] chunkTimes = new long[MAX_CHUNK_ROW_COUNT];
    int chunkRowCount = 0;
    int remainingCount = 0;
    long minRemainingTime = Long.MAX_VALUE;
    for (int index = 0; index < rowCount; index++) {
      long knownTime = knownTimes[index];
      if (knownTime > time) {
        rows[remainingCount] = rows[index];
        knownTimes[remainingCount++] = knownTime;
        minRemainingTime = Math.min(minRemainingTime, knownTime);
      } else {
        chunkRows[chunkRowCount] = rows[index];
        chunkTimes[chunkRowCount++] = knownTime;
        if (chunkRowCount == MAX_CHUNK_ROW_COUNT) {
          sink.accept(chunkRows, chunkTimes, chunkRowCount);
          chunkRowCount = 0;
        }
      }
    }
    sink.accept(chunkRows, chunkTimes, chunkRowCount);
    minKnownTime = minRemainingTime;
    rowCount = remainingCount;
    if (rowCount < rows.length / 4) {
      rows = Arrays.copyOf(rows, rowCount);
      knownTimes = Arrays.copyOf(knownTimes, rowCount);
    }
  }

  /** Removes and returns the rows up to about the median known time. There must be a row. */
  PendingRows takeEarlierRows() {
    var random = new SplittableRandom(rowCount);
    long[] samples = new long[SAMPLE_COUNT];
    Arrays.setAll(samples, index -> knownTimes[random.nextInt(rowCount)]);
    Arrays.sort(samples);
    long minTakenTime = minKnownTime;
    var takenRows = new IntArrayList(rowCount / 2);
    var takenTimes = new LongArrayList(rowCount / 2);
    drainRows(
        samples[SAMPLE_COUNT / 2],
        (chunkRows, chunkTimes, count) -> {
          takenRows.addElements(takenRows.size(), chunkRows, 0, count);
          takenTimes.addElements(takenTimes.size(), chunkTimes, 0, count);
        });
    return new PendingRows(takenRows.toIntArray(), takenTimes.toLongArray(), minTakenTime);
  }
}
