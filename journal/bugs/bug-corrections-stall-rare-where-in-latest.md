# Corrections stalled `latest` with a rare `where` over a busy key

- **Found by:** a tester of the fixes, a model.
- **Symptom:** The replay of 1.2 million trades of one key with 2% corrections failed with `TASK_DEADLINE_EXCEEDED`. The batch run took 4 s.
- **Cause:** A correction folded every later part of its cell again, and each part searched back to the one matching record.
- **Fix:** Once the parts have loaded four times the cell's rows, the cell is folded whole. Each revised bar still searches back to the match, so a long lookback over such a key stays slow.
- **Test:** `ReservedTablesTest.revisesARareLatestWithoutASearchForEachPart`.
