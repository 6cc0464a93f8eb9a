# A lagged weight that is selected by `close > open` passes the look-ahead check

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. The flow sums `lag(weight, 1)` over the winners less the losers, with `if(close > open, lag(weight, 1), 0)`. A column of returns, or `filter close / open - 1 > 0`, does the same. The result is: Sharpe ratios of 5.3, without a note.
- **Cause:** By reading, `LagPairing.pairSelection` counts a later selector only if its form has a change, and a return within one bar has none. The manual's caveat (it cannot tell a column of returns from one of prices) covers one of the three spellings; the journal lists no such exemption.
- **Test:** `known-bugs/lag-check-misses-selection-by-plain-return`.
