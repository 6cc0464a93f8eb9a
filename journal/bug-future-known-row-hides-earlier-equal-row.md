# A row with a future known time made an earlier equal row a repeat

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** Under a stream, the new row was skipped.
- **Cause:** The stored row had no source time, and so counted as one that 0.4.0 had deferred.
- **Fix:** An import stores the source times of rows that may be in the future. A row beyond the frontier never counts as deferred. A future row that 0.4.0 stored is still ambiguous once the frontier has passed it.
- **Test:** `RepeatRulesTest.rowWithAFutureKnownTimeMatchesNoEarlierRow`.
- **Cost:** A segment with known times in the last hour or later has one more column.
