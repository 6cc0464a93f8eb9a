# `cs_optimize` broke `neutral_groups` beside cash

- **Found by:** a tester, a model.
- **Symptom:** With a cost and one variance of 1e-32, groups had net weights of up to 0.053.
- **Cause:** A group's tolerance grew with the cost over the variance, and nothing checked the groups afterwards.
- **Fix:** In [the second solver](../portfolio-optimizer.md#the-second-solver), a group's tolerance is relative to its own weights, and `ConstraintCheck` checks every group.
- **Test:** `ProximalSolverTest.findsThePlantedSolutionAtAnyScale`.
- **Cost:** New submissions with `cs_optimize` get a new flow id. Stored flows keep the old solver and their bytes.
