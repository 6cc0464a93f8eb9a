# The split proof accepted an adjusted traded value at the typical price

- **Found by:** a tester (a model).
- **Symptom:** A flow adjusted its prices and volume correctly, and also had `sum((p.high + p.low + p.close) / 3 * p.volume) / f`. It compiled, and the constant traded value doubled at a split.
- **Cause:** `ColumnUnits` gave a sum of different columns an unknown unit, so its adjustment stated no [equation](bug-split-proof-accepts-wrong-adjustment.md).
- **Fix:** Such a sum is a variable of its own, as is the result of `-`, `coalesce`, `least`, `greatest` or `clip`. Adjusting it also states that each of its terms has its exponent. A sum that is never adjusted states nothing.
- **Test:** `SplitAdjustmentTest.refusesContradictoryAdjustments`.
- **Not fixed:** A sum with a term that has no unit, such as `p.close + 0.01`, still states no equation.
