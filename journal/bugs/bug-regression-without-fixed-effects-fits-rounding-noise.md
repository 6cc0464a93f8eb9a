# Regressions without `fixed_effects` published slopes of 1e16 for a regressor of rounding noise

- **Found by:** a tester (a model).
- **Symptom:** `ts_beta` and `ts_coefficient` on the return of cash, and `cs_slope` by sector on a ratio that is constant in each sector, gave slopes of up to 1.3e16.
- **Cause:** Only an exactly constant variable was singular. The pivot was compared with the centered diagonal, which is itself only noise.
- **Fix:** In language version 6, every operator that divides by a deviation applies one [noise floor](../noise-floor.md): the regressions, `ts_beta`, the correlations, `cs_zscore`, `ts_skew` and `ts_kurtosis`.
- **Test:** `NoiseFloorTest`. `GoldenHashTest` pins the bytes of version 5.
- **Cost:** A new flow id for flows with these operators. A flow of only correlations takes about 25% longer.
- **Later:** [Noise around a mean of 0](bug-correlation-of-rounding-noise.md) has the moments of a small variable.
