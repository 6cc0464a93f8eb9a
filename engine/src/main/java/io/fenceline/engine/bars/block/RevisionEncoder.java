package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/** Sorts the revisions of a {@link BarBlock} by step. Not thread-safe. */
final class RevisionEncoder {
  /** For each revision, {@code step * 2^32 + position} and then the value's bits. */
  private final WordQueue words = new WordQueue();

  private int[] countByStep = {};
  private int revisionCount;

  private final int earlierBarCount;
  private final int barBits;

  /** Revised bars lie in [-earlierBarCount, barCount), relative to the block's first bar. */
  RevisionEncoder(int earlierBarCount, int barCount) {
    this.earlierBarCount = earlierBarCount;
    barBits = Integer.SIZE - Integer.numberOfLeadingZeros(earlierBarCount + barCount - 1);
  }

  int getEarlierBarCount() {
    return earlierBarCount;
  }

  int getBarBits() {
    return barBits;
  }

  void addRevision(int slot, int bar, int step, double value) {
    long position = ((long) slot << barBits) | (bar + earlierBarCount);
    if (position >>> Integer.SIZE != 0) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A block of %d revisable bars may have at most %d keys"
              .formatted(1L << barBits, 1L << (Integer.SIZE - barBits)));
    }
    words.addWord(((long) step << Integer.SIZE) | position);
    words.addWord(Double.doubleToRawLongBits(value));
    if (step >= countByStep.length) {
      countByStep = IntArrays.grow(countByStep, step + 1);
    }
    countByStep[step]++;
    revisionCount++;
  }

  int getRevisionCount() {
    return revisionCount;
  }

  /** Returns the steps that have revisions, ascending. */
  int[] listSteps() {
    return IntStream.range(0, countByStep.length).filter(step -> countByStep[step] > 0).toArray();
  }

  /** Returns the index of the first revision of each of {@code steps}, and then their count. */
  int[] computeStepStarts(int[] steps) {
    int[] starts = new int[steps.length + 1];
    for (int index = 0; index < steps.length; index++) {
      starts[index + 1] = starts[index] + countByStep[steps[index]];
    }
    return starts;
  }

  /** Moves the revisions to their sections. */
  void writeRevisions(BlockSection positions, BlockSection values) {
    int[] nextIndexes = computeStepStarts(IntStream.range(0, countByStep.length).toArray());
    for (int remaining = revisionCount; remaining > 0; remaining--) {
      long word = words.removeWord();
      int index = nextIndexes[(int) (word >>> Integer.SIZE)]++;
      positions.setInt(index, (int) word);
      values.setLong(index, words.removeWord());
    }
  }
}
