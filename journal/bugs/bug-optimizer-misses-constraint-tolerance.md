# `cs_optimize` missed its tolerance of 1e-12

- **Found by:** a tester, a model.
- **Symptom:** With a variance of 1e-8 and a cost of 0.001, the budget was missed by up to 1.3e-11.
- **Cause:** A weight was the small difference of a net alpha and the cost, and the tolerance was widened to that rounding error.
- **Fix:** In [the second solver](../portfolio-optimizer.md#the-second-solver), the gains of buying and selling are kept apart, so each weight has its full precision.
- **Test:** `ProximalSolverTest`, which measures each residual in exact arithmetic.
- **Cost:** New submissions with `cs_optimize` get a new flow id. Stored flows keep the old solver and their bytes.
