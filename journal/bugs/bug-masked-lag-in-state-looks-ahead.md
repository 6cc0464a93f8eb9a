# A state or `first_release` that also reads the current bar hides a restated lag

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. `state held = lag(signal, 1) / close`, or `state held = if(close > 1, lag(signal, 1), 0)`, and then `cs_sum(held * ret)`. The result is: Sharpe ratios of 10.4, without a note.
- **Cause:** `LagAnalysis.releaseValue` dropped the per-key lags of a value that reads the current bar, so the result could weight that bar's return.
- **Fix:** The release keeps them until a further `lag`. They may meet a volatility or a quantity, as the desk's exposure needs, but no price or return.
- **Test:** `RestatedLagsTest` and `GeneratedBacktestTest`.
