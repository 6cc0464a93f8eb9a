# A column of returns divided by another column's lag looks ahead

- **Found by:** a developer, a model, with `GeneratedBacktestTest`.
- **Symptom:** `cs_sum(last(p.ret) / lag(last(p.side), 1))` is accepted without a note, and trades on the next day's revision of `side`. So are differences and comparisons of two such columns.
- **Cause:** It has the same form as `open / lag(close, 1)`, which the desk's flows accumulate and reduce, so any two columns of one input counted as one series. A first attempt narrowed that to levels, which did not suffice.
- **Fix:** Two different columns count as one series only if both are [named as prices](../look-ahead-check.md#telling-a-return-from-a-price).
- **Test:** `RestatedLagsTest` and `GeneratedBacktestTest`. The latter no longer skips this case.
