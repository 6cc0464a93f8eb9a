package io.fenceline.flow.kernel;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector shape of the kernels. Lanes are independent, so no result depends on it.
 *
 * <p>A kernel never passes a vector to another method: unless the JIT inlines that call, it
 * allocates the vector on the heap.
 */
public final class Lanes {
  /** The length of a padded row is a multiple of this, so that a loop needs no scalar tail. */
  public static final int MAX_COUNT = 8;

  public static final VectorSpecies<Double> SPECIES =
      DoubleVector.SPECIES_PREFERRED.length() > MAX_COUNT
          ? DoubleVector.SPECIES_512
          : DoubleVector.SPECIES_PREFERRED;

  /**
   * Whether a vector has at least 256 bits. Otherwise the JIT may lack instructions for masks and
   * conversions, and then emulates them twenty times slower than a scalar loop.
   */
  public static final boolean IS_WIDE = SPECIES.length() >= 4;

  public static final VectorSpecies<Long> LONG_SPECIES = SPECIES.withLanes(long.class);

  private Lanes() {}

  public static int padLength(int length) {
    return (length + MAX_COUNT - 1) & -MAX_COUNT;
  }
}
