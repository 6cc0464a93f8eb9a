# A lagged weight that is selected by `close > open` passes the look-ahead check

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. The flow sums `lag(weight, 1)` over the winners less the losers, with `if(close > open, lag(weight, 1), 0)`. A column of returns, or `filter close / open - 1 > 0`, does the same. The result is: Sharpe ratios of 5.3, without a note.
- **Cause:** `LagPairing.pairSelection` counted a later selector only if it compared two bars, and a return within one bar does not.
- **Fix:** Every selector counts, except a label, a quantity or a threshold on one price. A selected lag that is only published, as with `filter`, gets a note, because the output is no backtest until it is reduced.
- **Test:** `RestatedLagsTest` and `GeneratedBacktestTest`.
