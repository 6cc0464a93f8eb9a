package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The newest observation. It needs no counts, because the state of a part without one is null. */
public final class ForwardFillKernel implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public boolean needsCounts(Lookback lookback) {
    return false;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector values = DoubleVector.broadcast(SPECIES, Double.NaN);
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        DoubleVector x =
            DoubleVector.fromArray(
                SPECIES,
                parts.isBar(part) ? parts.getBarRow(part, 0) : parts.getBlockRow(part, 1),
                source);
        values = values.blend(x, x.eq(x));
      }
      int target = parts.getTarget(index);
      DoubleVector.broadcast(SPECIES, 1.0).intoArray(state[0], target);
      values.intoArray(state[1], target);
    }
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(ForwardFillKernel.class);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    return state[1];
  }

  /**
   * Records the observations of {@code row}, which is that of {@code bar}, and writes the newest
   * values from {@code firstBar} on to {@code result}. All rows are padded.
   */
  public static void foldBar(
      double[] row,
      long bar,
      long firstBar,
      double[] newestValues,
      double[] newestBars,
      double[] result) {
    DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
    for (int index = 0; index < row.length; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, row, index);
      VectorMask<Double> isPresent = x.eq(x);
      DoubleVector values =
          DoubleVector.fromArray(SPECIES, newestValues, index).blend(x, isPresent);
      DoubleVector bars =
          DoubleVector.fromArray(SPECIES, newestBars, index).blend((double) bar, isPresent);
      values.intoArray(newestValues, index);
      bars.intoArray(newestBars, index);
      nulls
          .blend(values.add(0.0), bars.compare(VectorOperators.GE, (double) firstBar))
          .intoArray(result, index);
    }
  }

  /**
   * Fills a tile's vectors [start, end) of {@code result}, each from the one before. The vector i
   * of {@code sources} is the index of the observations in that of {@code result}, or -1 if they
   * precede {@code firstSources[i]}. The vectors 0 must be null and -1 beforehand, if {@code start}
   * is 0.
   */
  public static void fillVectors(
      double[] values, int start, int end, int[] firstSources, double[] sources, double[] result) {
    for (int lane = 0; lane < Tiles.WIDTH; lane += SPECIES.length()) {
      int previous = Math.max(0, start - 1) * Tiles.WIDTH + lane;
      DoubleVector newest = DoubleVector.fromArray(SPECIES, result, previous);
      DoubleVector indexes = DoubleVector.fromArray(SPECIES, sources, previous);
      for (int index = start; index < end; index++) {
        int position = index * Tiles.WIDTH + lane;
        DoubleVector x = DoubleVector.fromArray(SPECIES, values, position);
        VectorMask<Double> isPresent = x.eq(x);
        indexes = indexes.blend((double) index, isPresent);
        VectorMask<Double> isExpired = indexes.lt((double) firstSources[index]);
        newest = newest.blend(x.add(0.0), isPresent).blend(Double.NaN, isExpired);
        indexes = indexes.blend(-1.0, isExpired);
        newest.intoArray(result, position);
        indexes.intoArray(sources, position);
      }
    }
  }
}
