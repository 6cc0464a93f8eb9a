# `cs_median` and `cs_intercept` accept groups that look ahead

- **Found by:** a review of the new operators, by a model, before their release.
- **Symptom:** `cs_median(ret, by = lag(decile, 1))` and `cs_intercept(ret, [x], fixed_effects = lag(decile, 1))` were accepted, although the same groups in `cs_mean` are refused as a look-ahead. Their deciles are restated with records that arrived during the return's bar.
- **Cause:** `LagAnalysis` lists the operators that give a group's return, and the two new ones were missing.
- **Fix:** Adding them to the list left `cs_quantile`, `cs_min`, `cs_max`, `cs_std`, `cs_count`, `cs_corr` and `cs_slope` accepted, although `cs_quantile(ret, 0.5, ...)` is that same median. The list is gone: the check now applies to every operator that the catalog defines as a statistic. The published values were always those of the documented restatement, so no window is wrong.
- **Test:** `RestatedLagsTest.findsALaggedCrossSectionThatIsAppliedToALaterValue`.
