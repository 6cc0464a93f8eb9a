package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.LongRange;
import java.util.Arrays;

/**
 * The rows of an import that equal earlier ones or are empty on a holiday, by ordinal. It takes two
 * bits a row, and nothing while it is empty. Thread-safe.
 */
final class SkippedRows {
  private long[] words = {};
  private long[] countsBeforeWord = {};
  private long count;
  private long holidayCount;
  private LongRange eventTimes = new LongRange(Long.MAX_VALUE, Long.MIN_VALUE);

  /** Adds a row, unless it has been added. */
  synchronized void addRow(long ordinal, long eventTime) {
    addOrdinal(ordinal);
    eventTimes =
        new LongRange(Math.min(eventTimes.min(), eventTime), Math.max(eventTimes.max(), eventTime));
  }

  /** Adds a row that the sorter does not get, before any row that equals another. */
  synchronized void addHolidayRow(long ordinal) {
    addOrdinal(ordinal);
    holidayCount++;
  }

  private void addOrdinal(long ordinal) {
    int wordIndex = Math.toIntExact(ordinal / Long.SIZE);
    if (wordIndex >= words.length) {
      words = Arrays.copyOf(words, 2 * wordIndex + 1);
    }
    if ((words[wordIndex] >>> ordinal & 1) == 0) {
      count++;
      words[wordIndex] |= 1L << ordinal;
      countsBeforeWord = new long[0];
    }
  }

  synchronized boolean hasRow(long ordinal) {
    long wordIndex = ordinal / Long.SIZE;
    return wordIndex < words.length && (words[(int) wordIndex] >>> ordinal & 1) != 0;
  }

  /** Counts the rows that equal earlier ones. */
  synchronized long getCount() {
    return count - holidayCount;
  }

  synchronized long getHolidayCount() {
    return holidayCount;
  }

  synchronized LongRange getEventTimes() {
    return eventTimes;
  }

  /** Closes the gaps in the ordinals of {@code batch}. Every skipped row must have been added. */
  synchronized void renumberRows(RecordBatch batch) {
    if (countsBeforeWord.length == 0) {
      countsBeforeWord = new long[words.length + 1];
      for (int index = 0; index < words.length; index++) {
        countsBeforeWord[index + 1] = countsBeforeWord[index] + Long.bitCount(words[index]);
      }
    }
    long[] ordinals = batch.ordinals();
    for (int row = 0; row < batch.rowCount(); row++) {
      long wordIndex = ordinals[row] / Long.SIZE;
      ordinals[row] -=
          wordIndex >= words.length
              ? count
              : countsBeforeWord[(int) wordIndex]
                  + Long.bitCount(words[(int) wordIndex] & ((1L << ordinals[row]) - 1));
    }
  }
}
