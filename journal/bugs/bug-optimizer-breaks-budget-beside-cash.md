# `cs_optimize` broke its budget beside cash

- **Found by:** a tester, a model.
- **Symptom:** With `budget = 1` and one variance of 1e-32, the weights summed to about 100,000.
- **Cause:** The tolerance grew with the norm of the unconstrained weights and with the rounding error of alpha over variance. Both were about 1e28 times too large.
- **Fix:** A variance of rounding noise counts as 0, [the second solver](../portfolio-optimizer.md#the-second-solver) handles any other small one, and the constraints are checked on the final weights.
- **Test:** `ProximalSolverTest.findsThePlantedSolutionAtAnyScale` and `PortfolioKernelTest.treatsAVarianceOfRoundingNoiseAsZero`.
- **Cost:** New submissions with `cs_optimize` get a new flow id. Stored flows keep the old solver and their bytes.
