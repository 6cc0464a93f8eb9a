# Computed `asof` values ended the workers

- **Found by:** a tester of the fixes, a model.
- **Symptom:** Sixteen joins like `asof(quotes.price * k, 1m)` over 4.5 million corrected quotes exhausted the heap.
- **Cause:** A regression of [counting a join by its own input](bug-few-corrections-make-daily-asof-exceed-limit.md). A computed value is as long as the joined table.
- **Fix:** `BufferBudget` counts it so.
- **Test:** `ReservedTablesTest.reservesComputedValuesForTheRowsOfTheJoinedInput`.
- **Cost:** None.
