# The look-ahead check refused a lag that a screen on fundamentals selects

- **Found by:** a tester (a model).
- **Symptom:** `cs_mean(if(last(p.eps) > 0, momentum, null))` was refused if `momentum` had only unmarked lags. 0.6.0 ran it. A group by `cs_top(shares * close, 2)` and `volume / lag(shares, 1)` were refused too.
- **Cause:** A numeric column with an unlisted name can be a return, and only the name tells `eps > 0` from `change > 0`, which [selects by a return](bug-lag-check-misses-selection-by-plain-return.md).
- **Fix:** Counts of shares are listed, which accepts the last two. They are no ordinary quantity, which would also accept the profit `close / lag(close * shares, 1)`. A lag of only prices and quantities [may meet any screen](../look-ahead-check.md#indirect-profits-and-screens) without an evident return.
- **Test:** `GeneratedBacktestTest.featureWithoutLookAheadIsAccepted`.
- **Cost:** A signal in a column that is named like a price may now [be selected by `change > 0`](bug-lag-check-misses-disguised-signals.md), as it could by a flag before.
