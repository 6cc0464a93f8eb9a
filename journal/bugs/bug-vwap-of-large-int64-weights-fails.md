# Statistics of a VWAP failed if its int64 weights reached 2^53

- **Found by:** a tester (a model), as a regression against 0.6.0.
- **Symptom:** `diff`, `ts_std` and `cs_zscore` of `sum(t.price * t.size) / sum(t.size)` failed with `LIMIT_EXCEEDED`, although the rounding of a weight is a relative 1e-16.
- **Cause:** `IntegerCancellations` carried an `int64` through a quotient by any `sum`, even one of the same column, which removes its magnitude.
- **Fix:** A quotient drops the columns from which its divisor is derived. A weighted mean of times keeps the times.
- **Test:** `LargeIntegerTest.acceptsUsesThatNeedNoExactLargeValue`.
- **Cost:** None. These flows have their id of 0.6.0 again.
