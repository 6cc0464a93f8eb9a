# Differences and deviations of nanosecond times were silently wrong

- **Found by:** a tester (a model).
- **Symptom:** With two `int64` times 40 ns apart, `mean(t.received) - mean(t.sent)` was 0, `mean(-t.sent + t.received)` was 64, and `std(t.sent)` was 0.
- **Cause:** The check ended at the first arithmetic operator, which is before the digits cancel.
- **Fix:** In language version 6, `IntegerCancellations` follows an `int64` through sums, means, shifts and constant multiples. A window fails where two such values are added, subtracted or compared, or where a statistic centers one. A rule for one such operand was rejected: it would refuse `bar_end() - last(t.nanos / 1e9)`, and add a check to most flows over volumes.
- **Test:** `LargeIntegerTest.version6FailsWhereALargeValueCancels`.
- **Cost:** A flow that gets a further check has a new id, also over ordinary volumes, as in `ts_std(sum(t.size), 20)`. With its old id it would reuse unchecked windows. `std` and a multiple inside an aggregate add one aggregate.
- **Not fixed:** By reading, values of opposite signs can still cancel inside one sum, as in `sum(if(t.is_reply, t.nanos, -t.nanos))`. That is also the form of a signed volume, to which a check would add a second pass over the records. A state and a product with another column end the tracking too.
