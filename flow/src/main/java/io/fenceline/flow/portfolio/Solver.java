package io.fenceline.flow.portfolio;

/** Solves one {@link PortfolioProblem}. */
interface Solver {
  enum Outcome {
    SOLVED,
    INFEASIBLE,
    NOT_CONVERGED
  }

  Outcome solveProblem();

  /** Returns the solution after {@link Outcome#SOLVED}. */
  double[] getWeights();
}
