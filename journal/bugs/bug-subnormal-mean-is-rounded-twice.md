# `cs_mean` rounded a subnormal mean twice

- **Found by:** a tester (a model).
- **Symptom:** 62 of 200 means near 1.5e-308 were one unit in the last place off.
- **Cause:** `ExactSum` rounded the quotient to 53 bits, and `Math.scalb` rounded it again.
- **Fix:** In language version 6, a subnormal quotient is rounded once from its 62 bits. A subnormal sum was always exact.
- **Test:** `ExactSumTest`, and `LanguageVersionTest.onlyVersion6RoundsASubnormalMeanOnce`.
- **Cost:** A new flow id for flows with an unweighted `cs_mean`.
