# A cumulative file undoes a correction that it contains, if a stream reads the dataset

- **Found by:** the live tester, a model.
- **Symptom:** Under a stream, a cumulative file made a superseded row visible again.
- **Cause:** The repeat of the deferred row was stored again, while the repeat of its correction was skipped.
- **Fix:** `History.finalizeVersions` also stores the matched rows that supersede a deferred one.
- **Test:** `RepeatRulesTest.storesACorrectionAgainAfterTheRepeatOfItsDeferredRow`.
- **Cost:** Such corrections are stored again.
