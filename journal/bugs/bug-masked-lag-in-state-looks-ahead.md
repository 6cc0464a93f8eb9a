# A state or `first_release` that also reads the current bar hides a restated lag

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. `state held = lag(signal, 1) / close`, or `state held = if(close > 1, lag(signal, 1), 0)`, and then `cs_sum(held * ret)`. The result is: Sharpe ratios of 10.4, without a note.
- **Cause:** By reading, `LagAnalysis.releaseValue` drops the per-key lags of a value that reads the current bar, so the result may weight that same bar's return. The `first_release` form is a recorded exemption, which the manual calls safe; the state form is not recorded. A narrower exemption would keep the lag, and drop it only under a further `lag`.
- **Test:** `known-bugs/masked-lag-in-state-looks-ahead`.
