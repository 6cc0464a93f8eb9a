# Statistics fit rounding noise around a mean of 0

Open for correlations, z-scores, differences and imported noise. The script is `known-bugs/correlation-of-rounding-noise`.

- **Found by:** reading [the noise floor's design](../noise-floor.md).
- **Symptom:** The return of a constant average price is noise of 1e-16, and a regression on it had a huge slope.
- **Cause:** Such noise has the moments of a small variable, so no kernel can tell them apart.
- **Fix:** The expression can. `a / b - 1` and `log(a / b)` have the absolute error of a ratio near 1. `ReturnNoise` makes such a regressor exactly 0 where it is below 1e-14, so that `ts_beta` and the regressions see a constant. No other value changes.
- **Test:** `NoiseFloorTest.regressionFitsNoRoundingOfAReturnOf0`.
- **Cost:** Three element-wise nodes for each such regressor, whose time was not measured. These flows had a new id in this release already.
- **Why the rest stays:** An imported column has no expression, so no fix is possible for it. For `a - b`, a floor of 1e-14 of the operands would erase a real latency below 17 µs between two times. Correlations and z-scores could use the same nodes, but they are far more common and their results are bounded, so that was not built. A floor inside their kernels would cost nothing at run time, and is left to try.
