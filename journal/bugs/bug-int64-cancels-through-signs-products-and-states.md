# Large integers cancelled through a column of signs, a product or a state

- **Found by:** reading [the earlier fix](bug-int64-cancels-in-signed-sum-and-weighted-mean.md).
- **Symptom:** With nanosecond times, `sum(t.side * t.sent)`, `received * w - sent * w` and `mean(t.received) - prior(s)` published rounding errors without a failure.
- **Cause:** The check took every column as positive, and stopped at a product of two bar values and at a state.
- **Fix:** A sum of a product with an unlisted column fails if a large term is negative, which the data decide, so that large positive weights still work. Products, quotients and states carry a value unless its column is named like a quantity: following those would add a check to every flow with `close * volume`. A state fails only if the flow cancels it. Failing every state that keeps such a value was rejected, because `state s = last(t.nanos / 1e9)` is harmless.
- **Test:** `LargeIntegerTest.version6FailsWhereALargeValueCancels`, and `acceptsUsesThatNeedNoExactLargeValue`.
- **Cost:** Such flows get a new id, and `sum(t.side * t.size)` one more aggregate. `ts_std(close * sum(t.amount), 20)` now fails at 2^53, as `ts_std(sum(t.amount), 20)` did. None of 42 flow files of the examples, benchmarks and factor libraries changed its id or its number of nodes.
- **Limit:** The sum of a column whose own values have both signs is float64 arithmetic, as the manual says. A check would add an aggregate to every sum of an `int64`.
