package io.fenceline.engine.bars;

import io.fenceline.core.record.StringDictionary;

/**
 * The versioned bars of a plan's aggregates: the input of stage 2 in every mode.
 *
 * <p>A <em>step</em> is a bar index that stands for the view as of that bar's end plus the delay. A
 * bar is first released at the step with its own index, and may be revised at later steps. An
 * {@code aggregateIndex} counts the plan's aggregates and then its columns. Null is NaN. Not
 * thread-safe.
 */
public interface BarSource {
  /** Receives the new value of a revised cell. */
  @FunctionalInterface
  interface RevisionSink {
    void accept(long bar, int slot, double value);

    /** Returns a sink that applies revisions to {@code rows}, and ignores those of later bars. */
    static RevisionSink overwriteRows(long firstBar, double[][] rows) {
      return (bar, slot, value) -> {
        if (bar - firstBar < rows.length) {
          rows[(int) (bar - firstBar)][slot] = value;
        }
      };
    }
  }

  /**
   * Returns the number of key slots. In a batch source they are fixed and in key order. A live
   * source appends slots, and never reassigns one.
   */
  int getKeyCount();

  String getKey(int slot);

  /**
   * Returns true if this is a batch source that omits no key with a value in its range. An
   * evaluator can then move on from it to the next such source.
   */
  default boolean hasAllKeys() {
    return false;
  }

  StringDictionary getStrings();

  /** Estimates the heap that reading all its bars adds to {@link #getStrings}. */
  default long estimateStringBytes() {
    return 0;
  }

  /** Returns the code of a string in this source's rows. Codes have equality, but no order. */
  default double internString(String string) {
    return getStrings().intern(string);
  }

  /** Inverts {@link #internString}. */
  default String getString(double code) {
    return getStrings().getString((int) code);
  }

  /** Precedes the reads of each step, on the way to the window that ends at {@code windowBar}. */
  default void startStep(long step, long windowBar) {}

  /** Overwrites the first {@link #getKeyCount} elements of {@code row} with a first release. */
  void readBar(int aggregateIndex, long bar, double[] row);

  /**
   * Reports the cells of the bars [minBar, step) whose value at {@code step} differs from that at
   * the step before, each once and in no particular order. A live source may also report cells
   * whose value is unchanged.
   */
  void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink);

  /**
   * Reports the revisions of the steps [firstStep, lastStep]. Those of one cell are in step order.
   */
  default void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    for (long step = firstStep; step <= lastStep; step++) {
      readRevisions(aggregateIndex, step, minBar, sink);
    }
  }

  /** Fills {@code rows[i]} with the bar {@code firstBar + i} at {@code step}, for a warm-up. */
  default void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, rows);
    for (long bar = firstBar; bar <= step; bar++) {
      if (bar - firstBar < rows.length) {
        readBar(aggregateIndex, bar, rows[(int) (bar - firstBar)]);
      }
      readRevisions(aggregateIndex, bar, firstBar, sink);
    }
  }
}
