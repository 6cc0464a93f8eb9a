package io.fenceline.market;

import java.util.SplittableRandom;

/** Draws Zipf-distributed ranks by inversion, with a guide table instead of a binary search. */
public final class ZipfSampler {
  private final double[] cumulativeWeights;

  /** For each equal share of the total weight, the first rank that can contain a weight in it. */
  private final int[] firstRanks;

  private final double totalWeight;

  public ZipfSampler(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double weight = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      weight += StrictMath.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = weight;
    }
    totalWeight = weight;
    firstRanks = new int[rankCount + 1];
    int rank = 0;
    for (int share = 0; share <= rankCount; share++) {
      while (findShare(cumulativeWeights[rank]) < share) {
        rank++;
      }
      firstRanks[share] = rank;
    }
  }

  /** Returns a rank from 0, which is the most frequent. */
  public int drawRank(SplittableRandom random) {
    double weight = random.nextDouble(totalWeight);
    int rank = firstRanks[findShare(weight)];
    while (cumulativeWeights[rank] < weight) {
      rank++;
    }
    return rank;
  }

  private int findShare(double weight) {
    return (int) (weight / totalWeight * cumulativeWeights.length);
  }
}
