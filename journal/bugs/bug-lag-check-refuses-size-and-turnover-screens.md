# The look-ahead check refused momentum among large or liquid stocks

- **Found by:** a tester (a model), as a regression against 0.6.0.
- **Symptom:** `cs_mean(if(market_cap > cs_median(market_cap), momentum, null))` was refused, and so were `turnover > ts_mean(turnover, 5)` and `momentum / ts_mean(turnover, 5)`.
- **Cause:** [An earlier fix](bug-lag-check-misses-later-market-cap.md) made these columns prices, and any two prices give a return.
- **Fix:** They are prices only for the lag of a signal. For [a lag of prices and quantities](../look-ahead-check.md#indirect-profits-and-screens) they are quantities.
- **Test:** `GeneratedBacktestTest.featureWithoutLookAheadIsAccepted`.
- **Cost:** A profit that is computed from capitalizations passes if its position reads only prices and quantities.
