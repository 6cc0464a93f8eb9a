# A lagged weight that is divided by a later price passes the look-ahead check

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. `cs_sum(lag(weight, 1) / lag(close, 1) - lag(weight, 1) / close)` is the profit of a position in an inversely quoted currency or an inverse future. `weight` is a `cs_zscore`. The result is: a Sharpe ratio of 10.4, without a note. `lag(weight, 1) / (1 + ret)` does the same.
- **Cause:** `LagPairing.pairQuotient` never applied the dividend's lags to a later divisor.
- **Fix:** A quotient is judged as a product, unless the divisor is a volatility, a quantity or the lag's own price. See [the design](../look-ahead-check.md#telling-a-return-from-a-price).
- **Test:** `RestatedLagsTest` and `GeneratedBacktestTest`.
