# `cs_median` and `cs_intercept` accept groups that look ahead

- **Found by:** a review of the new operators, by a model, before their release.
- **Symptom:** `cs_median(ret, by = lag(decile, 1))` and `cs_intercept(ret, [x], fixed_effects = lag(decile, 1))` were accepted, although the same groups in `cs_mean` are refused as a look-ahead. Their deciles are restated with records that arrived during the return's bar.
- **Cause:** `LagAnalysis` lists the operators that give a group's return, and the two new ones were missing.
- **Fix:** They are in that list. `cs_quantile` and the other statistics of 0.5.0 with such a `by` are still accepted.
- **Test:** `RestatedLagsTest.findsALaggedCrossSectionThatIsAppliedToALaterValue`.
