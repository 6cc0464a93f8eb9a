# The guards for adjusted prices missed equivalent spellings

- **Found by:** a tester, a model.
- **Symptom:** A constant price with a split was published as a move by `latest(p.close, 5d) / (factor * fx)`, and by a state whose dependence on the factor was not derived. So were `lag(last(p.close), 1) / factor`, `lag(first_release(close), 1)`, and a lag of another flow's adjusted output.
- **Cause:** Three guards each matched known wrong forms, and accepted everything else.
- **Fix:** [One analysis](../split-adjustment.md) refuses what it cannot prove, and the statement `adjust` applies the factor by construction. An earlier attempt, 8ce8bbe1, refused the invariant `5 * l - ts_sum(l, 5)` without a remedy, and was undone.
- **Test:** `SplitPropertyTest`, `SplitAdjustmentTest` and `SplitAdjustmentIT`.
- **Cost:** Some right flows, such as `close * latest(p.fx, 5d)`, need `split_invariant(...)` when they are submitted again. No flow id changes.
