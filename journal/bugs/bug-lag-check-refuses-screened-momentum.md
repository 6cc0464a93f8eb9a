# The look-ahead check refuses a lag that a screen on fundamentals selects

Open, for the screen.

- **Found by:** a tester (a model).
- **Symptom:** `cs_mean(if(last(p.eps) > 0, momentum, null))` is refused if `momentum` has only unmarked lags. 0.6.0 ran it. The remedy in the error, `restated`, works. A group by `cs_top(shares * close, 2)` and `volume / lag(shares, 1)` were refused too.
- **Cause:** A numeric column with an unlisted name can be a return.
- **Fix:** Counts of shares are now listed, which accepts the last two. They are no ordinary quantity, which would also accept the profit `close / lag(close * shares, 1)`. The screen stays refused: only the name tells `eps > 0` from `change > 0`, which [selects by a return](bug-lag-check-misses-selection-by-plain-return.md). A list of fundamentals would never be complete, and a price target or a yield among them moves with the price.
- **Test:** `GeneratedBacktestTest.featureWithoutLookAheadIsAccepted`, and `known-bugs/lag-check-refuses-screened-momentum` for the screen.
