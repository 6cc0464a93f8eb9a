# A signed quantity cancelled a large int64 without a failure

- **Found by:** a tester, a model.
- **Symptom:** `sum(t.qty * t.sent)` over nanosecond times published 0 instead of 100.
- **Cause:** A column that is named like a quantity counted as positive.
- **Fix:** A quantity can hold signs, unless the integer is itself a price or a quantity. A window fails only if a product is negative and its integer is large.
- **Test:** `LargeIntegerTest.version6FailsWhereALargeValueCancels`.
- **Cost:** New submissions that multiply such an `int64` by a quantity get a new flow id. A price still counts as positive.
