# Differences and deviations of nanosecond times were silently wrong

- **Found by:** a tester (a model).
- **Symptom:** With two `int64` times 40 ns apart, `mean(t.received) - mean(t.sent)` was 0, `mean(-t.sent + t.received)` was 64, and `std(t.sent)` was 0.
- **Cause:** The check ended at the first arithmetic operator, which is before the digits cancel.
- **Fix:** In language version 6, `IntegerCancellations` follows an `int64` through sums, means, shifts and constant multiples. A window fails where two such values are added, subtracted or compared, or where a statistic centers one. A rule for one such operand was rejected: it would refuse `bar_end() - last(t.nanos / 1e9)`, and add a check to most flows over volumes.
- **Test:** `LargeIntegerTest.version6FailsWhereALargeValueCancels`.
- **Cost:** A flow that gets a further check has a new id, also over ordinary volumes, as in `ts_std(sum(t.size), 20)`. With its old id it would reuse unchecked windows. `std` and a multiple inside an aggregate add one aggregate.
- **Later:** [Signed sums and weighted means](bug-int64-cancels-in-signed-sum-and-weighted-mean.md) are checked too, and that entry lists what is left. The new id [depends on the column's type](bug-widening-changes-flow-id.md).
