package io.fenceline.flow.portfolio;

/**
 * The best weights for given <em>gains</em>: each asset's alpha less what the multipliers charge
 * for it, and less the cost of buying or plus that of selling. The gain that sets a weight is
 * small, so keeping the two apart gives each weight its full precision. An asset is <em>free</em>
 * if its weight moves with its gains. Not thread-safe.
 */
final class NetGains {
  private static final int MAX_GROUP_ITERATION_COUNT = 200;

  /** Of a group's sum, relative to the sum of its magnitudes. */
  private static final double GROUP_TOLERANCE = 1e-14;

  final double[] weights;

  private final PortfolioProblem problem;
  private final double[] buyGains;
  private final double[] sellGains;
  private final double[] compliances;

  /** {@code compliances} are the reciprocals of the curvatures, which the caller can change. */
  NetGains(PortfolioProblem problem, double[] compliances) {
    this.problem = problem;
    this.compliances = compliances;
    weights = new double[compliances.length];
    buyGains = new double[weights.length];
    sellGains = new double[weights.length];
    setGains(problem.alphas());
  }

  /**
   * Takes the gains of {@code origin} less {@code length} times {@code charges}, and then charges
   * each group so that its weights sum to 0.
   */
  void computeWeights(NetGains origin, double length, double[] charges) {
    for (int asset = 0; asset < weights.length; asset++) {
      buyGains[asset] = origin.buyGains[asset] - length * charges[asset];
      sellGains[asset] = origin.sellGains[asset] - length * charges[asset];
    }
    chargeRange(0, weights.length, 0);
    for (int group = 0; group < problem.groupEnds().length; group++) {
      balanceGroup(problem.getGroupStart(group), problem.groupEnds()[group]);
    }
  }

  /**
   * Compares the gains with {@code netAlphas}, which lack the costs and the groups' charges. If one
   * has drifted by more than {@code tolerance}, it replaces all and returns true.
   */
  boolean restoreGains(double[] netAlphas, double tolerance) {
    double[] costs = problem.costs();
    for (int group = 0; group < problem.groupEnds().length; group++) {
      int start = problem.getGroupStart(group);
      double charge = netAlphas[start] - costs[start] - buyGains[start];
      for (int asset = start; asset < problem.groupEnds()[group]; asset++) {
        netAlphas[asset] -= charge;
      }
    }
    double drift = 0;
    for (int asset = 0; asset < weights.length; asset++) {
      drift = Math.max(drift, Math.abs(netAlphas[asset] - costs[asset] - buyGains[asset]));
      drift = Math.max(drift, Math.abs(netAlphas[asset] + costs[asset] - sellGains[asset]));
    }
    if (drift > tolerance) {
      setGains(netAlphas);
    }
    return drift > tolerance;
  }

  private void setGains(double[] netAlphas) {
    for (int asset = 0; asset < weights.length; asset++) {
      buyGains[asset] = netAlphas[asset] - problem.costs()[asset];
      sellGains[asset] = netAlphas[asset] + problem.costs()[asset];
    }
  }

  private void chargeRange(int start, int end, double charge) {
    double[] previous = problem.previousWeights();
    double[] lower = problem.lowerBounds();
    double[] upper = problem.upperBounds();
    for (int asset = start; asset < end; asset++) {
      buyGains[asset] -= charge;
      sellGains[asset] -= charge;
      double afterBuying = buyGains[asset] * compliances[asset];
      double afterSelling = sellGains[asset] * compliances[asset];
      double weight = Math.min(Math.max(previous[asset], afterBuying), afterSelling);
      weights[asset] = Math.min(Math.max(weight, lower[asset]), upper[asset]);
    }
  }

  /** Takes Newton steps within a bracket of the root, whose ends are relative to the last step. */
  private void balanceGroup(int start, int end) {
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    for (int iteration = 0; iteration < MAX_GROUP_ITERATION_COUNT; iteration++) {
      double sum = 0;
      double magnitude = 0;
      double slope = 0;
      for (int asset = start; asset < end; asset++) {
        sum += weights[asset];
        magnitude += Math.abs(weights[asset]);
        slope += problem.isFree(asset, weights[asset]) ? compliances[asset] : 0;
      }
      if (!(Math.abs(sum) > GROUP_TOLERANCE * magnitude)) {
        return;
      }
      low = sum > 0 ? 0 : low;
      high = sum > 0 ? high : 0;
      double charge = slope > 0 ? sum / slope : findFreeingCharge(start, end, sum);
      if (!(charge > low && charge < high)) {
        charge = (low + high) / 2;
      }
      if (!Double.isFinite(charge)) {
        return;
      }
      chargeRange(start, end, charge);
      low -= charge;
      high -= charge;
    }
  }

  /** Returns the least charge at which one asset of a group without free ones absorbs its sum. */
  private double findFreeingCharge(int start, int end, double sum) {
    double minMagnitude = Double.POSITIVE_INFINITY;
    for (int asset = start; asset < end; asset++) {
      double weight = weights[asset];
      double previous = problem.previousWeights()[asset];
      if (sum > 0 ? weight > problem.lowerBounds()[asset] : weight < problem.upperBounds()[asset]) {
        boolean isBuying = sum > 0 ? weight > previous : weight >= previous;
        double gain = isBuying ? buyGains[asset] : sellGains[asset];
        minMagnitude = Math.min(minMagnitude, Math.abs(gain - (weight - sum) / compliances[asset]));
      }
    }
    return Math.copySign(minMagnitude, sum);
  }
}
