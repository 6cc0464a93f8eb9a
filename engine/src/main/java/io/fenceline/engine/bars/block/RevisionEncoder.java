package io.fenceline.engine.bars.block;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/** Sorts the revisions of a {@link BarBlock} by step. Not thread-safe. */
final class RevisionEncoder {
  /** For each revision, {@code step * 2^32 + position} and then the value's bits. */
  private final WordQueue words = new WordQueue();

  private int[] countByStep = {};
  private int revisionCount;

  void addRevision(int slot, int bar, int step, double value) {
    words.addWord(((long) step << Integer.SIZE) | ((long) slot << BarBlock.BAR_BITS) | bar);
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
