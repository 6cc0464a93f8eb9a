# A released, lagged and converted profit passes the look-ahead check

- **Found by:** a tester (a model).
- **Symptom:** With `let p = first_release(lag(signal, 1) * ret)` and 2% revisions, `cs_sum(lag(p, 1) * last(prices.fx))` gave noise a Sharpe ratio of 10.4, without a note. The regression was never released, but 0.6.0 has the same result.
- **Cause:** `LagPairing.isHeldPosition` took any lagged release that met a price or an unlisted column for a position, and forgot its lags' uses.
- **Fix:** Only a return ends those uses, and not if the release can be a profit itself. See [the design](../look-ahead-check.md#repairs).
- **Test:** `GeneratedBacktestTest.convertedProfitIsRefused` and `RestatedLagsTest`.
