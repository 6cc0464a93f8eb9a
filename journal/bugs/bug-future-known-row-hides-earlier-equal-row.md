# A row with a future known time made an earlier equal row a repeat

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** Under a stream, the new row was skipped.
- **Cause:** The stored row had no source time, and so counted as one that 0.4.0 had deferred.
- **Fix:** Only a row that was [stored and known before the upgrade](bug-upgrade-misorders-correction-of-deferred-row.md) can count as deferred.
- **Test:** `RepeatRulesTest.rowWithAFutureKnownTimeMatchesNoEarlierRow`.
- **Cost:** A segment with known times in the last hour or later has one more column.
