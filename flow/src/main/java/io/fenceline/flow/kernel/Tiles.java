package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Moves the vectors of tiles. A tile is an array with {@link #WIDTH} consecutive elements, one for
 * each of its keys, at each index.
 */
public final class Tiles {
  public static final int WIDTH = Lanes.MAX_COUNT;
  public static final long VECTOR_BYTE_COUNT = (long) WIDTH * Double.BYTES;

  private Tiles() {}

  public static void copyVector(
      double[] source, int sourceIndex, double[] target, int targetIndex) {
    for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
      DoubleVector.fromArray(SPECIES, source, sourceIndex * WIDTH + lane)
          .intoArray(target, targetIndex * WIDTH + lane);
    }
  }

  public static void copyVectors(
      double[] source, int sourceIndex, double[] target, int targetIndex, int count) {
    System.arraycopy(source, sourceIndex * WIDTH, target, targetIndex * WIDTH, count * WIDTH);
  }

  /** Equals {@link #copyVector}, and returns a bit for each lane whose bits it has changed. */
  public static int replaceVector(
      double[] source, int sourceIndex, double[] target, int targetIndex) {
    int changedLanes = 0;
    for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
      DoubleVector values = DoubleVector.fromArray(SPECIES, source, sourceIndex * WIDTH + lane);
      DoubleVector old = DoubleVector.fromArray(SPECIES, target, targetIndex * WIDTH + lane);
      changedLanes |=
          (int)
                  values
                      .reinterpretAsLongs()
                      .compare(VectorOperators.NE, old.reinterpretAsLongs())
                      .toLong()
              << lane;
      values.intoArray(target, targetIndex * WIDTH + lane);
    }
    return changedLanes;
  }

  /** Fills the vectors [start, end). */
  public static void fillVectors(double[] tile, int start, int end, double value) {
    Rows.fillValues(tile, start * WIDTH, end * WIDTH, value);
  }
}
