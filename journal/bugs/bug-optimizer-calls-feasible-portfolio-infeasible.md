# `cs_optimize` failed a feasible portfolio

- **Found by:** a tester, a model.
- **Symptom:** About one bar in 3,000 of an industry-neutral backtest with costs had no solution, although zero weights were feasible.
- **Cause:** The iteration stalled in 6 of 17,500 such bars in a reproduction. The likely cause is that groups without a free asset chased rounding noise in their sums with steps as large as the cost. I replaced the solver instead of confirming that.
- **Fix:** In [the second solver](../portfolio-optimizer.md#the-second-solver), such a group moves only as far as its nearest asset needs, and noise in a residual causes no step. It solved all of 70,000 such bars.
- **Test:** `ProximalSolverTest.solvesEachDayOfAnIndustryNeutralBacktest`.
- **Cost:** New submissions with `cs_optimize` get a new flow id. Stored flows keep the old solver and their bytes.
