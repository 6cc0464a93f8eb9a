# Nanosecond times cancelled to 0 in signed sums and weighted means

- **Found by:** a tester (a model).
- **Symptom:** With `int64` times 30 ns apart, `sum(if(t.is_ack, t.sent, -t.sent))` was 0 instead of 60. `(sum(t.received * t.size) - sum(t.sent * t.size)) / sum(t.size)` and a difference of two quotients `sum(x) / count(x)` were 0 instead of 40.
- **Cause:** [The first fix](bug-large-int64-difference-rounds-to-zero.md) tested only the result of a sum, which is small once its terms have cancelled. It also stopped following a value at a product or quotient with anything but a constant.
- **Fix:** `TermSigns` derives which signs the flow's text gives to the terms of a sum. A sum or mean of both signs, over records, bars or keys, needs its terms exactly. `IntegerCancellations` also follows a product within a record, and a quotient by a `sum`, `count`, `ts_count` or `cs_count`. A product is tested by its `int64` factor, because testing its result would fail a large traded value of exact prices and sizes.
- **Test:** `LargeIntegerTest.version6FailsWhereALargeValueCancels`.
- **Cost:** A signed volume over an `int64` column, or the deviation of a traded value, gets a new flow id and one more aggregate over that column. Its time was not measured. Of 36 flow files of the examples and benchmarks, compiled with `int64` sizes and volumes, only `trade_and_quote.flow` changed, from 21 to 26 nodes. The desk's generated signed volume has the same form.
- **Later:** [Columns of signs, products and states](bug-int64-cancels-through-signs-products-and-states.md) are checked too.
