package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Lanes;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sorts the elements with the same index in several padded rows, for all indexes at once.
 * Immutable.
 */
final class SortingNetwork {
  private static final VectorSpecies<Long> LONGS = Lanes.SPECIES.withLanes(long.class);

  /** This many elements of 64 rows fit the level 1 cache. */
  private static final int TILE_LENGTH = 64;

  /** The lower and the higher row of each comparator. */
  private final int[] comparators;

  /** Lists the comparators of Batcher's odd-even merge sort. */
  SortingNetwork(int rowCount) {
    IntStream.Builder pairs = IntStream.builder();
    for (int runLength = 1; runLength < rowCount; runLength *= 2) {
      for (int distance = runLength; distance > 0; distance /= 2) {
        for (int low = 0; low + distance < rowCount; low++) {
          boolean isInOneMerge = low / (2 * runLength) == (low + distance) / (2 * runLength);
          // The first stage pairs the two runs. A later one pairs each odd block with the next.
          if (isInOneMerge && (distance == runLength || (low & distance) != 0)) {
            pairs.add(low).add(low + distance);
          }
        }
      }
    }
    comparators = pairs.build().toArray();
  }

  void sortColumns(long[][] rows) {
    for (int start = 0; start < rows[0].length; start += TILE_LENGTH) {
      int end = Math.min(rows[0].length, start + TILE_LENGTH);
      for (int comparator = 0; comparator < comparators.length; comparator += 2) {
        long[] low = rows[comparators[comparator]];
        long[] high = rows[comparators[comparator + 1]];
        for (int index = start; index < end; index += LONGS.length()) {
          LongVector x = LongVector.fromArray(LONGS, low, index);
          LongVector y = LongVector.fromArray(LONGS, high, index);
          x.min(y).intoArray(low, index);
          x.max(y).intoArray(high, index);
        }
      }
    }
  }
}
