# Regressions without `fixed_effects` publish slopes of 1e16 for a regressor of rounding noise

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** `ts_beta` or `ts_coefficient` on the return of cash at a constant rate, or `cs_slope(y, [sector_pe], 1, by = sector)` with a ratio that is constant in each sector. The result is: slopes of up to 1.3e16.
- **Cause:** By reading, `CrossSectionLowering.removeNoise` applies only under `fixed_effects`; elsewhere the pivot is still compared with the centered diagonal. The return of cash has noise of 1e-12 of its mean, above `ROUNDING_ERROR` (1e-14).
- **Test:** `known-bugs/regression-without-fixed-effects-fits-rounding-noise`.
