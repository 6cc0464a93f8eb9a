# The look-ahead check refused guarded log returns and ratios of true ranges

- **Found by:** a tester (a model), as a regression of [the rules for indirect profits](bug-lag-check-misses-indirect-profits.md).
- **Symptom:** `cs_mean(if(growth > 0, log(growth), null))`, `log(clip(growth, 0.5, 2)) - lag(rate, 1)` and `cs_mean(true_range / lag(true_range, 1))` were refused.
- **Cause:** The sign of any ratio counted as a product. `BarProbes` lost a gross return in `clip` or `if`, so its logarithm seemed to be null for a loss. A true range counted as a signed return.
- **Fix:** A ratio of prices, quantities or true ranges has no sign. The probe at constant prices passes through bounds and masks.
- **Test:** `GeneratedBacktestTest.featureWithoutLookAheadIsAccepted`.
- **Cost:** A true range is recognized only as `greatest(...) - least(...)` or as the `greatest` of an `abs`.
