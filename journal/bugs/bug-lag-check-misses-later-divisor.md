# A lagged weight that is divided by a later price passes the look-ahead check

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts to the revision. `cs_sum(lag(weight, 1) / lag(close, 1) - lag(weight, 1) / close)` is the profit of a position in an inversely quoted currency or an inverse future. `weight` is a `cs_zscore`. The result is: a Sharpe ratio of 10.4, without a note. `lag(weight, 1) / (1 + ret)` does the same.
- **Cause:** By reading, `LagPairing.pairQuotient` never applies the dividend's lags to a later divisor ("only scales a lag"), even for a cross-section or a divisor that is a change. Neither the manual nor the journal lists this exemption.
- **Test:** `known-bugs/lag-check-misses-later-divisor`.
