# A lagged weight that a later market capitalization divides or selects passes the look-ahead check

- **Found by:** a tester (a model).
- **Symptom:** `cs_sum(lag(w, 1) / lag(cap, 1) - lag(w, 1) / cap)` and `cs_sum(if(cap > ts_mean(cap, 2), lag(w, 1), 0))` gave noise Sharpe ratios of 10.4 and 5.4.
- **Cause:** `market_cap` counted as a quantity, which has no return. It is a price times a count, as are `turnover` and `dollar_volume`.
- **Fix:** `ValueKind` treats all three as prices. A threshold on one is still a universe.
- **Test:** `GeneratedBacktestTest.profitOnCapitalizationNeedsFirstRelease`.
